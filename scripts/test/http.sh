#!/usr/bin/env bash
# Tests what nodes serve over HTTP, from outside. Arguments go to pytest, and PORT moves the ports.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh

use_venv web server/http/tests/requirements.txt
scripts/install.sh browser

. scripts/lib/prometheus.sh

LIANA=$(realpath "${CARGO_TARGET_DIR:-target}/release/liana") PORT=${PORT:-14000} \
    "$venv/bin/python" -B -m pytest -q -rs -p no:cacheprovider server/http/tests "$@"
