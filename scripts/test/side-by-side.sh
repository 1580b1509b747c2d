#!/usr/bin/env bash
# Makes several targets at once, each on cores of its own, so that no test of real processes can starve another.
# Each gets four cores, and the last gets the rest. With too few cores, they take turns.
set -euo pipefail
cd "$(dirname "$0")/../.."

share=4
if ! command -v taskset >/dev/null || [ "$(nproc)" -lt $((share * $#)) ]; then
    exec make --no-print-directory --jobs 1 --keep-going "$@"
fi

cores=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
first=0
for target; do
    [ "$target" != "${*: -1}" ] || share=${#cores[@]}
    (IFS=, && echo "${cores[*]:first:share} $target")
    first=$((first + share))
done | xargs --max-procs 0 --max-args 2 bash -o pipefail -c \
    'taskset -c "$0" make --no-print-directory "$1" 2>&1 | sed -u "s/^/$1: /" && echo "$1 passed in $SECONDS s."'
