#!/usr/bin/env bash
# In five regions: how long a block takes, beside one link with an inverse. Each region has one client, and no other load.
#
#   ROUNDS   of each kind of write, in each region    30
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh

start_server dev --dir "$scratch/dev" --port "${PORT:-8000}" --followers 1 >/dev/null
python3 benchmarks/python/blocks.py "$scratch/dev/cluster.toml" "${ROUNDS:-30}"
