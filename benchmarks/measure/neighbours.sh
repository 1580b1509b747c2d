#!/usr/bin/env bash
# An ordinary client's latency beside one greedy client (a "neighbour") after another, and the memory that the nodes take
# meanwhile. Linux only.
#
#   NEIGHBOURS     parts of the names of those to try, with commas between    all
#   SECONDS_EACH   how long each one lasts                                    8
#   THREADS        of each node                                               1
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

ulimit -n "$(ulimit -Hn)"
start_server dev --dir "$scratch/dev" --port "$port" --regions a --survive nothing --followers 1 \
    --threads "${THREADS:-1}" --follower-memory 256MiB --leader-memory 256MiB
python3 benchmarks/python/neighbours.py "$port" "$(cat "$scratch/dev/a-follower-1/pid")" "$(cat "$scratch/dev/a-leader-1/pid")"
