#!/usr/bin/env bash
# The main job on more and more followers, each with the same cache and the same load.
#
#   FOLLOWERS   for each of five regions; one cluster for each number   10 80
#   SHARDS      over 256, followers open their streams on demand        4,096
#   EACH        renders a second for each follower                       40
#   ONE_REGION  if set, run just one region, and give it the writes of five
#   SERVER      another build to measure
#   STOCK_CLIENTS  if set, go on to measure clients that do not route
. "$(dirname "$0")/scale.sh"

bench=$liana
liana=${SERVER:-$liana}
graph=("${address[@]}" --users 10000 --connections 1)
regions=5 shape=()
if [ -n "${ONE_REGION:-}" ]; then
    regions=1 shape=(--regions virginia --survive nothing)
    graph+=(--reads-per-write 100)
fi

# offer NAME RATE FLAGS...
offer() {
    "$bench" bench run "${graph[@]}" --rate $((regions * 3000)) --seconds 1 --warm-up 15 "${@:3}" >/dev/null
    "$bench" bench run "${graph[@]}" --rate "$2" --seconds 6 --json "$scratch/run.json" "${@:3}" >/dev/null
    scripts/measure/tiers.py fan-out "$1" "$scratch/run.json"
}

for followers in ${FOLLOWERS:-10 80}; do
    fresh_cluster --followers "$followers" --leaders 4 --shards "${SHARDS:-4096}" --follower-memory 1MiB "${shape[@]}"
    "$bench" bench load "${graph[@]}" --route >/dev/null
    # Loading woke streams that a running cluster would long since have closed.
    for node in "$scratch"/dev/*-follower-*; do
        "$liana" fault --dir "$scratch/dev" kill "${node##*/}" && "$liana" fault --dir "$scratch/dev" start "${node##*/}"
    done >/dev/null
    sleep 2
    rate=$((regions * followers * ${EACH:-40}))
    offer routed "$rate" --route
    [ -z "${STOCK_CLIENTS:-}" ] || offer stock "$rate"
done
