#!/usr/bin/env bash
# The main job: five regions on this machine, each cache holding a part of the data. Finds the highest rate at
# which 99.9% of each region's renders finish within 100 ms. The last line is `N renders/s/core`.
#
#   WORKLOAD     a name from `liana bench run --help`                    feed
#   CACHE_SHARE  each cache holds 1/CACHE_SHARE of the logical bytes     4
#   USERS        the size of the graph                                   1,500 for each core, up to 48,000
#   PORT         the first of a thousand ports                           15000
#   JSON         a file for the report
#   DEV_FLAGS, PEAK_FLAGS   more flags for `liana dev` and `liana bench peak`
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/server.sh

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
workload=${WORKLOAD:-feed}
users=$((1500 * (cores < 32 ? cores : 32)))
[ "$workload" != fat-payloads ] || users=$((users / 8))
graph=(--workload "$workload" --users "${USERS:-$users}")
port=${PORT:-15000}

bytes=$("$liana" bench size "${graph[@]}")
cache=$((bytes / ${CACHE_SHARE:-4} / 1024))KiB
echo "The graph (${graph[*]}) has $((bytes / 1024))KiB, and each follower and each leader caches $cache."

start_server dev --dir "$scratch/dev" --port "$port" --follower-memory "$cache" --leader-memory "$cache" ${DEV_FLAGS:-}
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
"$liana" bench peak --address "127.0.0.1:$port" "${graph[@]}" ${JSON:+--json "$JSON"} ${PEAK_FLAGS:-}
