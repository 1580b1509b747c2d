#!/usr/bin/env bash
# What the change feed costs. It alternates clusters that keep no feed with clusters that keep the default one. Each
# is loaded, and is then offered the feed benchmark at one rate. The servers have one half of the cores, and the load
# generators have the other. Linux only.
#
#   RUNS   rounds of both    3
#   RATE   renders/s         4,000 for each core
. "$(dirname "$0")/../lib/measure.sh"

server_cores=$((cores / 2))
peak=${RATE:-$((4000 * cores))}
for _ in $(seq "${RUNS:-3}"); do
    for size in 0 256MiB; do
        echo "With --feed-size $size:"
        LIANA_FEED_SIZE=$size start_and_load >"$scratch/load"
        benchmarks/python/disk_writes.py "$server" "$bytes" "$(grep -o '[0-9,]* links/s' "$scratch/load" | tail -n 1)" | sed 's/^/    /'
        offer 100 8 >/dev/null
        offer 100 15 >/dev/null
        echo "    At $peak renders/s: $(benchmarks/python/summary.py cost "$scratch/run.json")"
        delete_cluster
    done
done
