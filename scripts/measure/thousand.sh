#!/usr/bin/env bash
# What an idle node costs as a cluster of 4,096 shards grows; and then, in the largest, a region cut off under load.
#
#   NODES   one cluster for each number, with five leaders in each of five regions   100 300 1000
. "$(dirname "$0")/scale.sh"

for nodes in ${NODES:-100 300 1000}; do
    fresh_cluster --leaders 5 --followers $((nodes / 5 - 5)) --shards 4096
    sleep 12
    scripts/measure/tiers.py idle "$scratch/dev/cluster.toml"
done
"$liana" verify --dir "$scratch/dev" --history "$scratch/history.jsonl" ${VERIFY_FLAGS:---seconds 45 --scenarios isolate-region}
