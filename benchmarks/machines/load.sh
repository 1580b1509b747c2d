#!/usr/bin/env bash
# Loads this generator's part of the graph. Wait for it to end on every machine before offering renders.
. "$(dirname "$0")/common.sh"

[ "$role" = generator ] || exit 0
"$LIANA" bench load "${graph[@]}" --part "$(part_among ' generator ')"
