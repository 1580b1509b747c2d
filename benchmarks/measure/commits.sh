#!/usr/bin/env bash
# In five regions: how long an object, a link with an inverse and a block take, with eight clients in each region.
#
#   LENGTH    in seconds            30
#   LEADERS   in each region        1
#   THREADS   for each node         1
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh

start_server dev --dir "$scratch/dev" --port "${PORT:-8000}" --followers 1 --leaders "${LEADERS:-1}" --threads "${THREADS:-1}" >/dev/null
python3 benchmarks/python/commits.py "$scratch/dev/cluster.toml" "${LENGTH:-30}"
