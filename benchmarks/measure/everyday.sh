#!/usr/bin/env bash
# In five regions: races of likes and of blockings, one hot counter, fan-outs to capped inboxes, and a million expiries.
#
#   TRIALS    which of them to run                                 idle like blocking counter fanout hot_inbox stories
#   RATE      increments a second that are offered to the counter  50,000
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
. scripts/lib/venv.sh

port=${PORT:-8000}
use_venv clients scripts/test/requirements.txt
start_server dev --dir "$scratch/dev" --port "$port" --followers 1 >/dev/null
"$liana" bench load --address "127.0.0.1:$port" --users 1000 >/dev/null 2>&1
"$venv/bin/python" benchmarks/python/everyday.py "$liana" "127.0.0.1:$port" ${TRIALS:-idle like blocking counter fanout hot_inbox stories}
