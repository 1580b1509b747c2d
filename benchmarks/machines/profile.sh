#!/usr/bin/env bash
# Profiles this machine's node, and leaves in RESULTS/NAME.stacks how many samples each thread and stack had.
#
#   profile.sh NAME START SECONDS        START is a Unix time
. "$(dirname "$0")/common.sh"

samples=$(mktemp)
trap 'rm "$samples"' EXIT
sleep_until "$2"
perf record --quiet -e cpu-clock -F 999 -g -o "$samples" -p "$(cat "$RESULTS/pids/node")" -- sleep "$3"
# The program has no frame pointers, so a stack is its own innermost function, or else the kernel's functions.
perf script -i "$samples" -F comm,ip,sym | awk -v RS= -F '\n' '{
    stack = $1
    sub(/[- 0-9]*$/, "", stack)
    for (frame = 2; frame <= NF; frame++) {
        name = $frame
        is_kernel = name ~ /^[ \t]*ffff/
        if (!is_kernel && frame > 2) break
        sub(/^[ \t]*[0-9a-f]+ /, "", name)
        stack = stack ";" (is_kernel ? "k:" : "") name
    }
    counts[stack]++
} END { for (stack in counts) print counts[stack], stack }' | sort -rn >"$RESULTS/$1.stacks"
