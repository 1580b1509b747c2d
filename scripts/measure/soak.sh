#!/usr/bin/env bash
# A long run at 70% of the highest rate, with the largest leader's and follower's memory and disk each minute.
#
#   MINUTES   30
. "$(dirname "$0")/common.sh"

start_and_load
find_peak

largest_mib() {
    for pid in $(awk 1 "$scratch"/dev/*-"$1"-*/pid); do awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$pid/status"; done |
        sort -n | tail -n 1
}

offer 70 $((60 * ${MINUTES:-30})) &
for minute in $(seq "${MINUTES:-30}"); do
    sleep 60
    disk=$(du -sm "$scratch"/dev/*-leader-*/data 2>/dev/null | sort -n | tail -n 1 | cut -f 1) || true
    echo "minute $minute: leader $(largest_mib leader) MiB, follower $(largest_mib follower) MiB, disk $disk MiB"
done
wait $!
scripts/measure/summary.py on-time "$scratch/run.json"
