#!/usr/bin/env bash
# What the number of shards costs the feed benchmark: the servers' CPU for a render, at one rate. The runs alternate.
#
#   SHARDS   the numbers to try                       20 255 1024 4096
#   RATE     renders a second, in all five regions    40000
#   RUNS     of each                                  3
. "$(dirname "$0")/../lib/measure.sh"
peak=${RATE:-40000} flags=${DEV_FLAGS:-}

for _ in $(seq "${RUNS:-3}"); do
    for shards in ${SHARDS:-20 255 1024 4096}; do
        echo "$shards shards"
        DEV_FLAGS="--shards $shards $flags"
        start_and_load
        offer 100 15 --warm-up 10 | grep '^all\|^answers\|^fan-out'
        delete_cluster
    done
done
