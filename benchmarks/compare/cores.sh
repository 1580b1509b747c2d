#!/usr/bin/env bash
# One follower on many cores against itself on one: renders that always hit, over all ids and of one post.
#
#   CORES   8
#   IDS     1000000
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"

ids=${IDS:-1000000}
many=${CORES:-8}
reserve_cores "$many"
stored=

for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start_liana --threads "$threads" --follower-memory $((64 + ids / 256))MiB >/dev/null
        "$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" $stored
        stored=--stored
        pinned=$((cores - threads))-$((cores - 1))
        pin "$follower"
        for spread in "$ids" 1; do
            line=$("$liana" bench hits --address "127.0.0.1:$port" --ids "$spread" --pid "$follower" \
                --connections $((16 * threads)) --threads $((cores - many)))
            record "$threads cores, $spread ids" "$line"
        done
        stop_server
    done
done
for spread in "$ids" 1; do ratio "$many cores, $spread ids" "1 cores, $spread ids"; done
