#!/usr/bin/env bash
# Tests what nodes serve over HTTP, from outside. Arguments go to pytest, and PORT moves the ports.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/venv.sh

use_venv web crates/web/tests/requirements.txt
LIANA=$(realpath "${CARGO_TARGET_DIR:-target}/release/liana") PORT=${PORT:-14000} \
    "$venv/bin/python" -B -m pytest -q -p no:cacheprovider crates/web/tests "$@"
