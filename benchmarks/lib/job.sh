# Sourced after graph.sh, with $port set. It starts the main job's cluster, and gives the flags that drive it as $load and $threads.
#
#   GENERATORS      threads for each region that offer the load
#   STOCK_CLIENTS   if set, send each read to any follower, instead of routing it as our clients do

# One generator thread offers about 100,000 renders/s. Either way, a follower gets two connections for reads.
threads=${GENERATORS:-$((cores < 16 ? 1 : 2))}
generators=(--connections $((threads < 2 ? 2 : 1)))
[ -n "${STOCK_CLIENTS:-}" ] || generators+=(--route)
load=(--address "127.0.0.1:$port" "${graph[@]}" "${generators[@]}")

# If $server_cores is set, the cluster keeps that many cores to itself, and all that the script starts later gets the others.
all_cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))' 2>/dev/null || true))
pin_script() { (IFS=, && taskset --pid --cpu-list "$*" $$ >/dev/null); }

start_cluster() {
    [ -z "${server_cores:-}" ] || pin_script "${all_cpus[@]::server_cores}"
    start_server dev --dir "$scratch/dev" --port "$port" \
        --follower-memory "${follower_kib:-$cache_kib}KiB" --leader-memory "${leader_kib:-$cache_kib}KiB" ${DEV_FLAGS:-}
    [ -z "${server_cores:-}" ] || pin_script "${all_cpus[@]:server_cores}"
}

start_and_load() {
    start_cluster
    "$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
}
