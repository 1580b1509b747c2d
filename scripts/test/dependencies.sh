#!/usr/bin/env bash
# Checks the Rust dependencies' licences, sources and advisories against deny.toml. A check that cannot run here is a
# failure. With --may-skip it is skipped, with a message, so that `make test` passes without the internet.
set -euo pipefail
cd "$(dirname "$0")/../.."
may_skip=${1:-}

cannot_run() {
    if [[ $may_skip == --may-skip ]]; then
        echo "SKIPPED: $1"
        exit
    fi
    echo "error: did not check $1" >&2
    exit 1
}

if ! cargo deny --version >/dev/null 2>&1; then
    echo "Installing cargo-deny, which is missing."
    cargo install --quiet --locked cargo-deny || cannot_run "licences and advisories, since cargo-deny cannot be installed here."
fi

cargo deny --locked check licenses sources
error=$(cargo deny fetch db 2>&1) || cannot_run "advisories, since their database cannot be fetched here: $(tail -n 1 <<<"$error")"
cargo deny --locked check advisories
