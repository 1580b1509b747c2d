#!/usr/bin/env bash
# A continuous backup into a folder. The first part uses a standalone server, and links with inverses whose ends are spread
# unevenly: the backup's CPU and memory, its bytes after 1% of the links change, a restore, and the undo of a purge. The second
# offers the feed benchmark at 70% of its highest rate, alternately without a backup and during full ones. The third times
# a single full backup and its restore, with one leader and with four. Linux only.
#
#   LINKS   links in the first part    1000000
#   RUNS    rounds of each part        3
#   ONLY    `data`, `renders` or `full`, to run one part
#   OBJECTS, FULL_LINKS, LEADERS, BACKUP_FLAGS    of the third part    1000000, 5000000, "1 4", none
. "$(dirname "$0")/../lib/measure.sh"

links=${LINKS:-1000000}
connect=(--connect "127.0.0.1:$port")
backup=
trap 'trap "" INT TERM; kill -KILL $backup 2>/dev/null || true; stop_server; rm -rf "$scratch"' EXIT

now() { date --utc +%Y-%m-%dT%H:%M:%S.%6NZ; }
millis() { date +%s%3N; }
metric() { curl --silent "http://127.0.0.1:$((port + 900))/metrics" | awk -v name="liana_backup_$1" '$1 == name { printf "%d", $2 }'; }
await_changes() { until [ "$(metric changes_total)" -ge "$1" ]; do sleep 0.1; done; }
cpu_millis() { awk -v hertz="$(getconf CLK_TCK)" '{ print int(1000 * ($14 + $15) / hertz) }' "/proc/$backup/stat"; }
import() { "$liana" import "${connect[@]}" --links follows --inverse fans "$1" >/dev/null 2>&1; }
stop_backup() { kill "$backup" && wait "$backup"; }

start_backup() { rm -rf "$scratch/place" && resume_backup "$@"; }

resume_backup() {
    start_process backup "$scratch/backup.log" backup "$scratch/place" --continuous "${connect[@]}" --metrics "127.0.0.1:$((port + 900))" "$@" >/dev/null
}

# load_second WHAT ARGUMENTS... times a command that fills a second server with all the links.
load_second() {
    local second began
    start_process second "$scratch/second.log" serve --data "$scratch/second" --port $((port + 500)) >/dev/null
    began=$(millis)
    "$liana" "${@:2}" --connect "127.0.0.1:$((port + 500))" >"$scratch/load.log" 2>&1 || { cat "$scratch/load.log" && kill "$second" && exit 1; }
    echo "    $1: $((1000 * links / ($(millis) - began))) links/s"
    kill "$second" && wait "$second"
    rm -rf "$scratch/second"
}

# Each id1 has 20 links, which differ in id2 modulo 20. One id in a thousand has a tenth of the followers.
write_links() {
    awk -v links="$1" -v seed="$RANDOM" 'BEGIN { srand(seed); print "id1,id2,time"
        for (n = 0; n < links; n++) printf "%d,%d,%.0f\n", 1e8 + n / 20, 20 * int(links / 400 * rand() ^ 3) + n % 20, 1.7e12 + 1e11 * rand() }' >"$scratch/all.csv"
}

measure_data() {
    write_links "$links"
    awk -F, -v now="$(millis)" 'NR == 1 { print; next } rand() < 0.01 { printf "%s,%s,%.0f\n", $1, $2, now + NR / 100 }' "$scratch/all.csv" >"$scratch/some.csv"
    start_server serve --data "$scratch/data" --port "$port" --feed-size 4GiB >/dev/null

    start_backup
    stop_backup
    import "$scratch/all.csv"
    began=$(millis)
    resume_backup
    await_changes "$links"
    echo "    A backlog: $((1000 * links / $(cpu_millis))) changes for each second of CPU, $((1000 * links / ($(millis) - began))) a second," \
        "in $(awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$backup/status") MiB"
    stop_backup
    load_second "A restore from changes alone" restore "$scratch/place"

    start_backup
    before=$(metric change_bytes_total)
    import "$scratch/some.csv"
    await_changes $(($(wc -l <"$scratch/some.csv") - 1))
    full=$(du --summarize --bytes "$scratch/place/full" | cut -f 1)
    awk -v full="$full" -v more=$(($(metric change_bytes_total) - before)) \
        'BEGIN { printf "    After 1%% of the links change: %d bytes, which is %.2f%% of a full backup\n", more, 100 * more / full }'

    from=$(now)
    for id in $(seq 0 19); do redis-cli -p "$port" OBJ.PURGE "$id" >/dev/null; done
    to=$(now) began=$(millis)
    until "$liana" undo "$scratch/place" "${connect[@]}" --from "$from" --to "$to" >"$scratch/undo.log" 2>&1; do
        grep -q 'is not covered' "$scratch/undo.log" || { cat "$scratch/undo.log" && exit 1; }
        sleep 0.5
    done
    echo "    $(($(millis) - began)) ms after a purge of the 20 most followed: $(tail -n 1 "$scratch/undo.log" | cut -d . -f 1)"
    stop_backup
    load_second "A restore from a full backup and those changes" restore "$scratch/place"
    load_second "A bulk import of the same links" import --bulk --links follows --inverse fans "$scratch/all.csv"
    stop_server
    rm -rf "$scratch/data"
}

measure_renders() {
    start_and_load >/dev/null
    find_peak
    for _ in $(seq "${RUNS:-3}"); do
        offer 70 20 >/dev/null
        echo "    With no backup: $(benchmarks/python/summary.py on-time "$scratch/run.json")"
        start_backup --full-every 1s
        offer 70 20 >/dev/null
        echo "    During full backups, one after another: $(benchmarks/python/summary.py on-time "$scratch/run.json")"
        stop_backup
    done
}

cluster_millis() { ps -o pid= --ppid "$server" | while read -r node; do cat "/proc/$node/stat"; done | awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print int(1000 * sum / hertz) }'; }
start_region() { start_server dev --dir "$scratch/dev" --port "$port" --regions a --survive nothing --leaders "$1" --followers 1 --shards 32 --threads 1 >/dev/null; }

# timed WHAT BYTES ARGUMENTS... runs a command, and prints its rate for each second, and for each second of all processes' CPU.
timed() {
    local before=$(cluster_millis) TIMEFORMAT='%R %U %S' times
    times=$({ time "$liana" "${@:3}" "${connect[@]}" >"$scratch/timed.log" 2>&1; } 2>&1) || { cat "$scratch/timed.log" && exit 1; }
    echo "$times $(($(cluster_millis) - before))" | awk -v what="$1" -v bytes="$2" '{ own = $2 + $3; nodes = $4 / 1000
        printf "    %s: %.0f MB/s, and %.0f MB for each second of CPU (%.1f s; CPU: the command %.1f s, the nodes %.1f s)\n", what, bytes / 1e6 / $1, bytes / 1e6 / (own + nodes), $1, own, nodes }'
}

# A row counts as its data and 24 bytes, and a link has two rows. An object has 256 bytes of words, of which a few are common.
measure_full() {
    local objects=${OBJECTS:-1000000} links=${FULL_LINKS:-5000000} leaders
    local bytes=$((280 * objects + 48 * links))
    awk -v objects="$objects" -v seed="$RANDOM" 'BEGIN { srand(seed); print "id,data"
        for (n = 0; n < 50000; n++) for (left = 2 + 7 * rand(); left > 0; left--) word[n] = word[n] sprintf("%c", 97 + 26 * rand())
        for (n = 0; n < objects; n++) { for (text = ""; length(text) < 256; ) text = text word[int(50000 ^ rand()) - 1] " "
            printf "%d,%s\n", 1e8 + n, substr(text, 1, 256) } }' >"$scratch/objects.csv"
    write_links "$links"
    for _ in $(seq "${RUNS:-3}"); do
        for leaders in ${LEADERS:-1 4}; do
            echo "$leaders leaders, with $objects objects and $links links:"
            start_region "$leaders"
            "$liana" import --bulk "${connect[@]}" --objects post "$scratch/objects.csv" >/dev/null 2>&1
            "$liana" import --bulk "${connect[@]}" --links follows --inverse fans "$scratch/all.csv" >/dev/null 2>&1
            timed "A full backup" "$bytes" backup "$scratch/place" ${BACKUP_FLAGS:-}
            delete_cluster
            start_region "$leaders"
            timed "Its restore, from $(du --summarize --si "$scratch/place" | cut -f 1)B" "$bytes" restore "$scratch/place"
            delete_cluster
            rm -rf "$scratch/place"
        done
    done
}

[ "${ONLY:-full}" != full ] || measure_full
if [ "${ONLY:-data}" = data ]; then
    scripts/install.sh demo
    for run in $(seq "${RUNS:-3}"); do echo "Run $run, with $links links:" && measure_data; done
fi
[ "${ONLY:-renders}" != renders ] || measure_renders
