#!/usr/bin/env bash
# Installs what the reproductions in testing/defects need, and runs them. The arguments are those of testing/defects/run.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh

scripts/install.sh defects
scripts/install.sh s3
use_venv clients scripts/test/requirements.txt
. scripts/lib/prometheus.sh
[ -d clients/typescript/node_modules ] || (cd clients/typescript && npm ci --no-audit --no-fund)
# The scripts have no network.
(cd clients/go && go mod download)
cargo build --quiet --release --workspace --locked --example drive
LIANA_SOURCE=$PWD exec "$venv/bin/python" testing/defects/run "${CARGO_TARGET_DIR:-target}/release/liana" "$@"
