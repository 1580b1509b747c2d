#!/usr/bin/env bash
# Renders that always hit, on one core: a follower against Redis, which holds each list as a sorted set or as one serialized
# value.
#
#   IDS      objects, and lists of 16 links     1000000
#   LOADS    connections x renders in flight    "16x16 64x1"
. "$(dirname "$0")/../lib/compare.sh"

ids=${IDS:-1000000}
reserve_cores 1
declare -A ports=([liana]=$port [sorted-sets]=$((port + 900)) [blobs]=$((port + 901))) pids

for layout in sorted-sets blobs; do
    start_redis "${ports[$layout]}"
    pids[$layout]=$redis
done
start_liana --threads 1 --follower-memory $((64 + ids / 256))MiB
pids[liana]=$follower
for layout in liana sorted-sets blobs; do
    echo "Filling $layout."
    "$liana" bench fill --layout $layout --address "127.0.0.1:${ports[$layout]}" --ids "$ids"
done
pin "$follower"

for load in ${LOADS:-16x16 64x1}; do
    for _ in $(seq "$runs"); do
        for layout in liana sorted-sets blobs; do
            line=$("$liana" bench hits --layout $layout --address "127.0.0.1:${ports[$layout]}" --ids "$ids" \
                --connections "${load%x*}" --in-flight "${load#*x}" --threads $(((cores + 3) / 4)) --pid "${pids[$layout]}")
            record "$layout $load" "$line"
        done
    done
    ratio "liana $load" "sorted-sets $load"
    ratio "liana $load" "blobs $load"
done
