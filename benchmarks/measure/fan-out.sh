#!/usr/bin/env bash
# The feed benchmark on more and more followers in five regions. All else grows with them: for each ten followers of a region
# there are a leader, a load generator and 2,000 users, and each tier's caches hold a quarter of the graph.
#
#   FOLLOWERS   for each region; one cluster for each number   10 80
#   EACH        renders a second for each follower             60
#   USERS       in the graph, if it is not to grow
#   RUNS        of eight seconds each                          3
#   WARM_RATE   renders a second while the caches fill         60,000
#   DEV_FLAGS, RUN_FLAGS   more flags for `liana dev`; others for `liana bench run`
. "$(dirname "$0")/../lib/large-cluster.sh"

ulimit -n "$(ulimit -Hn)"
for followers in ${FOLLOWERS:-10 80}; do
    leaders=$(((followers + 9) / 10))
    graph=("${address[@]}" --users "${USERS:-$((200 * followers))}" --connections 1)
    cluster_flags=(--followers "$followers" --leaders "$leaders" --follower-memory 450KiB --leader-memory 4500KiB --threads 1)
    fresh_cluster "${cluster_flags[@]}" ${DEV_FLAGS:-}
    "$liana" bench load "${graph[@]}" --route >/dev/null
    # Long enough for every cache to fill, and for each follower's subscriptions to grow from items to whole slots.
    "$liana" bench run "${graph[@]}" --route --rate "${WARM_RATE:-60000}" --reads-per-write 0 --warm-up 20 --seconds 1 >/dev/null
    for _ in $(seq "${RUNS:-3}"); do
        "$liana" bench run "${graph[@]}" ${RUN_FLAGS:---route --threads $leaders} --rate $((5 * followers * ${EACH:-60})) \
            --warm-up 3 --seconds 8 --json "$scratch/run.json" >/dev/null
        benchmarks/python/tiers.py fan-out "$scratch/run.json"
    done
done
