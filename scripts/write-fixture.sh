#!/usr/bin/env bash
# Saves a standalone server's folder, a cluster's folders, a single and a continuous backup that PROGRAM writes, in cli/tests/fixtures.
# Run it once, when a format is frozen. A fixture must never be written again, because it stands for the data that users have.
#
#   write-fixture.sh PROGRAM FORMAT     FORMAT is the program's newest
set -euo pipefail
LIANA_FIXTURE_PROGRAM=$(realpath "${1:?name a program}")
export LIANA_FIXTURE_PROGRAM LIANA_FIXTURE_FORMAT=${2:?name its format}
cd "$(dirname "$0")/.."
cargo test --release --workspace --locked --test processes -- --ignored fixtures::write_fixture
