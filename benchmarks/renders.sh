#!/usr/bin/env bash
# The feed benchmark: five regions on this machine, each cache holding a part of the data. Finds the highest rate at
# which 99.9% of each region's renders finish within 100 ms. The last line is `N renders/s/core`.
#
#   PORT                    the first of a thousand ports    15000
#   JSON                    a file for the report
#   DEV_FLAGS, PEAK_FLAGS   more flags for `liana dev` and `liana bench peak`
#   WORKLOAD, USERS, CACHE_SHARE and LOADED are in lib/graph.sh, and STOCK_CLIENTS and SERVER are in lib/cluster.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${PORT:-15000}
. scripts/lib/server.sh
. benchmarks/lib/graph.sh
. benchmarks/lib/cluster.sh

start_and_load
"$liana" bench peak "${load[@]}" --threads "$threads" ${JSON:+--json "$JSON"} ${PEAK_FLAGS:-}
