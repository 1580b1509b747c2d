#!/usr/bin/env bash
# The servers' CPU for a render, and its latency, far below the highest rate.
#
#   RATES    renders a second        8000 20000
#   LENGTH   seconds of each run     20
#   RUNS     runs at each rate       3
. "$(dirname "$0")/../lib/measure.sh"

start_and_load
peak=$((4000 * (cores < 32 ? cores : 32)))
offer 100 15 >/dev/null
for _ in $(seq "${RUNS:-3}"); do
    for peak in ${RATES:-8000 20000}; do
        latency=$(offer 100 "${LENGTH:-20}" | awk '$1 == "all" { print "p50 " $5 " ms, p99 " $6 " ms" }')
        echo "$peak a second: $(benchmarks/python/summary.py cost "$scratch/run.json"), $latency"
    done
done
