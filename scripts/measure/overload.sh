#!/usr/bin/env bash
# What twice the highest rate does. The servers get a quarter of the cores, and the generators the rest.
# It is an easier trial than that of faults.sh, since its search can stop well short of what the servers can carry.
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
    flood
done
