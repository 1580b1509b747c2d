#!/usr/bin/env bash
# One leader on many cores against itself on one, for misses and for writes of uniform objects. Its followers have
# other cores, and caches so small that nearly every read misses. The leader's own cache holds a tenth of the objects.
#
#   CORES       8
#   FOLLOWERS   8, each with one thread and one load generator
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh

ids=${IDS:-500000}
many=${CORES:-8}
followers=${FOLLOWERS:-8}
reserve_cores "$many"

start_leader() { start_node leader-1 "$(last_cores "$1")" --memory "$((ids / 40))KiB"; }

describe_cluster "$followers" $((4 * many))
start_leader "$many"
for number in $(seq "$followers"); do start_node "follower-$number" "$unpinned" --threads 1 --memory 256KiB; done
await_nodes
"$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects

for _ in $(seq "$runs"); do
    for threads in 1 "$many"; do
        start_leader "$threads"
        await_nodes
        for load in misses:0 writes:100; do
            show_threads leader-1 follower-1 &
            record "$threads cores, ${load%:*}" "$("$liana" bench objects --address "$addresses" --ids "$ids" --seconds 3 \
                --pid "${pids[leader-1]}" --writes "${load#*:}" --threads "$followers" --connections $((4 * followers)) \
                --in-flight $((32 * threads)))"
        done
    done
done
echo "$(ratio "$many cores, misses" "1 cores, misses"); $(ratio "$many cores, writes" "1 cores, writes")"
