#!/usr/bin/env bash
# In five regions: how long isolated blocks take against plain ones, and what contention does to them.
#
#   TRIALS   any of waits, busy-list, follows, transfers and hot-post    all
#   LENGTH   of the first two and the last, in seconds                   30
#   LIKES    of the hot post, in each second                             2000
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh

start_server dev --dir "$scratch/dev" --port "${PORT:-8000}" --followers 1 --threads 1 --shards 20 >/dev/null
python3 benchmarks/python/transactions.py "$scratch/dev/cluster.toml" ${TRIALS:-}
