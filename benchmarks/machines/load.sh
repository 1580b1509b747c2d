#!/usr/bin/env bash
# Loads this application host's part of the graph. Wait for it to end on every machine before offering renders.
#
#   load.sh START        a Unix time
. "$(dirname "$0")/common.sh"

[ "$role" = application ] || exit 0
echo "$1" >"$RESULTS/load.began"
sleep_until "$1"
recorded clients "$bench" bench load "${graph[@]}" "${batching[@]}" --part "$(part_among ' application ')" >"$RESULTS/load.txt" 2>&1
wait $!
