#!/usr/bin/env bash
# TAOBench's workloads on three replicas and one follower, with every answer checked. Linux only.
#
#   WORKLOADS   o (overall), a (application) or both    o a
#   READS       atomic, plain or both                   atomic plain
#   ROWS        each an edge and its two objects        100000
#   REQUESTS    of each workload                        1000000
#   CLIENTS     processes, each with one connection     8
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh
port=${PORT:-8000}

for workload in ${WORKLOADS:-o a}; do
    for reads in ${READS:-atomic plain}; do
        start_server dev --dir "$scratch/dev" --port "$port" --regions a --followers 1 --shards 50 --threads 1 >/dev/null
        python3 benchmarks/python/taobench.py "$workload" "$reads" "127.0.0.1:$port" "$scratch/dev"
        delete_cluster
    done
done
