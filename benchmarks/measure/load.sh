#!/usr/bin/env bash
# Loads the feed benchmark's graph, and reports the rate, what the leaders wrote to disk, and their peak memory. Linux only.
#
#   LEADER_MEMORY   each leader's --memory    that of `make bench`
#
# For the graph of `make bench-disk`: USERS=330000 LEADER_MEMORY=160MiB DEV_FLAGS="--regions local --survive nothing"
. "$(dirname "$0")/../lib/measure.sh"

start_server dev --dir "$scratch/dev" --port "$port" --follower-memory "${cache_kib}KiB" \
    --leader-memory "${LEADER_MEMORY:-${cache_kib}KiB}" ${DEV_FLAGS:-}
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}" | tee "$scratch/load"
benchmarks/python/disk_writes.py "$server" "$bytes" "$(grep -o '[0-9,]* links/s' "$scratch/load" | tail -n 1)"
