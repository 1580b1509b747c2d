#!/usr/bin/env bash
# What twice the highest rate does. The servers get a quarter of the cores, and the generators the rest: sharing
# them, the generators run out of CPU first, and then it is they that are measured.
. "$(dirname "$0")/common.sh"

start_and_load
cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
quarter=$(((cores + 3) / 4))
pin() { (IFS=, && taskset --all-tasks --pid --cpu-list "${*:2}" "$1" >/dev/null); }
for pid in "$server" $(awk 1 "$scratch"/dev/*/pid); do pin "$pid" "${cpus[@]::quarter}"; done
pin $$ "${cpus[@]:quarter}"
threads=$((2 * threads))
find_peak

for _ in $(seq "${RUNS:-3}"); do
    offer 200 15 --warm-up 0 >/dev/null
    echo "twice the highest rate: $(scripts/measure/summary.py useful "$scratch/run.json" "$peak")"
    offer 70 15 --warm-up 0 >/dev/null
    echo "straight after that: $(scripts/measure/summary.py recovery "$scratch/run.json")"
done
