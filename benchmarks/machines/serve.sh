#!/usr/bin/env bash
# Starts, in the background, this machine's node and its record.py, unless they are running.
#
#   serve.sh FOLDER      the node keeps its data in FOLDER/NODE
#
#   WORKERS       a leader's workers; by default one for each spare core
#   LEADER_MIB    a leader's memory. The leader is then told that it has little more, so it reads its store with direct I/O
#   STORE_SCALE   makes each leader a scale model of one with this many times the memory and the data
#
# To rehearse on one machine, name the hosts 127.0.0.2 and so on, and set BIND to HOST.
. "$(dirname "$0")/common.sh"

echo "$HOST $region $role $cores" >"$RESULTS/machine"
is_running recorder || recorded recorder "$here/record.py" "$RESULTS" ${node:+"$HOST:$http_port"} >>"$RESULTS/seconds.jsonl" 2>>"$RESULTS/recorder.log"
if [ -z "$node" ] || is_running node; then exit; fi

# A region's followers together cache a quarter of the graph, and its leaders another quarter. A user has 9.4 KiB.
memory_kib=$((USERS * 94 / 10 / 4 / $(grep -c " $region $role " "$machines")))
threads=$spare_cores confinement=() scale=()
if [ "$role" = leader ]; then
    threads=${WORKERS:-$threads} scale=(${STORE_SCALE:+--store-scale $STORE_SCALE})
    if [ -n "${LEADER_MIB:-}" ]; then
        memory_kib=$((LEADER_MIB << 10)) confinement=(unshare --mount "$here/confine.sh" $((LEADER_MIB * 5 / 4 + 384)))
    fi
fi
recorded node "${confinement[@]}" "$LIANA" serve --cluster "$cluster" --node "$node" --data "$1/$node" --record "$1" \
    --memory ${memory_kib}KiB --threads "$threads" "${scale[@]}" --insecure --bind "${BIND:-0.0.0.0}" >>"$RESULTS/node.log" 2>&1
