#!/usr/bin/env bash
# Runs a black-box pytest suite of the client protocol against `liana serve` and against `liana dev`. The suite is
# maintained separately, and is not in this repository. It is looked for in ../shared/conformance, and the script
# does nothing if that folder is missing. PORT sets the first port that the servers use.
set -euo pipefail
cd "$(dirname "$0")/../.."

suite=../shared/conformance
port=${PORT:-14000}
if [ ! -d "$suite" ]; then
    echo "Skipping the conformance suite, since there is no $suite."
    exit 0
fi

. scripts/lib/venv.sh
. scripts/lib/server.sh
use_venv conformance "$suite/requirements.txt"

conforms() {
    echo "Conformance of liana $1:"
    start_server "$@" --port "$port"
    LIANA_ADDR=127.0.0.1:$port "$venv/bin/python" -B -m pytest -q "$suite"
    stop_server
}

conforms serve --data "$scratch/serve"
conforms dev --dir "$scratch/dev"
