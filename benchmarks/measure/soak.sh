#!/usr/bin/env bash
# A long run at 70% of the highest rate. Each minute it prints the largest leader's and follower's memory and disk, and at
# the end the late seconds, each with what the machine, the threads and the nodes' logs showed.
#
#   MINUTES   30
#   USERS     200,000. The run's own writes would multiply a smaller graph, while the caches keep their size.
#             Five regions then need some 35 GB of disk.
#   KEEP      a folder, to keep the report, the samples of each second and the nodes' logs in
USERS=${USERS:-200000}
. "$(dirname "$0")/../lib/measure.sh"

start_and_load
find_peak

largest_mib() {
    for pid in $(awk 1 "$scratch"/dev/*-"$1"-*/pid); do awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$pid/status"; done |
        sort -n | tail -n 1
}

minutes=${MINUTES:-30} start=$(($(date +%s) + 2)) warm_up=2
offer 70 $((60 * minutes)) --start-at $start --warm-up $warm_up &
generator=$!
sleep 1
benchmarks/python/late_seconds.py record "$scratch" $((60 * minutes + warm_up + 2)) "$(pgrep -P $generator)" &
recorder=$!
for minute in $(seq "$minutes"); do
    sleep 60
    disk=$(du -sm "$scratch"/dev/*-leader-*/data 2>/dev/null | sort -n | tail -n 1 | cut -f 1) || true
    echo "minute $minute: leader $(largest_mib leader) MiB, follower $(largest_mib follower) MiB, disk $disk MiB"
done
status=0
wait $recorder $generator || status=$?
if [ -n "${KEEP:-}" ]; then
    mkdir -p "$KEEP"
    (cd "$scratch" && tar -c --ignore-failed-read run.json samples.jsonl dev/*/log) | tar -x -C "$KEEP"
fi
benchmarks/python/summary.py on-time "$scratch/run.json"
benchmarks/python/late_seconds.py report "$scratch" $((start + warm_up))
exit $status
