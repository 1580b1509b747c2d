#!/usr/bin/env bash
# Shows that the simulator can fail. It turns on each defect of testing/sim/planted-defects.txt (or those named), and expects
# the seeds or the stories of `make test` to catch it. JOBS defects run at once, one for each core by default.
#
# With --quick, as in `make test`, it tries only the defects that name a story, and that story must catch each.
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

. scripts/lib/checked-sim.sh
build_checked_sim
export RUST_BACKTRACE=0

quick= baseline=()
if [ "${1:-}" = --quick ]; then
    quick=yes baseline=(--exact $(sed -n 's/^  *//p' $list))
    set -- $(awk '/^ / { print name } { name = $1 }' $list)
fi
output=$("$stories" --quiet "${baseline[@]}") ||
    { echo "$output"$'\n'"error: the stories fail with no defect, so a failure would prove nothing" >&2 && exit 1; }

try_defect() {
    local seeds=(--seeds 0..2000) story caught
    if grep -q "^$1 *Promise 9" $list; then seeds=(--damage --seeds 0..500); fi
    if grep -q "^$1 *Shrunk limits" $list; then seeds=(--shrink --seeds 0..2000); fi
    export LIANA_PLANTED_DEFECT=$1
    story=$(grep -A1 "^$1 " $list | sed -n 's/^  *//p')
    failed_story() { "$stories" --test-threads 1 "$@" 2>&1 | grep -m1 '^test .*FAILED$'; }
    caught=$([ -n "$story" ] && failed_story --exact "$story") || [ -n "$quick" ] ||
        caught=$("$sim" "${seeds[@]}" --threads 1 --failures 1 2>&1 | grep -m1 '^seed ') ||
        caught=$(failed_story) || true
    printf '%-34s %.150s\n' "$1" "${caught:-NOT CAUGHT}"
    [ -n "$caught" ]
}
export -f try_defect
export list quick sim stories
printf '%s\n' ${*:-$(listed)} | xargs -P "${JOBS:-$(nproc)}" -I {} bash -c 'try_defect {}'
