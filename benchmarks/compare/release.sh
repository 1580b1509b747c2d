#!/usr/bin/env bash
# This build against an earlier one, on traffic that `make bench` does not time: the servers' CPU for a render at one rate,
# in three regions. The runs alternate, each gets a new cluster, and this build's load generator drives both.
#
#   EARLIER   the path of the earlier `liana`
#   CASES     workloads of `liana bench run`, or tls, two-copies, 255-shards and stock-client   all
#   RATE      renders/s                                                                         2,500 for each core
#   LENGTH    seconds of each run, and of its warm-up                                           5
#   RUNS      of each build in each case                                                        3
. "$(dirname "$0")/../lib/measure.sh"

declare -A programs=([earlier]=${EARLIER:?set it to the path of an earlier liana} [present]=$liana)
workloads="weak-skew mostly-empty moving-hot-set just-written big-limits deep-paging mid-deletes fat-payloads crawler"
peak=${RATE:-$((2500 * cores))} length=${LENGTH:-5}

# measure CASE BUILD
measure() {
    local workload=feed flags= client=(--route)
    case $1 in
    tls) flags=--secure ;;
    two-copies) flags="--copies 2" ;;
    255-shards) flags="--shards 255" ;;
    stock-client) client=(--stock-cluster commands) ;;
    *) workload=$1 ;;
    esac
    WORKLOAD=$workload . benchmarks/lib/graph.sh >/dev/null
    liana=${programs[$2]} DEV_FLAGS="--regions virginia,oregon,frankfurt $flags ${DEV_FLAGS:-}" start_cluster >/dev/null
    load=(--address "127.0.0.1:$port" "${graph[@]}" "${client[@]}")
    (
        [ "$1" != tls ] || . "$scratch/dev/client.env"
        "$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
        offer 100 "$length" --warm-up "$length"
    ) >/dev/null
    echo "$1, $2: $(benchmarks/python/summary.py cost "$scratch/run.json")"
    delete_cluster
}

for name in ${CASES:-feed $workloads tls two-copies 255-shards stock-client}; do
    for _ in $(seq "${RUNS:-3}"); do
        for build in earlier present; do measure "$name" $build; done
    done
done
