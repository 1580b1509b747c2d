#!/usr/bin/env bash
# Shows that the simulator can fail. It turns on each defect of testing/sim/planted-defects.txt (or those named), and expects
# the seeds or the stories of `make test` to catch it. JOBS defects run at once, one for each core by default.
#
# With --check, it only makes sure that the list and the code name the same defects.
set -euo pipefail
cd "$(dirname "$0")/../.."

list=testing/sim/planted-defects.txt
listed() { awk '/^[a-z]/ { print $1 }' $list | sort; }
planted() { grep -rhzoP --include='*.rs' 'fail_point!\(\s*"\K[^"]+' core clients/rust | tr '\0' '\n' | sort -u; }

if [ "${1:-}" = --check ]; then
    diff <(listed) <(planted) || { echo "error: $list (<) and the code's fail points (>) differ" >&2 && exit 1; }
    exit
fi

# A folder of its own keeps the fail points out of the ordinary build.
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-target}/planted-defects CARGO_PROFILE_RELEASE_LTO=off RUST_BACKTRACE=0
flags=(--release --locked -p liana-sim --features planted-defects)
cargo build --quiet "${flags[@]}"
stories=$(cargo test "${flags[@]}" --test stories --no-run 2>&1 | sed -n 's/.*Executable.*(\(.*\))$/\1/p')
[ -x "$stories" ] || { echo "error: the simulator's tests do not build" >&2 && exit 1; }

"$stories" >/dev/null || { echo "error: the stories fail with no defect, so a failure would prove nothing" >&2 && exit 1; }

try_defect() {
    local seeds=(--seeds 0..2000) story caught
    if grep -q "^$1 *Promise 9" $list; then seeds=(--damage --seeds 0..500); fi
    export LIANA_PLANTED_DEFECT=$1
    story=$(grep -A1 "^$1 " $list | sed -n 's/^  *//p')
    failed_story() { "$stories" --test-threads 1 "$@" 2>&1 | grep -m1 '^test .*FAILED$'; }
    caught=$([ -n "$story" ] && failed_story --exact "$story") ||
        caught=$("$CARGO_TARGET_DIR/release/liana-sim" "${seeds[@]}" --threads 1 --failures 1 2>&1 | grep -m1 '^seed ') ||
        caught=$(failed_story) || true
    printf '%-34s %.150s\n' "$1" "${caught:-NOT CAUGHT}"
    [ -n "$caught" ]
}
export -f try_defect
export list stories
printf '%s\n' ${*:-$(listed)} | xargs -P "${JOBS:-$(nproc)}" -I {} bash -c 'try_defect {}'
