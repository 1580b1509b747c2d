#!/usr/bin/env bash
# Loads this generator's part of the graph. Wait for it to end on every machine before offering renders.
#
#   CELEBRITY   if set, also load the post with a million likes that faults.sh reads
. "$(dirname "$0")/common.sh"

case $role in
generator) "$LIANA" bench load "${graph[@]}" --part "$(part_among ' generator ')" ;;
observer) [ -z "${CELEBRITY:-}" ] || "$LIANA" bench celebrity --address "$nearby_follower" --regions "$region" --load ;;
esac
