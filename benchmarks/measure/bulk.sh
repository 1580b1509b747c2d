#!/usr/bin/env bash
# Imports a CSV file of links into five regions with `liana import --bulk`, inverses included. Linux only.
#
#   LINKS          how many rows the file has                            30,000,000
#   IMPORT_FLAGS   set it to nothing, to measure the ordinary import     --bulk
#   CHECK          if set, `liana check` runs afterwards
#   PORT           the first of a thousand ports                         8000
#   DEV_FLAGS      more flags for `liana dev`
#
# It needs about 600 bytes of $TMPDIR for each link.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

start_server dev --dir "$scratch/dev" --port "$port" ${DEV_FLAGS:-}
benchmarks/python/bulk.py "$server" "$scratch" "${LINKS:-30000000}" \
    "$liana" import --connect "127.0.0.1:$port" ${IMPORT_FLAGS---bulk} >"$scratch/report"
[ -z "${CHECK:-}" ] || "$liana" check --connect "127.0.0.1:$port"
cat "$scratch/report"
