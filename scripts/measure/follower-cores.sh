#!/usr/bin/env bash
# One follower on many cores against itself on one, with about 5% misses and one write for every 500 items read. Every answer
# is checked. The leader and the generators share the other cores, and need about as many as the follower has.
#
#   CORES   16
. "$(dirname "$0")/../compare/common.sh"

many=${CORES:-16}
objects=1000000
lists=20000
give_servers "$many"
others=$((cores - many))
address=(--address "127.0.0.1:$port")

# The leader's cache holds everything, so that the follower is what is measured.
start() {
    start_liana --shards 64 --threads "$1" --follower-memory 140MiB --leader-memory 4GiB >/dev/null
    pinned=$((cores - $1))-$((cores - 1))
    pin "$follower"
}

fill() {
    "$liana" bench fill "${address[@]}" --items objects --ids "$objects" "$@"
    "$liana" bench fill "${address[@]}" --items lists --ids "$lists" "$@"
}

stored=
for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start "$threads"
        fill $stored
        stored=--stored
        line=$("$liana" bench hits "${address[@]}" --ids "$objects" --lists "$lists" --skew 0.85 --misses --writes 20 \
            --pid "$follower" --connections $((16 * threads)) --threads $((threads == 1 ? 2 : others * 5 / 8)) --seconds 5)
        record "$threads cores" "$line"
        stop_server
    done
done
ratio "$many cores" "1 cores"
