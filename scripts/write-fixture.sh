#!/usr/bin/env bash
# Saves a data folder that PROGRAM writes, as cli/tests/fixtures/format-N.tar.gz. Run it once for each new format. The fixture of
# a released format must never be written again, because it stands for the folders that users have.
#
#   write-fixture.sh [PROGRAM]     target/release/liana by default
set -euo pipefail
LIANA_FIXTURE_PROGRAM=$(realpath "${1:-${CARGO_TARGET_DIR:-target}/release/liana}")
export LIANA_FIXTURE_PROGRAM
cd "$(dirname "$0")/.."
cargo test --release --workspace --locked --test processes -- --ignored --exact fixtures::write_fixture
