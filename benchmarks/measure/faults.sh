#!/usr/bin/env bash
# The share of renders on time while something fails, at 70% of the highest rate; and what twice that rate does.
# DEV_FLAGS="--leaders 2 --copies 2" gives each region a second copy.
#
#   TRIALS   follower leader region overload
. "$(dirname "$0")/../lib/measure.sh"

start_and_load
find_peak

# with_fault NAME FAULT UNDO runs for 40 s, with the fault from the 8th second to the 20th.
with_fault() {
    (sleep 10 && fault $2 && sleep 12 && fault $3) &
    offer 70 40 --stale-limit 18 >/dev/null
    wait $!
    echo "$1: $(benchmarks/python/summary.py on-time "$scratch/run.json")"
}

for _ in $(seq "${RUNS:-3}"); do
    for trial in ${TRIALS:-follower leader region overload}; do
        case $trial in
        follower) with_fault "a follower dies, and comes back cold" "kill oregon-follower-2" "start oregon-follower-2" ;;
        leader) with_fault "a leader dies, and comes back" "kill frankfurt-leader-1" "start frankfurt-leader-1" ;;
        region) with_fault "a region is cut off, and healed" "isolate virginia" heal ;;
        overload) flood ;;
        *) echo "error: there is no trial called $trial" >&2 && exit 2 ;;
        esac
    done
done
