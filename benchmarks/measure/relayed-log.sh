#!/usr/bin/env bash
# The bytes between regions, and each copy's CPU, for one write in the feed benchmark's mix. Three regions have one copy each,
# and then two, of which the first relays the log to the second.
#
#   RUNS     rounds of both                        3
#   WRITES   a second, which three shards share    3000
. "$(dirname "$0")/../lib/measure.sh"

regions=(virginia oregon frankfurt)
leader_kib=$((256 << 10))
for _ in $(seq "${RUNS:-3}"); do
    for flags in "--copies 1" "--copies 2"; do
        DEV_FLAGS="--regions $(IFS=, && echo "${regions[*]}") --followers 1 --shards 3 --threads 1 $flags" start_cluster >/dev/null
        # Each region's first leader gets the first copy of every shard.
        [ "$flags" = "--copies 1" ] || for region in "${regions[@]}"; do
            for shard in 0 1 2; do
                "$liana" reconfigure --connect "127.0.0.1:$port" move "$shard" "$region-leader-2" "$region-leader-1" >/dev/null
            done
        done
        "$liana" bench load --address "127.0.0.1:$port" "${graph[@]}" >/dev/null
        echo -n "$flags: "
        (sleep 24 && echo) | "$liana" bench write --address "127.0.0.1:$port" "${graph[@]}" --threads 1 --rate "${WRITES:-3000}" |
            python3 benchmarks/python/relayed_log.py "$scratch/dev"
        delete_cluster
    done
done
