#!/usr/bin/env bash
# The feed benchmark as a real fleet offers it: independent clients, a fixed rate, and all five regions' writes. It prints
# the CPU for a render of one region's followers, leader, proxies and clients. docs/benchmarks.md has the method.
#
#   SHAPES      how the clients reach the followers: any of proxy, own and cluster      all
#   FOLLOWERS   one count or several, each at most 28                                   8, or a third of the cores
#   EARLIER     the path of another `liana`, whose runs alternate with this build's
#   BUILDS      `earlier` to run only that one
#   RUNS        of each build, shape and count, each on a new cluster                   1
#   RATE        renders/s                                                               see rate_for_core
#   PLANS       if set, this build is sent each render as one PLAN; with `both`, first without and then with, on one cluster
#   SOCKETS     if set, the clients reach their proxies over Unix sockets
#   HOST_RATE   the most renders/s through one proxy                                    6,000
#   WARM_UP, LENGTH   seconds before and during the measurement                         8 and 15
#   PORT        the first of a thousand ports                                           15000
#   DEV_FLAGS, PROXY_FLAGS   more flags for `liana dev` and `liana proxy`
#   WORKLOAD, USERS, CACHE_SHARE, LEAN_LEADERS and LOADED are in lib/graph.sh. The followers together count as one cache.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${PORT:-15000}
. scripts/lib/server.sh
. benchmarks/lib/graph.sh

# These rates keep the followers' cores about half busy. Every build gets the same, so that costs can be compared.
declare -A rate_for_core=([proxy]=4500 [own]=2500 [cluster]=2500)
# Of 32 cores, the followers may have this many. The other programs need the rest to keep them half busy.
declare -A most_cores=([proxy]=8 [own]=14 [cluster]=14)
# What one application host has: its renders/s, its processes, and the followers that its proxy sees.
host_rate=${HOST_RATE:-6000} host_clients=512 fleet_followers=28
direct_clients=1024
# A load generator keeps below the usual limit on open files, and each of its threads is under half busy.
generator_connections=15000
declare -A thread_rate=([proxy]=4500 [own]=2500 [cluster]=2500)

declare -A programs=([present]=$liana [earlier]=${EARLIER:-})
warm_up=${WARM_UP:-8} length=${LENGTH:-15} region=virginia
cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
[ "${#cpus[@]}" -ge 4 ] || { echo "error: this needs four cores" >&2 && exit 1; }
cc -O2 -shared -fPIC -o "$scratch/fold_ports.so" benchmarks/lib/fold_ports.c

ceil() { echo $((($1 + $2 - 1) / $2)); }
joined() { (IFS=, && echo "$*"); }
pin() { taskset --all-tasks --pid --cpu-list "$(joined "${@:2}")" "$1" >/dev/null; }
pid_of() { cat "$scratch/dev/$region-$1/pid"; }

# folded COMMAND... leads the command's connections to the $listed followers to those that are measured.
folded() { LD_PRELOAD=$scratch/fold_ports.so FOLD_FIRST=$port FOLD_PORTS=$listed FOLD_ONTO=$followers "$@"; }

# Each follower gets a core if there are enough, and otherwise as few as possible share one. The leader has its own too.
# The clients, the proxies and the other regions share the rest.
divide_cores() {
    local all=${#cpus[@]}
    local for_followers=$(ceil "$followers" "$(ceil "$followers" "$(ceil $((all * most_cores[$shape])) 32)")")
    local for_leader=$(ceil "$all" 12)
    follower_cpus=("${cpus[@]::for_followers}")
    leader_cpus=("${cpus[@]:for_followers:for_leader}")
    other_cpus=("${cpus[@]:for_followers+for_leader}")
}

# start_nodes PROGRAM starts a cluster with $listed followers in the region, of which the first $followers will be used.
start_nodes() {
    local file node spare=()
    kept_nodes=()
    liana=$1 start_server dev --dir "$scratch/dev" --port "$port" --followers "$listed" --threads 1 \
        --follower-memory $((${follower_kib:-$cache_kib} / followers))KiB --leader-memory "${leader_kib:-$cache_kib}KiB" ${DEV_FLAGS:-} >/dev/null
    for file in "$scratch"/dev/*/pid; do
        node=$(basename "$(dirname "$file")")
        # Nothing needs the other regions' further followers, and each would idle at 1% of a core.
        if [[ $node != $region-* && ${node##*-} -gt $followers ]]; then spare+=("$node"); else kept_nodes+=("$(cat "$file")"); fi
    done
    [ ${#spare[@]} = 0 ] || stop_nodes "${spare[@]}"
}

# start_cluster PROGRAM loads and warms that cluster, and gives each process its cores.
start_cluster() {
    local number kept_nodes
    pin $$ "${cpus[@]}"
    start_loaded "$1 $listed" start_nodes "$1"
    # Cold caches would start the run with a backlog.
    folded "$liana" bench run --address "127.0.0.1:$port" "${graph[@]}" --regions $region --route --connections 1 \
        --threads "$(ceil "$cores" 8)" --rate $((3000 * cores)) --warm-up 0 --seconds 8 >/dev/null
    for number in "${kept_nodes[@]}"; do pin "$number" "${other_cpus[@]}"; done
    pin "$server" "${other_cpus[@]}"
    pin "$(pid_of leader-1)" "${leader_cpus[@]}"
    for ((number = 0; number < followers; number++)); do
        pin "$(pid_of follower-$((number + 1)))" "${follower_cpus[number % ${#follower_cpus[@]}]}"
    done
    pin $$ "${other_cpus[@]}"
}

# start_proxies PROGRAM COUNT sets $proxy to their pids, and $addresses to their addresses.
start_proxies() {
    local number pid socket
    for ((number = 0; number < $2; number++)); do
        socket=${SOCKETS:+$scratch/proxy-$number.sock}
        addresses+=("${socket:-127.0.0.1:$((port + 900 + number))}")
        liana=$1 folded start_process pid "$scratch/proxy-$number" \
            proxy --connect "127.0.0.1:$port" --port $((port + 900 + number)) ${socket:+--socket "$socket"} ${PROXY_FLAGS:-} >/dev/null
        proxy+=" $pid"
    done
}

# measure BUILD SHAPE FOLLOWERS adds one run to the table. This build's load generator drives every build.
measure() {
    local program=${programs[$1]} shape=$2 followers=$3 addresses=() flags=() generators=1 clients=$direct_clients
    divide_cores
    local rate=${RATE:-$((rate_for_core[$shape] * ${#follower_cpus[@]}))}
    echo "The $1 build, $shape, $followers followers on ${#follower_cpus[@]} cores, $rate renders/s"
    local listed=$followers
    [ "$shape" != proxy ] || listed=$fleet_followers
    start_cluster "$program"
    if [ "$shape" = proxy ]; then
        start_proxies "$program" "$(ceil "$rate" $host_rate)"
        clients=$((${#addresses[@]} * host_clients > clients ? ${#addresses[@]} * host_clients : clients))
        flags=(--proxy "$(joined "${addresses[@]}")")
    else
        generators=$(ceil $((clients * followers)) $generator_connections)
        [ "$shape" = own ] || flags=(--stock-cluster)
    fi

    if [ "$1" = earlier ] || [ "${PLANS:-both}" = both ]; then offer "$1"; fi
    if [ "$1" = present ] && [ -n "${PLANS:-}" ]; then offer plans --plans; fi
    delete_cluster
}

# offer NAME FLAGS... runs the load generators against the cluster that `measure` has started, and adds a row of that name.
offer() {
    local number start_at=$(($(date +%s) + 2)) reports=() running=()
    for ((number = 0; number < generators; number++)); do
        reports+=("$scratch/report-$number.json")
        "$liana" bench fleet --address "127.0.0.1:$port" "${graph[@]}" "${flags[@]}" "${@:2}" --rate $((rate / generators)) \
            --clients $((clients / generators)) --threads "$(ceil $((rate / generators)) ${thread_rate[$shape]})" \
            --start-at $start_at --warm-up "$warm_up" --seconds "$length" --json "${reports[-1]}" >/dev/null &
        running+=($!)
    done
    # The load begins 3 s after the load generators have begun to connect.
    benchmarks/python/fleet_cost.py watch "$scratch/dev" $region "$followers" $((start_at + 3 + warm_up)) "$length" $proxy >"$scratch/usage.json"
    for number in "${running[@]}"; do wait "$number"; done
    "$liana" bench merge "${reports[@]}" --json "$scratch/report.json"
    benchmarks/python/fleet_cost.py row "$1" "$shape" ${#follower_cpus[@]} "$scratch/usage.json" "$scratch/report.json" >>"$scratch/table"
}

benchmarks/python/fleet_cost.py header >"$scratch/table"
for count in ${FOLLOWERS:-$((cores < 24 ? cores / 3 : 8))}; do
    [ "$count" -le $fleet_followers ] || { echo "error: FOLLOWERS is at most $fleet_followers" >&2 && exit 1; }
    for shape in ${SHAPES:-proxy own cluster}; do
        [ -n "${rate_for_core[$shape]:-}" ] || { echo "error: SHAPES may hold ${!rate_for_core[*]}" >&2 && exit 1; }
        for _ in $(seq "${RUNS:-1}"); do
            for build in ${BUILDS:-${EARLIER:+earlier} present}; do measure $build "$shape" "$count"; done
        done
    done
done
echo
cat "$scratch/table"
