#!/usr/bin/env bash
# One leader on many cores against itself on one, for misses and for writes of uniform objects. Its followers have
# other cores, and caches so small that nearly every read misses. The leader's own cache holds a tenth of the objects.
#
#   CORES   8
#   RUNS    3
liana_only=yes
. "$(dirname "$0")/../compare/common.sh"

ids=${IDS:-500000}
many=${CORES:-8}
followers=${FOLLOWERS:-8}
give_servers "$many"
stored=

for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start_liana --shards $((4 * many)) --threads 1 --leader-threads "$threads" --follower-memory 256KiB \
            --leader-memory "$((ids / 40))KiB" >/dev/null
        [ -n "$stored" ] || "$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects
        stored=yes
        pinned=$((cores - threads))-$((cores - 1))
        pin "$leader"
        addresses=$(awk -F'"' '/^client/ { print $2 }' "$scratch/liana/cluster.toml" | paste -sd,)
        for load in misses:0 writes:100; do
            record "$threads cores, ${load%:*}" "$("$liana" bench objects --address "$addresses" --ids "$ids" --pid "$leader" \
                --writes "${load#*:}" --threads "$followers" --connections $((4 * followers)) --in-flight $((32 * threads)))"
        done
        stop_server
    done
done
echo "$(ratio "$many cores, misses" "1 cores, misses"); $(ratio "$many cores, writes" "1 cores, writes")"
