#!/usr/bin/env bash
# Checks the Rust dependencies' licences, sources and advisories against deny.toml. A check that cannot run
# here is skipped, with a message.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! cargo deny --version >/dev/null 2>&1; then
    echo "Installing cargo-deny, which is missing."
    if ! cargo install --quiet --locked cargo-deny; then
        echo "SKIPPED: licences and advisories, since cargo-deny cannot be installed here."
        exit
    fi
fi

cargo deny --locked check licenses sources
if error=$(cargo deny fetch db 2>&1); then
    cargo deny --locked check advisories
else
    echo "SKIPPED: advisories, since their database cannot be fetched here: $(tail -n 1 <<<"$error")"
fi
