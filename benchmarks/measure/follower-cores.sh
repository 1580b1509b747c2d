#!/usr/bin/env bash
# One follower on many cores against itself on one, with about 5% misses and one write for every 500 items read. Every answer
# is checked. The leader and the load generators share the other cores, and need about as many as the follower has.
#
#   CORES     16
#   OBJECTS   1500000; the cache has room for about half
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh

many=${CORES:-16}
objects=${OBJECTS:-1500000}
lists=20000
reserve_cores "$many"
others=$((cores - many))

start_follower() {
    start_node follower-1 "$(last_cores "$1")" --memory 240MiB
    await_nodes
}

render() {
    "$liana" bench hits --address "$addresses" --ids "$objects" --lists "$lists" --skew 0.88 --misses --writes 20 \
        --pid "${pids[follower-1]}" "$@"
}

# One leader serves all runs. Its cache holds everything, so that the follower is what is measured.
describe_cluster 1 64
start_node leader-1 "$unpinned" --threads $(((others + 3) / 4)) --memory 4GiB
start_follower "$many"
"$liana" bench fill --address "$addresses" --items objects --ids "$objects"
"$liana" bench fill --address "$addresses" --items lists --ids "$lists"

for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start_follower "$threads"
        load=(--connections $((32 * threads)) --threads $((threads == 1 ? 2 : others * 5 / 8)))
        # A cold follower misses most items, and would shed some if all the renders were in flight at once.
        render "${load[@]}" --in-flight 4 --seconds $((threads == 1 ? 12 : 4)) >/dev/null
        show_threads leader-1 follower-1 &
        record "$threads cores" "$(render "${load[@]}" --seconds 3)"
    done
done
ratio "$many cores" "1 cores"
