#!/usr/bin/env bash
# What the feed benchmark costs the servers when a stock Redis Cluster client drives it, against our own client at the same
# rate. Their runs alternate on one cluster. The stock client sends each command alone, and then each round as a pipeline.
# The servers have one half of the cores, and the load generators have the other.
#
#   RATES    renders/s over all regions, or `peak` to search for each client's highest rate   500 for each core, and peak
#   RUNS     of each client at each rate                                                      3
#   LENGTH   seconds for each run                                                             10
#   FLAGS    more flags for each run
. "$(dirname "$0")/../lib/measure.sh"

own=("${load[@]}" --threads "$threads")
# The load generator's iterations are short, because the renders that one iteration starts arrive together, and real
# users' renders would not.
stock=(--address "127.0.0.1:$port" "${graph[@]}" --threads "$threads" --batch-interval-us 50 --stock-cluster)
commands=("${stock[@]}" commands)
pipelines=("${stock[@]}" pipelines)

# run CLIENT RATE prints one run's figures.
run() {
    local -n flags=$1
    local how=(run --rate "$2" --seconds "${LENGTH:-10}")
    [ "$2" != peak ] || how=(peak ${PEAK_FLAGS:---warm-up 4 --seconds 4 --budget 46})
    "$liana" bench "${how[@]}" "${flags[@]}" ${FLAGS:-} --json "$scratch/run.json" >/dev/null
    echo "$1, $(benchmarks/python/summary.py rate "$scratch/run.json") renders/s: $(benchmarks/python/summary.py cost "$scratch/run.json")"
}

server_cores=$((cores / 2))
start_and_load
"$liana" bench run "${own[@]}" --rate $((3000 * cores)) --seconds 20 >/dev/null
for rate in ${RATES:-$((500 * cores)) peak}; do
    for _ in $(seq "${RUNS:-3}"); do
        run own "$rate"
        run commands "$rate"
        run pipelines "$rate"
    done
done
