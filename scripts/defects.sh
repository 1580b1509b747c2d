#!/usr/bin/env bash
# Shows that the simulator can fail. Plants each defect of crates/sim/defects (or those named) in a scratch
# copy of the tree, and expects the seeds or the stories that `make test` runs to catch it. The defects exist
# only as patches, so no build of the real tree can have one.
#
# A patch whose description starts with "Promise 9" is given the seeds of `liana sim --damage`.
#
# With --check, it only makes sure that the patches still apply.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD

plant() { (cd "$1" && GIT_CEILING_DIRECTORIES="$(dirname "$1")" git apply --unidiff-zero "${@:2}"); }

if [ "${1:-}" = --check ]; then
    for patch in "$root"/crates/sim/defects/*.patch; do
        plant "$root" --check "$patch" || { echo "error: $patch no longer applies; make it again with git diff -U0" >&2; exit 1; }
    done
    exit
fi

scratch=$root/target/defects
rm -rf "$scratch/tree"
mkdir -p "$scratch/tree"
cp -R Cargo.toml Cargo.lock crates "$scratch/tree"
export CARGO_TARGET_DIR=$scratch/target CARGO_PROFILE_RELEASE_LTO=off RUST_BACKTRACE=0

failed_seed() {
    "$CARGO_TARGET_DIR/release/examples/sim" "$@" --failures 1 >"$scratch/log" 2>&1 || true
    grep '^seed ' "$scratch/log" | sort -k2n | sed -n 1p
}

failed_story() {
    (cd "$scratch/tree" && cargo test --release -p liana-sim --test stories >"$scratch/log" 2>&1) || true
    grep -m1 '^test .* FAILED$' "$scratch/log"
}

missed=0
for name in ${*:-$(basename -s .patch crates/sim/defects/*.patch)}; do
    patch=$root/crates/sim/defects/$name.patch
    plant "$scratch/tree" "$patch"
    (cd "$scratch/tree" && cargo build --quiet --release -p liana-sim --example sim 2>"$scratch/log") ||
        { cat "$scratch/log" >&2; exit 1; }
    seeds=(--seeds 0..2000)
    if grep -q '^Promise 9' "$patch"; then seeds=(--damage --seeds 0..500); fi
    caught=$(failed_seed "${seeds[@]}" || failed_story) || { caught="NOT CAUGHT" && missed=1; }
    printf '%-26s %.150s\n' "$name" "$caught"
    # A patch has no context, so reversing it could put a deleted line back in the wrong place.
    plant "$scratch/tree" --numstat "$patch" | cut -f3 | while read -r file; do cp "$file" "$scratch/tree/$file"; done
done
exit $missed
