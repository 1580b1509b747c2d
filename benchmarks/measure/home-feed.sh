#!/usr/bin/env bash
# How long the cookbook's home feed takes for 1,000 follows, from one blocking Python client. One region has a leader
# and two followers, with one thread each, and no other load.
#
#   READERS   each of whom follows 1,000 authors    30
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
. scripts/lib/venv.sh

port=${PORT:-8000}
use_venv clients scripts/test/requirements.txt
start_server dev --dir "$scratch/dev" --port "$port" --regions virginia --survive nothing --threads 1 >/dev/null
"$venv/bin/python" benchmarks/python/home_feed.py "127.0.0.1:$port" "${READERS:-30}"
