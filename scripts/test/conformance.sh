#!/usr/bin/env bash
# Runs testing/conformance, a black-box suite of the client protocol, against `liana serve`, `liana dev` and `liana proxy`.
# PORT sets the first port that the servers use.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh
. scripts/lib/server.sh

port=${PORT:-14000}
use_venv clients scripts/test/requirements.txt

# conforms COMMAND PORT
conforms() {
    echo "Conformance of liana $1:"
    LIANA_ADDR=127.0.0.1:$2 "$venv/bin/pytest" -q -p no:cacheprovider testing/conformance
}

start_server serve --data "$scratch/serve" --port "$port"
conforms serve "$port"
stop_server
start_server dev --dir "$scratch/dev" --port "$port"
conforms dev "$port"
start_proxy --connect "127.0.0.1:$port" --port $((port + 999))
conforms proxy $((port + 999))
