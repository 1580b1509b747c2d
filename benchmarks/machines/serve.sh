#!/usr/bin/env bash
# Starts, in the background, the nodes that a cluster file puts on this machine. Run it on each, and then run
# `liana bootstrap --cluster FILE` once if the cluster is new.
#
#   serve.sh LIANA FILE HOST FOLDER LOGS LEADER_MEMORY FOLLOWER_MEMORY
#
# HOST is this machine's name in the file. Each node keeps its data in FOLDER/NODE, and logs to LOGS/NODE.log.
set -euo pipefail
liana=$1 file=$2 host=$3 folder=$4 logs=$5 leader_memory=$6 follower_memory=$7

mkdir -p "$folder" "$logs"
for node in $(awk -F'"' -v host="$host:" '/^name/ { name = $2 } /^http/ && index($2, host) == 1 { print name }' "$file"); do
    [[ $node == *-leader-* ]] && memory=$leader_memory || memory=$follower_memory
    "$liana" serve --cluster "$file" --node "$node" --data "$folder/$node" --memory "$memory" \
        --insecure --bind 0.0.0.0 >>"$logs/$node.log" 2>&1 &
done
