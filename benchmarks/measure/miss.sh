#!/usr/bin/env bash
# How long a miss takes on a lightly loaded cluster whose store is in memory: 8 blocking clients read uniform objects
# through a follower whose cache holds almost none of them.
#
#   CLIENTS   8
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh

ids=50000
describe_cluster 1 4
start_node leader-1 "$(last_cores "$cores")" --memory 256MiB
start_node follower-1 "$(last_cores "$cores")" --memory 64KiB
await_nodes
"$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects
"$liana" bench objects --address "127.0.0.1:$port" --ids "$ids" --connections "${CLIENTS:-8}" --pid "${pids[leader-1]}"
