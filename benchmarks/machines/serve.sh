#!/usr/bin/env bash
# Starts, in the background, those of this machine's nodes that are not running, each on a core of its own.
#
#   serve.sh FOLDER      each node keeps its data in FOLDER/NODE
#
# To rehearse on one machine, name the hosts 127.0.0.2 and so on, and set BIND to HOST.
. "$(dirname "$0")/common.sh"

while read -r node host port; do
    if [ "$host" != "$HOST" ] || pgrep -f -- "--data $1/$node " >/dev/null; then continue; fi
    [[ $node == *-leader-* ]] && memory=$leader_memory || memory=$follower_memory
    taskset --cpu-list $(((port - 7000) / 10)) "$LIANA" serve --cluster "$cluster" --node "$node" --data "$1/$node" \
        --memory "$memory" --insecure --bind "${BIND:-0.0.0.0}" </dev/null >>"$RESULTS/$node.log" 2>&1 &
done < <(nodes_with_ports | grep " $HOST ")
