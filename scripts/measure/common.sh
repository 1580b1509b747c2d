# Sourced by the measurements. It starts the main job's cluster and loads it, as `make bench` does.
#
#   RATE                    the highest rate, if it is known already
#   PORT                    the first of a thousand ports    8000
#   DEV_FLAGS, PEAK_FLAGS   more flags for `liana dev` and `liana bench peak`
#   WORKLOAD, USERS and CACHE_SHARE are in ../graph.sh.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
. scripts/server.sh
. scripts/graph.sh
port=${PORT:-8000}
. scripts/job.sh

# find_peak sets $peak.
find_peak() {
    peak=${RATE:-}
    if [ -n "$peak" ]; then
        offer 70 20 >/dev/null
    else
        "$liana" bench peak "${load[@]}" --threads "$threads" --json "$scratch/peak.json" ${PEAK_FLAGS:---budget 110} | tail -n 14
        peak=$(scripts/measure/summary.py rate "$scratch/peak.json")
    fi
}

# offer PERCENT SECONDS FLAGS... offers that much of the highest rate, and leaves the report in $scratch/run.json.
offer() {
    "$liana" bench run "${load[@]}" --threads "$threads" --rate $((peak * $1 / 100)) --seconds "$2" --json "$scratch/run.json" "${@:3}"
}

# flood offers twice the highest rate, and then the usual share of it.
flood() {
    offer 200 15 --warm-up 0 >/dev/null
    echo "twice the highest rate: $(scripts/measure/summary.py useful "$scratch/run.json" "$peak")"
    offer 70 15 --warm-up 0 >/dev/null
    echo "straight after that: $(scripts/measure/summary.py recovery "$scratch/run.json")"
}

fault() {
    "$liana" fault --dir "$scratch/dev" "$@" >/dev/null
}
