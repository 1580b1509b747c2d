#!/usr/bin/env bash
# The main job: five regions on this machine, each cache holding a part of the data. Finds the highest rate at
# which 99.9% of each region's renders finish within 100 ms. The last line is `N renders/s/core`.
#
#   PORT                    the first of a thousand ports    15000
#   JSON                    a file for the report
#   DEV_FLAGS, PEAK_FLAGS   more flags for `liana dev` and `liana bench peak`
#   WORKLOAD, USERS and CACHE_SHARE are in graph.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/server.sh
. scripts/graph.sh

port=${PORT:-15000}
# One generator thread offers about 100,000 renders/s. Either way, a follower gets two connections for reads.
generators=(--threads 1 --connections 2)
[ "$cores" -lt 16 ] || generators=(--threads 2 --connections 1)

start_server dev --dir "$scratch/dev" --port "$port" \
    --follower-memory "${cache_kib}KiB" --leader-memory "${cache_kib}KiB" ${DEV_FLAGS:-}
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
"$liana" bench peak --address "127.0.0.1:$port" "${graph[@]}" "${generators[@]}" ${JSON:+--json "$JSON"} ${PEAK_FLAGS:-}
