#!/usr/bin/env bash
# One follower on many cores against itself on one, with about 5% misses and one write for every 500 items read. Every answer
# is checked. The leader and the generators share the other cores, and need about as many as the follower has.
#
#   CORES     16
#   OBJECTS   1500000; the cache has room for about half
liana_only=yes
. "$(dirname "$0")/../compare/common.sh"

many=${CORES:-16}
objects=${OBJECTS:-1500000}
lists=20000
give_servers "$many"
others=$((cores - many))
address=(--address "127.0.0.1:$port")

# One leader serves all runs. Its cache holds everything, so that the follower is what is measured.
start_liana --shards 64 --threads "$many" --leader-threads $(((others + 3) / 4)) --follower-memory 240MiB --leader-memory 4GiB

# start_follower THREADS replaces the follower with one that has so many cores.
start_follower() {
    kill "$follower"
    while [ -e "/proc/$follower/exe" ]; do sleep 0.1; done
    taskset -c "$((cores - $1))-$((cores - 1))" "$liana" serve --cluster "$scratch/liana/cluster.toml" --node local-follower-1 \
        --data "$scratch/follower" --memory 240MiB >"$scratch/follower.log" 2>&1 &
    follower=$!
    peers=("$follower")
    for _ in $(seq 100); do
        grep -q ' ready$' "$scratch/follower.log" && return
        sleep 0.1
    done
    cat "$scratch/follower.log" >&2
    exit 1
}

"$liana" bench fill "${address[@]}" --items objects --ids "$objects"
"$liana" bench fill "${address[@]}" --items lists --ids "$lists"

render() {
    "$liana" bench hits "${address[@]}" --ids "$objects" --lists "$lists" --skew 0.88 --misses --writes 20 --pid "$follower" "$@"
}

for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start_follower "$threads"
        load=(--connections $((16 * threads)) --threads $((threads == 1 ? 2 : others * 5 / 8)))
        render "${load[@]}" --seconds $((threads == 1 ? 8 : 3)) >/dev/null
        line=$(render "${load[@]}" --seconds 4)
        record "$threads cores" "$line"
    done
done
ratio "$many cores" "1 cores"
