#!/usr/bin/env bash
# Writes PLAN/cluster.toml, without keys, for the machines in PLAN/machines.txt, which common.sh describes.
#
#   LIANA=... PLAN=... plan.sh [flags of `liana init`]
#
# Each core of a server gets one node. Two nodes in five are leaders, and they are dealt to the machines in turn.
set -euo pipefail

nodes=()
all_leaders=0
for region in $(awk '!seen[$2]++ { print $2 }' "$PLAN/machines.txt"); do
    # A node has the ten ports that begin at 7000 plus ten times the number of its core.
    mapfile -t addresses < <(awk -v region="$region" '$2 == region && $3 == "server" {
        for (core = 0; core < $4; core++) print core, $1 ":" 7000 + 10 * core }' "$PLAN/machines.txt" | sort -sn | cut -d' ' -f2)
    leaders=$((${#addresses[@]} * 2 / 5))
    all_leaders=$((all_leaders + leaders))
    for index in "${!addresses[@]}"; do
        ((index < leaders)) && role=--leader || role=--follower
        nodes+=("$role" "$region=${addresses[index]}")
    done
done
rm -f "$PLAN/cluster.toml"
"$LIANA" init --insecure --cluster "$PLAN/cluster.toml" --copies 2 --shards $((4 * all_leaders)) "${nodes[@]}" "$@" >/dev/null
