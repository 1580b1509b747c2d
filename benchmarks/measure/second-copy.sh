#!/usr/bin/env bash
# What a second copy costs the main job. It finds the highest rate of three regions with one leader each, with two leaders
# that divide one copy, and with two leaders that each hold a copy.
#
#   RUNS   rounds of all three   3
. "$(dirname "$0")/../lib/measure.sh"

for _ in $(seq "${RUNS:-3}"); do
    for shape in "--leaders 1 --copies 1" "--leaders 2 --copies 1" "--leaders 2 --copies 2"; do
        DEV_FLAGS="--regions virginia,oregon,frankfurt $shape ${DEV_FLAGS:-}" start_and_load >/dev/null
        echo "$shape: $(find_peak | grep -E '^all |renders/s/core' | tr -s ' \n' ' ')"
        stop_server
        rm -rf "$scratch/dev"
    done
done
