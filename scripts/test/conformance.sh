#!/usr/bin/env bash
# Runs testing/conformance, a black-box suite of the client protocol, against `liana serve` and against `liana dev`.
# PORT sets the first port that the servers use.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh
. scripts/lib/server.sh

port=${PORT:-14000}
use_venv clients scripts/test/requirements.txt

conforms() {
    echo "Conformance of liana $1:"
    start_server "$@" --port "$port"
    LIANA_ADDR=127.0.0.1:$port "$venv/bin/pytest" -q -p no:cacheprovider testing/conformance
    stop_server
}

conforms serve --data "$scratch/serve"
conforms dev --dir "$scratch/dev"
