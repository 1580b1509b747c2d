#!/usr/bin/env bash
# The share of renders on time while machines stall, starve, die or are overloaded, at 70% of the highest rate.
# Three regions have two leaders, four followers and two copies each, and faults are injected in Virginia. A *row* is one kind
# of fault, which is one row of the table in docs/benchmarks.md. Each row gets a new cluster, and reports its worst run.
# The row `replay` repeats the stalls that were recorded on real machines (see data/README.md). It has one region of
# 8 leaders and 32 followers, as that recording had.
# A region's followers together have as much cache as in `make bench`, so that misses are as common.
#
# A render costs a load generator about half of what it costs the servers, and a load generator cannot shed load. So each
# of its threads has a core that the servers do not use. In the overload rows the servers keep only three eighths of the
# cores, so those rows measure their own highest rate. In the soak row, and on a machine of fewer than 8 cores, the
# servers and the load generators share all cores.
#
#   ROWS          follower-stall leader-stall follower-cpu leader-disk replay leader-kill cold overload deep-overload soak
#                 `overload` offers twice the highest rate, and `deep-overload` three times. `cold` restarts every node.
#                 The row `none` is a run of the usual length with no fault, and `soak` is a long one.
#   SHARE_CORES   if set, the load generators and the servers share all cores
#   RUNS          runs of each row; `soak` always has one        3
#   LENGTH        seconds in a run, except cold, overload, soak  30
#   MINUTES       the length of the soak row                     30
#   RATE          the highest rate of the three regions, if it is known already
#   REPLAY_RATE   the same for the replay's region
#   OVERLOAD_RATE the same for the overload rows
#   TRACE         a recording, as gzipped CSV                    benchmarks/data/stalls.csv.gz
#   TRACE_FROM    the second of TRACE at which run 1 starts      220
#   BAD_MACHINE   the machine in TRACE that is also short of CPU follower-24
#   RUN_FLAGS     more flags for `liana bench run`, such as --no-hedging; not for cold, overload and soak
#   KEEP          a folder, to keep each run's report in
#   PORT, DEV_FLAGS and PEAK_FLAGS are in lib/measure.sh.
. "$(dirname "$0")/lib/measure.sh"

usual_cluster="--regions virginia,oregon,frankfurt --leaders 2 --followers 4 --copies 2"
replay_cluster="--regions virginia --leaders 8 --followers 32 --copies 2 --survive nothing"
length=${LENGTH:-30} usual_peak=${RATE:-} replay_peak=${REPLAY_RATE:-} overload_peak=${OVERLOAD_RATE:-} results=() usual_threads=$threads
figure() { benchmarks/python/summary.py "$1" "$scratch/run.json" "${@:2}"; }

# new_cluster FLAGS PEAK_VARIABLE starts a loaded and warm cluster, and sets $peak. It measures that highest rate only once.
new_cluster() {
    delete_cluster
    local followers=${1##*--followers }
    follower_kib=$((2 * cache_kib / ${followers%% *})) DEV_FLAGS="$1 ${DEV_FLAGS:-}" start_and_load
    RATE=${!2} find_peak
    printf -v "$2" %s "$peak"
}

# third_of_cpu_used NODE prints a third of the cores that the node uses with no fault.
third_of_cpu_used() {
    offer 70 10 >/dev/null
    figure cores "$1" 0.3333
}

# measure makes one run while the current faults last. It sets $score, and $outcome for people to read.
# The report ends with the late seconds, each with what the machine and the threads were doing.
measure() {
    local warm_up=2 start generator recorder
    start=$(($(date +%s) + 1))
    offer 70 "$length" --start-at $start --warm-up $warm_up ${RUN_FLAGS:-} >"$scratch/run.txt" &
    generator=$!
    sleep 0.5
    benchmarks/python/late_seconds.py record "$scratch" $((length + warm_up + 2)) "$(pgrep -P $generator)" &
    recorder=$!
    wait $generator
    fault heal
    wait $recorder
    benchmarks/python/late_seconds.py report "$scratch" $((start + warm_up)) >>"$scratch/run.txt"
    score=$(figure worst-region) outcome=$(figure on-time)
}

run_once() {
    case $1 in
    none) measure ;;
    follower-stall | leader-stall)
        fault stall virginia --role "${1%-stall}" --ms 200 --every-ms 2000
        measure
        ;;
    follower-cpu)
        fault starve "virginia-follower-$((run % 4 + 1))" --cores "$(third_of_cpu_used "virginia-follower-$((run % 4 + 1))")"
        measure
        ;;
    leader-disk)
        fault slow-disk "virginia-leader-$((run % 2 + 1))" --ms 50
        measure
        ;;
    replay)
        local bad=virginia-${BAD_MACHINE:-follower-24}
        gzip -dc "${TRACE:-benchmarks/data/stalls.csv.gz}" >"$scratch/stalls.csv"
        # The recording lacks this machine's pauses of under 5 ms. Starving it with a short period adds them.
        fault starve "$bad" --cores "$(third_of_cpu_used "$bad")" --period-ms 10
        fault replay virginia "$scratch/stalls.csv" --from-second $((${TRACE_FROM:-220} + (run - 1) * length))
        measure
        ;;
    leader-kill)
        local victim=virginia-leader-$((run % 2 + 1))
        (sleep $((3 + length / 5)) && fault kill "$victim" && sleep $((length / 3)) && fault start "$victim") &
        measure
        wait $!
        await_ready
        ;;
    cold)
        outcome=$(restart_cold)
        score=$(figure worst-region) outcome="$(figure on-time). $outcome"
        ;;
    *overload)
        local multiple=2
        [ "$1" != deep-overload ] || multiple=3
        outcome=$(flood 15 $multiple)
        score=$(figure flood "$peak" 15 | cut -d ' ' -f 1)
        ;;
    esac
}

run_row() {
    local runs=()
    for run in $(seq "${RUNS:-3}"); do
        run_once "$1"
        echo "$1, run $run: $outcome"
        grep -E '^(hedges| +the first error):' "$scratch/run.txt" || true
        runs+=("$score $outcome")
        [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP" && cp "$scratch/run.json" "$KEEP/$1-$run.json" && cp "$scratch/run.txt" "$KEEP/$1-$run.txt"; }
    done
    results+=("$1, at $((peak * 70 / 100)) renders/s: $(printf '%s\n' "${runs[@]}" | sort -g | sed -n '1s/^[^ ]* //p')")
}

# A long run's own writes would multiply a small graph, so the soak row has the larger graph of `make measure-soak`.
soak_row() {
    stop_server
    DEV_FLAGS="$usual_cluster ${DEV_FLAGS:-}" USERS=${USERS:-$((4 * users))} RATE= PORT=$port benchmarks/measure/soak.sh | tee "$scratch/soak.txt"
    results+=("soak: $(grep 'on time in the worst region, .* in its worst' "$scratch/soak.txt")")
}

# divide_cores ROW sets the servers' cores, and the load generators' threads in each region.
divide_cores() {
    pin_script "${all_cpus[@]}"
    threads=$usual_threads flood_threads= server_cores=$((cores - 3 * usual_threads))
    case $1 in
    # The replay's one region has as many load generator threads as the usual three have in all.
    replay) threads=$((3 * usual_threads)) ;;
    overload | deep-overload)
        server_cores=$((3 * cores / 8))
        threads=$(((cores - server_cores) / 3))
        # A client gathers reads only while it is busy, so more clients cost the servers more. So the flood uses as many
        # threads as the search did, except in the deep overload, for which that many are too few.
        [ "$1" = deep-overload ] || flood_threads=$threads
        ;;
    esac
    if [ -n "${SHARE_CORES:-}" ] || [ "$cores" -lt 8 ]; then
        server_cores= flood_threads=
        [ "$1" = replay ] || threads=$usual_threads
    fi
}

for row in ${ROWS:-follower-stall leader-stall follower-cpu leader-disk replay leader-kill cold overload deep-overload soak}; do
    divide_cores "$row"
    case $row in
    none | follower-stall | leader-stall | follower-cpu | leader-kill | cold) new_cluster "$usual_cluster" usual_peak ;;
    overload | deep-overload) new_cluster "$usual_cluster" overload_peak ;;
    leader-disk)
        [ -n "$usual_peak" ] || new_cluster "$usual_cluster" usual_peak
        new_cluster "$usual_cluster --disk-faults" usual_peak
        ;;
    replay) new_cluster "$replay_cluster" replay_peak ;;
    soak) soak_row; continue ;;
    *) echo "error: there is no row called $row" >&2 && exit 2 ;;
    esac
    run_row "$row"
done
echo
echo "The worst run of each row:"
printf '%s\n' "${results[@]}"
