#!/usr/bin/env bash
# What blocking stock clients cost through `liana proxy`, against our own client and against a stock Redis Cluster client.
# Their runs alternate on one region, which has an eighth of the cores, so that the other cores can saturate it.
# It first measures what an idle proxy adds to a hit.
#
#   RATES           renders/s, or `peak` to search for each client's highest rate   1,000 for each core, and peak
#   CLIENTS         any of own, proxied and cluster                                 all
#   RUNS            of each client at each rate                                     3
#   LENGTH          seconds for each run                                            10
#   PROXY_THREADS                                                                   a quarter of the cores
DEV_FLAGS=${DEV_FLAGS:---regions virginia --survive nothing}
. "$(dirname "$0")/../lib/measure.sh"

proxy_port=$((port + 998)) proxy_http=127.0.0.1:$((port + 999))
own=("${load[@]}" --threads $(((cores + 7) / 8)))
stock=(--address "127.0.0.1:$port" "${graph[@]}" --threads $(((cores + 2) / 3)) --batch-interval-us 50)
proxied=("${stock[@]}" --proxy "127.0.0.1:$proxy_port")
cluster=("${stock[@]}" --stock-cluster commands)

# Prints the proxy's clock ticks in its own code and in the kernel, and how many batches it has sent.
proxy_counters() {
    echo "$(awk '{print $14, $15}' "/proc/$proxy/stat")" \
        "$(curl --silent --noproxy '*' "http://$proxy_http/metrics" | awk '/^liana_proxy_batches_total/ {print $2}')"
}

# run CLIENT RATE prints one run's figures.
run() {
    local -n flags=$1
    local rate=$2 length=${LENGTH:-10} warm_up=2 before
    if [ "$rate" = peak ]; then
        "$liana" bench peak ${PEAK_FLAGS:---warm-up 4 --seconds 4 --budget 46} "${flags[@]}" --json "$scratch/run.json" >/dev/null
        rate=$(benchmarks/python/summary.py rate "$scratch/run.json")
    fi
    before=$(proxy_counters)
    "$liana" bench run --rate "$rate" --warm-up $warm_up --seconds "$length" "${flags[@]}" --json "$scratch/run.json" >/dev/null
    echo "$1, $rate renders/s: $(benchmarks/python/summary.py cost "$scratch/run.json")"
    [ "$1" != proxied ] || echo "$before $(proxy_counters)" | awk -v renders=$((rate * (warm_up + length))) -v hz="$(getconf CLK_TCK)" '{
        us = 1e6 / hz / renders
        printf "    the proxy: %.1f µs a render, of which %.1f in the kernel; %.2f batches a render\n", ($4 + $5 - $1 - $2) * us, ($5 - $2) * us, ($6 - $3) / renders }'
}

server_cores=$(((cores + 7) / 8))
start_and_load
start_proxy --connect "127.0.0.1:$port" --port "$proxy_port" --http "$proxy_http" --threads "${PROXY_THREADS:-$(((cores + 3) / 4))}"
benchmarks/python/round_trips.py "$port" "$proxy_port"
"$liana" bench run "${own[@]}" --rate $((3000 * cores)) --seconds 5 >/dev/null
for rate in ${RATES:-$((1000 * cores)) peak}; do
    for _ in $(seq "${RUNS:-3}"); do
        for client in ${CLIENTS:-own proxied cluster}; do run "$client" "$rate"; done
    done
done
