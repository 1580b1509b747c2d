#!/usr/bin/env bash
# One region of three leaders. One of them misses the whole load, and catches up from the log. Then it loses its disk,
# and is rebuilt from snapshots while the feed benchmark's renders go on.
#
#   RATE            renders a second during the rebuild    5000
#   SNAPSHOT_RATE   each leader's --snapshot-rate          its default
#   AWAY            seconds of renders and writes that the leader also misses    0
#   CUT             if set, the leader is isolated for 15 s, that many seconds into the rebuild
#   LENGTH          seconds of renders during the rebuild   25
export DEV_FLAGS="--regions local --survive node ${DEV_FLAGS:-}"
. "$(dirname "$0")/../lib/measure.sh"
[ -z "${SNAPSHOT_RATE:-}" ] || export LIANA_SNAPSHOT_RATE=$SNAPSHOT_RATE
node=local-leader-3 peak=${RATE:-5000}
folder=$scratch/dev/$node

# Starts the node, and prints how many seconds it takes until the cluster is healthy.
seconds_to_return() {
    local began
    began=$(date +%s.%N)
    fault start $node
    for _ in $(seq 1200); do
        sleep 0.1
        "$liana" status --connect "127.0.0.1:$port" >/dev/null 2>&1 && break
    done
    python3 -c "import time; print(f'{time.time() - $began:.1f}')"
}

snapshots() {
    cat "$folder"/*log | grep -c 'installed a snapshot' || true
}

start_cluster
fault kill $node
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
[ "${AWAY:-0}" = 0 ] || offer 100 "$AWAY" --warm-up 0 | grep '^renders'
echo "It caught up with $((bytes >> 20)) MiB of writes in $(seconds_to_return) s, with $(snapshots) snapshots."

fault kill $node
rm -rf "$folder/data"
offer 100 "${LENGTH:-25}" --warm-up 0 | tail -n 12 &
renders=$!
[ -z "${CUT:-}" ] || { sleep "$CUT" && fault isolate $node && sleep 15 && fault heal; } &
seconds=$(seconds_to_return)
wait $renders
echo "The others began $(cat "$scratch"/dev/*/log | grep -c 'sending a snapshot') transfers."
echo "It was rebuilt from $(snapshots) snapshots in $seconds s: $(python3 -c "print(round($bytes / 1e6 / $seconds))") MB/s."
