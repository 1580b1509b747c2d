#!/usr/bin/env bash
# Builds target/release/liana-previous, from the last commit whose newest format was the previous one. It stands for the
# previous release wherever an upgrade is tried. A shallow clone must fetch that commit first.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=1d5d46e6
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
source=$target/previous-$commit

# The files keep the commit's date, so a second run compiles nothing.
mkdir -p "$source" "$target/release"
git archive "$commit" | tar -xC "$source"
(cd "$source" && CARGO_TARGET_DIR=$source/target cargo build --release --workspace --locked --bin liana)
install "$source/target/release/liana" "$target/release/liana-previous"
