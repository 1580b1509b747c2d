#!/usr/bin/env bash
# Builds target/release/liana-previous: this source with its newest format compiled out. It stands for the previous release
# wherever an upgrade is tried. It builds target/release/liana too.
set -euo pipefail
cd "$(dirname "$0")/.."

release=${CARGO_TARGET_DIR:-target}/release
build() { cargo build --release --workspace --locked --bin liana "$@"; }

build --features liana-model/previous-format
rm -f "$release/liana-previous"
cp "$release/liana" "$release/liana-previous"
build
