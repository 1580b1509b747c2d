#!/usr/bin/env bash
# What an idle node costs as a cluster of 4,096 shards grows; and then, in the largest, a region cut off under load.
#
#   NODES   one cluster for each number, with five leaders in each of five regions   100 300 1000
. "$(dirname "$0")/../lib/large-cluster.sh"

for nodes in ${NODES:-100 300 1000}; do
    fresh_cluster --leaders 5 --followers $((nodes / 5 - 5)) --shards 4096
    sleep 12
    benchmarks/python/tiers.py idle "$scratch/dev/cluster.toml"
done

# Feed renders reach every follower, while `liana verify` checks four followers in each region.
graph=("${address[@]}" --users 2000 --route --connections 1)
ulimit -n "$(ulimit -Hn)"
"$liana" bench load "${graph[@]}"
"$liana" bench run "${graph[@]}" --rate 5000 --warm-up 5 --seconds 35 --stale-limit 40 | grep -E '^(all|renders|answers|servers|  +the first)' &
"$liana" verify --connect "127.0.0.1:$port" --dir "$scratch/dev" --history "$scratch/history.jsonl" \
    --followers 4 --seconds 35 --scenarios isolate-region || failed=1
wait $!
exit "${failed:-0}"
