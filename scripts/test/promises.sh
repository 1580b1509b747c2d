#!/usr/bin/env bash
# Runs testing/promises in each profile that is named, or in all of them, one after another and each with a new seed.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh

use_venv promises testing/promises/requirements.txt
scripts/install.sh node
scripts/install.sh postgres
(cd clients/typescript && npm ci --no-audit --no-fund)
cargo build --quiet --release --workspace --locked --example recorded

failed=()
for profile in ${*:-$(cd testing/promises && python3 -B -c 'import run; print(*run.PROFILES)')}; do
    [ "$profile" != upgrade ] || scripts/build-previous.sh
    "$venv/bin/python" -B testing/promises/run.py "${CARGO_TARGET_DIR:-target}/release/liana" "$profile" || failed+=("$profile")
done
[ ${#failed[@]} = 0 ] || { echo "error: a promise was broken in: ${failed[*]}" >&2 && exit 1; }
