#!/usr/bin/env bash
# What a second copy costs the feed benchmark. Three regions each have one leader, then two leaders that divide one copy, and
# then two leaders that each hold a copy. It finds the highest rate of each, and then offers them all the same rate.
# The servers have one half of the cores, and the load generators have the other.
#
#   RUNS         rounds of all three                 3
#   EQUAL_RATE   renders/s, for the second figure    8,000 for each core
. "$(dirname "$0")/../lib/measure.sh"

server_cores=$((cores / 2))
for _ in $(seq "${RUNS:-3}"); do
    for leaders in "--leaders 1 --copies 1" "--leaders 2 --copies 1" "--leaders 2 --copies 2"; do
        DEV_FLAGS="--regions virginia,oregon,frankfurt $leaders ${DEV_FLAGS:-}" start_and_load >/dev/null
        echo "$leaders: $(find_peak | grep -E '^all |renders/s/core' | tr -s ' \n' ' ')"
        peak=${EQUAL_RATE:-$((8000 * cores))}
        offer 100 8 >/dev/null
        echo "    At $peak renders/s: $(benchmarks/python/summary.py cost "$scratch/run.json")"
        delete_cluster
    done
done
