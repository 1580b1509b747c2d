#!/usr/bin/env bash
# The Python and TypeScript clients against raw commands through redis-py and ioredis, in one process each, in
# alternating runs. One region has two followers, and every read hits.
#
#   PORT   the first of a thousand ports    8000
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
. scripts/lib/venv.sh

port=${PORT:-8000}
use_venv clients scripts/test/requirements.txt
scripts/install.sh node
(cd clients/typescript && npm ci --no-audit --no-fund >/dev/null)
start_server dev --dir "$scratch/dev" --port "$port" --regions virginia --survive nothing --threads 1
"$venv/bin/python" -B clients/python/bench/renders.py "127.0.0.1:$port"
node clients/typescript/dist/bench/renders.js "127.0.0.1:$port"
