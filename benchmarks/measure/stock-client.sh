#!/usr/bin/env bash
# What the main job costs the servers when a stock Redis Cluster client drives it, against our own client at the same
# rate. They take turns on one cluster. The stock client sends each command alone, and then each round as a pipeline.
#
#   RATES    renders/s over all regions   1,000 for each core
#   RUNS     of each client at each rate  3
#   LENGTH   seconds for each run         10
. "$(dirname "$0")/../lib/measure.sh"

own=("${load[@]}" --threads "$threads")
# A short turn, since the renders that one turn starts arrive together, and real users' would not. Its many small
# packets cost the generator too, so it has more threads.
stock=(--address "127.0.0.1:$port" "${graph[@]}" --threads $((2 * threads)) --turn-us 50 --stock-cluster)
commands=("${stock[@]}" commands)
pipelines=("${stock[@]}" pipelines)

# run CLIENT RATE prints one run's figures.
run() {
    local -n flags=$1
    "$liana" bench run "${flags[@]}" --rate "$2" --seconds "${LENGTH:-10}" --json "$scratch/run.json" >/dev/null
    echo "$1, $2 renders/s: $(benchmarks/python/summary.py cost "$scratch/run.json")"
}

start_and_load
"$liana" bench run "${own[@]}" --rate $((3000 * cores)) --seconds 20 >/dev/null
for rate in ${RATES:-$((1000 * cores))}; do
    for _ in $(seq "${RUNS:-3}"); do
        run own "$rate"
        run commands "$rate"
        run pipelines "$rate"
    done
done
