#!/usr/bin/env bash
# What the number of shards costs a cluster of five regions: when it is idle, under a light load, and in a failover. Linux only.
#
#   SHARDS   the numbers to try   20 256 1024 4096
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

for shards in ${SHARDS:-20 256 1024 4096}; do
    start_server dev --dir "$scratch/dev" --port "$port" --followers 1 --shards "$shards" \
        --threads 2 --follower-memory 256MiB --leader-memory 512MiB >/dev/null
    python3 benchmarks/python/shards.py "$shards" "$port" "$scratch/dev"
    delete_cluster
done
