#!/usr/bin/env bash
# What TLS and passwords cost the feed benchmark. Two clusters, one with them and one without, are offered the same fixed
# rate at the same time, so that they meet the same noise. The figure is renders a second for each busy server core.
#
#   RATE   renders/s over all regions, for each cluster   1,000 for each core
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/graph.sh

# bench plain|secure ARGUMENTS... runs `liana bench` against that cluster.
bench() (
    address=127.0.0.1:$port
    if [ "$1" = secure ]; then
        . "$scratch/secure/client.env"
        address=127.0.0.1:$((port + 100))
    fi
    "$liana" bench "${@:2}" --address "$address" "${graph[@]}"
)

measure() {
    bench "$1" run --rate "${RATE:-$((1000 * cores))}" --threads 1 --connections 2 --warm-up 4 --seconds 8 | awk '
        $1 == "all" { rate = $2; on_time = $3 }
        $1 == "servers:" { cores = $6 }
        END { printf "%.0f renders/s/core: %d renders/s on %s cores, %s on time", rate / cores, rate, cores, on_time }'
}

memory=(--follower-memory "${cache_kib}KiB" --leader-memory "${cache_kib}KiB")
start_server dev --dir "$scratch/plain" --port "$port" "${memory[@]}"
other_servers+=("$server")
start_server dev --dir "$scratch/secure" --port $((port + 100)) "${memory[@]}" --secure
for cluster in plain secure; do bench $cluster load; done

for _ in $(seq "$runs"); do
    measure plain >"$scratch/plain-line" &
    secure=$(measure secure)
    wait $!
    record plain "$(cat "$scratch/plain-line")"
    record secure "$secure"
done
ratio secure plain
