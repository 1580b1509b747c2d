# Sourced by the measurements. It starts the feed benchmark's cluster and loads it, as `make bench` does.
#
#   RATE                    the highest rate, if it is known already
#   PORT                    the first of a thousand ports    8000
#   DEV_FLAGS, PEAK_FLAGS   more flags for `liana dev` and `liana bench peak`
#   WORKLOAD, USERS and CACHE_SHARE are in graph.sh.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
. scripts/lib/server.sh
. benchmarks/lib/graph.sh
port=${PORT:-8000}
. benchmarks/lib/cluster.sh

# find_peak sets $peak to the highest rate that is 99.9% on time. If RATE gives that rate, it only warms the caches.
find_peak() {
    peak=${RATE:-}
    if [ -n "$peak" ]; then
        offer 70 20 >/dev/null
    else
        "$liana" bench peak "${load[@]}" --threads "$threads" --json "$scratch/peak.json" ${PEAK_FLAGS:---budget 110} | tail -n 14
        peak=$(benchmarks/python/summary.py rate "$scratch/peak.json")
    fi
}

# offer PERCENT SECONDS FLAGS... offers that much of the highest rate, and leaves the report in $scratch/run.json.
offer() {
    "$liana" bench run "${load[@]}" --threads "$threads" --rate $((peak * $1 / 100)) --seconds "$2" --json "$scratch/run.json" "${@:3}"
}

# flood SECONDS MULTIPLE offers that multiple of the highest rate, and then 70% of it on the same connections.
flood() {
    local seconds=${1:-15} multiple=${2:-2}
    # The usual number of load generator threads could not offer twice as much.
    threads=${flood_threads:-$((2 * threads))} offer $((100 * multiple)) $((seconds + 15)) --warm-up 0 --change-after "$seconds" --change-to $((peak * 70 / 100)) >"$scratch/run.txt"
    echo "$multiple times the highest rate for $seconds s: $(benchmarks/python/summary.py flood "$scratch/run.json" "$peak" "$seconds")"
}

# await_ready returns once every node's replicas, or its streams, are current.
await_ready() {
    local address
    for address in $(sed -n 's/^http = "\(.*\)"/\1/p' "$scratch/dev/cluster.toml"); do
        for _ in $(seq 1200); do curl --silent --fail --output /dev/null "http://$address/ready" && break; sleep 0.1; done
    done
}

# restart_cold kills every node, starts them all again, and offers 70% of the highest rate once they are ready.
restart_cold() {
    local region regions
    regions=$(sed -n 's/^region = "\(.*\)"/\1/p' "$scratch/dev/cluster.toml" | sort -u)
    for region in $regions; do fault kill "$region"; done
    for region in $regions; do fault start "$region"; done
    await_ready
    offer 70 20 --warm-up 0 >"$scratch/run.txt"
    echo "After a cold restart: $(benchmarks/python/summary.py recovery "$scratch/run.json")"
}

fault() {
    "$liana" fault --dir "$scratch/dev" "$@" >/dev/null
}
