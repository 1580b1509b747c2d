#!/usr/bin/env bash
# Writes a cluster file without keys, and assigns each region's nodes to its machines round-robin, leaders first.
#
#   plan.sh LIANA FILE LEADERS FOLLOWERS REGION=HOST[,HOST...]... [flags of `liana init`]
#
# LEADERS and FOLLOWERS are for each region. A host may be named twice. Each machine's nodes get ports from 7000 up.
set -euo pipefail
liana=$1 file=$2 leaders=$3 followers=$4
shift 4

nodes=()
declare -A nodes_on
while [[ ${1:-} == [a-z]*=* ]]; do
    IFS=, read -ra hosts <<<"${1#*=}"
    for ((node = 0; node < leaders + followers; node++)); do
        ((node < leaders)) && role=--leader || role=--follower
        host=${hosts[node % ${#hosts[@]}]}
        nodes+=("$role" "${1%%=*}=$host:$((7000 + 2 * ${nodes_on[$host]:-0}))")
        nodes_on[$host]=$((${nodes_on[$host]:-0} + 1))
    done
    shift
done
"$liana" init --insecure --cluster "$file" "${nodes[@]}" "$@" >/dev/null
