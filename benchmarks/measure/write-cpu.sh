#!/usr/bin/env bash
# The CPU of all servers for a single write and for each kind of block, with three replicas in one region. Linux only.
#
#   KINDS    any of object, link, plain and isolated    all
#   RATE     writes or blocks a second                  10000
#   LENGTH   of each kind, in seconds                   8
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

start_server dev --dir "$scratch/dev" --port "$port" --regions a --followers 1 --shards 20 --threads 1 >/dev/null
python3 benchmarks/python/write_cpu.py "127.0.0.1:$port" $(awk 1 "$scratch"/dev/*/pid)
