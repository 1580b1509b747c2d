#!/usr/bin/env bash
# Runs one trial after another. Run it on every machine, with the same arguments.
#
#   offer.sh NAME START WARM_UP SECONDS "RATE..." [flags of the load generator]
#
# START is a Unix time, and a RATE is in renders a second for each application host. The reports are
# RESULTS/NAME-STEP-RATE.json. A trial takes WARM_UP + SECONDS + 5 seconds.
#
#   SHAPE         `proxy` for 512 independent clients behind each proxy, or `batch` for clients that batch many renders; `proxy` by default
#   THREADS       each host's threads of clients, and its proxies; by default one for every two spare cores
#   PROXY_FLAGS   more flags for `liana proxy`
#   PROXY_PORT    the first proxy's port, 6400 by default
#   STARVED       the nodes that lose most of their time while each trial is measured
. "$(dirname "$0")/common.sh"
name=$1 start=$2 warm_up=$3 seconds=$4 rates=$5
shift 5

# Clients connect before a trial, and its late answers must have arrived before the next.
connecting=3 pause=2
# Each proxy takes a core, and its clients another.
pairs=${THREADS:-$((spare_cores > 1 ? spare_cores / 2 : 1))}
shape=${SHAPE:-proxy} proxies=() proxy_pids=() running=()
if [ "$role-$shape" = application-proxy ]; then
    for ((number = 0; number < pairs; number++)); do
        port=$((${PROXY_PORT:-6400} + number))
        proxies+=("127.0.0.1:$port")
        recorded "proxy-$number" "$LIANA" proxy --connect "$nearby_follower" --port $port ${PROXY_FLAGS:-} >>"$RESULTS/proxy.log" 2>&1
        proxy_pids+=($!)
    done
    trap 'kill "${proxy_pids[@]}"' EXIT
fi

step=0
for rate in $rates; do
    trial=$RESULTS/$name-$((++step))-$rate
    measured_from=$((start + connecting + warm_up))
    if [ "$role" = application ]; then
        case $shape in
        proxy) flags=(fleet --one-of-many --proxy "$(IFS=, && echo "${proxies[*]}")" --clients $((512 * pairs)) --start-at "$start") ;;
        batch) flags=(run "${batching[@]}" --no-metrics --start-at $((start + connecting))) ;;
        esac
        echo "$measured_from" >"$trial.began"
        recorded clients "$bench" bench "${flags[@]}" "${graph[@]}" --rate "$rate" --threads $pairs --warm-up "$warm_up" \
            --seconds "$seconds" --json "$trial.json" "$@" >"$trial.txt" 2>&1
        running+=($!)
        "$here/ping.py" $measured_from "$seconds" $(awk -v region="$region" '$2 == region && $3 == "idle" { print $1 }' "$machines") >"$trial.pings" &
        running+=($!)
    elif [[ -n $node && " ${STARVED:-} " == *" $node "* ]]; then
        "$here/starve.py" $measured_from "$seconds" "$(cat "$RESULTS/pids/node")" &
        running+=($!)
        touch "$trial.starved"
    fi
    start=$((measured_from + seconds + pause))
    sleep_until $((start - 1))
done
for pid in "${running[@]}"; do wait "$pid" || failed=1; done
exit "${failed:-0}"
