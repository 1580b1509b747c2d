#!/usr/bin/env bash
# What a fallback costs long-lived connections. Virginia's leader is paused, so its followers stream from Oregon, where
# popular items keep changing. Virginia is then cut off, and its followers fall back on their own leader.
#
#   RATE   renders a second in Virginia   8000
. "$(dirname "$0")/../lib/measure.sh"

DEV_FLAGS="--regions virginia,oregon,frankfurt ${DEV_FLAGS:-}" start_and_load
"$liana" bench run "${load[@]}" --regions virginia --rate "${RATE:-8000}" --seconds 10 >/dev/null
"$liana" bench run "${load[@]}" --regions oregon --rate 1000 --reads-per-write 50 --seconds 24 >/dev/null &
writer=$!
(sleep 5 && fault pause virginia-leader-1 && sleep 5 && fault isolate virginia && fault resume virginia-leader-1) &
faults=$!
"$liana" bench run "${load[@]}" --regions virginia --rate "${RATE:-8000}" --seconds 22 --stale-limit 25
wait "$writer" "$faults"
