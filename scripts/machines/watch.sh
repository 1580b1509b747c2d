#!/usr/bin/env bash
# What a whole Linux machine uses, the kernel's networking included, which the servers' own metrics leave out.
#
#   watch.sh SECONDS
#
# Each second it prints: Unix time, cores, busy and stolen CPU so far in 1/100 s, and KiB of memory in use.
set -euo pipefail
cores=$(nproc)
while ((SECONDS < $1)); do
    read -r _ user nice system _ _ irq softirq stolen _ </proc/stat
    { read -r _ total _ && read -r _ && read -r _ available _; } </proc/meminfo
    echo "$EPOCHREALTIME $cores $((user + nice + system + irq + softirq)) $stolen $((total - available))"
    sleep 1
done
