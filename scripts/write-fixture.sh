#!/usr/bin/env bash
# Saves a standalone server's folder and a cluster's folders that PROGRAM writes, in cli/tests/fixtures. Run it once, with the
# last build of a format, when the next format is added. A fixture must never be written again, because it stands for the
# folders that users have.
#
#   write-fixture.sh PROGRAM FORMAT     FORMAT is the program's newest
set -euo pipefail
LIANA_FIXTURE_PROGRAM=$(realpath "${1:?name a program}")
export LIANA_FIXTURE_PROGRAM LIANA_FIXTURE_FORMAT=${2:?name its format}
cd "$(dirname "$0")/.."
cargo test --release --workspace --locked --test processes -- --ignored fixtures::write_fixture
