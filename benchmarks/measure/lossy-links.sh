#!/usr/bin/env bash
# The share of renders on time while the links between regions lose and delay packets. The caches are small, so a render has
# about two misses.
#
#   TRIALS   each is JITTER_MS,LOSS,READS_PER_WRITE   120,0.01,100
#   RATE     renders a second                         20000
#   LENGTH   seconds of each run                      45
#   RUNS     runs of each trial, on a new cluster     3
USERS=${USERS:-12000}
. "$(dirname "$0")/../lib/measure.sh"

follower_kib=8192 leader_kib=32768
for _ in $(seq "${RUNS:-3}"); do
    for trial in ${TRIALS:-120,0.01,100}; do
        IFS=, read -r jitter loss reads_per_write <<<"$trial"
        start_and_load >/dev/null
        fault degrade --jitter-ms "$jitter" --loss "$loss"
        "$liana" bench run --address "127.0.0.1:$port" "${graph[@]}" --route --rate "${RATE:-20000}" \
            --reads-per-write "$reads_per_write" --seconds "${LENGTH:-45}" --json "$scratch/run.json" | grep '^renders:\|^answers:'
        echo "$trial: $(benchmarks/python/summary.py on-time "$scratch/run.json")"
        delete_cluster
    done
done
