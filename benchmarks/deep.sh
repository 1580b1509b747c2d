#!/usr/bin/env bash
# What a write costs one leader whose store is as deep as a large site's, through whole cycles of compaction. Then the leader is
# killed, and its restart, its cold misses and its highest rate of writes are measured. Every tenth item that was written
# is read back. It needs root, for a control group. The last line is `N µs and N KB for a write`.
#
# The store is a scale model, unless SCALE is 1. journal/deep-stores.md compares the two.
#
#   STORE_GB     the size of the store that is modelled                            285
#   MEMORY_MIB   the --memory of its leader                                        24576
#   SCALE        what the store, the memory and RocksDB's sizes are divided by     128
#   RATE         writes a second, of which each shard takes about 1,000            16000
#   THREADS      the leader's workers at that rate                                 2
#   TURNOVER     measure whole cycles, until the log has taken this many times the store's size   1
#                With 0, there is only the flood
#   FLOOD        seconds at the highest rate, on every core; 0 leaves that out     30
#   FLOOD_THREADS  the leader's workers then                                       half of the cores
#   FOLLOWERS    each has a load generator, with 4,096 writes in flight in a flood   a fifth of the cores
#   FLOOD_RATE   offer this rate then, and not all that the leader takes
#   PAYLOADS     a file to cut the payloads from                                   random bytes
#   SERVER       another build of liana to measure. One without --store-scale needs SCALE=1
#   LOADED       a folder that keeps the loaded store, for later runs with the same settings
#   PORT         the first of a thousand ports                                     8000
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh
. benchmarks/lib/memory-limit.sh

export SCALE=${SCALE:-128} SERVER=${SERVER:-$liana}
export LEADER_MIB=$((${MEMORY_MIB:-24576} / SCALE))
# The rest of the limit is the leader's margin. It is too little to cache the store, which is therefore read with direct I/O.
limit_memory $((LEADER_MIB * 5 / 4 + 640))
python3 benchmarks/python/deep.py "$liana" "$(confined "$SERVER")" "$scratch"
