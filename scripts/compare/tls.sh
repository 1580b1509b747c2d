#!/usr/bin/env bash
# What TLS and passwords cost the main job. One cluster is started with them and without, in turn, and offered the
# same fixed rate; the figure is renders a second for each busy server core.
#
#   RATE   renders/s over all regions   1,500 for each core
. "$(dirname "$0")/common.sh"
. scripts/graph.sh
. scripts/job.sh

measure() {
    "$liana" bench run "${load[@]}" --rate "${RATE:-$((1500 * cores))}" --warm-up 6 --seconds 8 >"$scratch/report"
    record "$1" "$(awk '$1 == "all" { rate = $2; on_time = $3 } $1 == "servers:" { cores = $6 }
        END { printf "%.0f renders/s/core: %d renders/s on %s cores, %s on time", rate / cores, rate, cores, on_time }' "$scratch/report")"
    stop_server
}

start_and_load
stop_server
for _ in $(seq "$runs"); do
    start_cluster >/dev/null
    measure plain
    DEV_FLAGS="${DEV_FLAGS:-} --secure" start_cluster >/dev/null
    . "$scratch/dev/client.env"
    measure secure
    unset LIANA_CA LIANA_PASSWORD
done
ratio secure plain
