#!/usr/bin/env bash
# Tests what nodes serve over HTTP, from outside. Arguments go to pytest, and PORT moves the ports.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh

use_venv web server/http/tests/requirements.txt
scripts/install.sh browser

# Debian's package of Prometheus would start a server at once, so it is only unpacked. Without it, the tests of the
# alerts and of the dashboard are skipped, or fail if CI is set.
tools=$(realpath "$venv")/prometheus
export PATH=$PATH:$tools/usr/bin
if ! command -v prometheus >/dev/null && command -v apt-get >/dev/null; then
    download() { apt-get download -qq prometheus || { apt-get update -qq || true; apt-get download -qq prometheus; }; }
    (mkdir -p "$tools" && cd "$tools" && download && dpkg -x prometheus_*.deb .) || true
fi

LIANA=$(realpath "${CARGO_TARGET_DIR:-target}/release/liana") PORT=${PORT:-14000} \
    "$venv/bin/python" -B -m pytest -q -rs -p no:cacheprovider server/http/tests "$@"
