#!/usr/bin/env bash
# Writes PLAN/cluster.toml, without keys, for the machines in PLAN/machines.txt, which common.sh describes.
#
#   LIANA=... PLAN=... plan.sh [flags of `liana init`]
#
# Each node has the ten ports from PORT, which is 7000 by default.
set -euo pipefail

mapfile -t nodes < <(awk -v port="${PORT:-7000}" '$3 ~ /^(leader|follower)$/ { print "--" $3 "=" $2 "=" $1 ":" port }' "$PLAN/machines.txt")
rm -f "$PLAN/cluster.toml"
"$LIANA" init --insecure --cluster "$PLAN/cluster.toml" --copies 2 "${nodes[@]}" "$@" >/dev/null
