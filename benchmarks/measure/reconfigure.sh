#!/usr/bin/env bash
# The share of renders on time while the cluster is reconfigured, at 70% of the highest rate. Each change is measured
# for as long as SPAN seconds, beside a run in which nothing changes.
. "$(dirname "$0")/../lib/measure.sh"

reconfigure() {
    "$liana" reconfigure "$@" --connect "127.0.0.1:$port" | tail -n 1
}

join() {
    fault add "$@" && reconfigure resume
}

restart() {
    local pid
    pid=$(cat "$scratch/dev/$1/pid")
    kill -TERM "$pid"
    while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
    fault start "$1"
}

replace_dead() {
    fault kill "$1-leader-1" && join "$1" leader --replace "$1-leader-1"
}

# during NAME COMMAND... runs the command under load.
during() {
    (sleep 4 && "${@:2}" >"$scratch/outcome") &
    offer 70 "${SPAN:-30}" | grep -E 'failed|wrong' | tr -s ' \n' ' '
    wait $!
    echo
    echo "$1: $(benchmarks/python/summary.py on-time "$scratch/run.json"). $(cat "$scratch/outcome")"
}

start_and_load
find_peak
during "nothing changes" true
during "a leader is added" join oregon leader
during "a leader is removed" reconfigure remove oregon-leader-1
during "a region is drained" reconfigure drain virginia
during "it is undrained" reconfigure undrain virginia
during "a leader is restarted" restart singapore-leader-1
during "a dead leader is replaced" replace_dead frankfurt
