#!/usr/bin/env bash
# How long a hydrated timeline of about 2,600 items takes from one blocking Python client, and what it costs the followers.
# One region has a leader and two followers, with one thread each, and no other load.
#
#   WAYS   how the page is read    reads plan
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
. scripts/lib/venv.sh

port=${PORT:-8000}
use_venv clients scripts/test/requirements.txt
start_server dev --dir "$scratch/dev" --port "$port" --regions virginia --survive nothing --threads 1 >/dev/null
"$venv/bin/python" benchmarks/python/timeline.py "127.0.0.1:$port" ${WAYS:-reads plan}
