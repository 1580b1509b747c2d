# Sourced after graph.sh, with $port set. It starts the feed benchmark's cluster, and sets $load and $threads to
# the flags that drive it.
#
#   GENERATORS      the load generator's threads for each region: 1, or 2 from 16 cores, or 4 from 32
#   STOCK_CLIENTS   if set, send each read to any follower, instead of routing it as our clients do
#   SERVER          another build of liana for the cluster, under this build's load generator

# One thread of the load generator can send about 50,000 renders/s, and more threads than needed make its batches smaller.
# Each follower gets at least two connections for reads.
threads=${GENERATORS:-$((cores < 16 ? 1 : cores < 32 ? 2 : 4))}
client_flags=(--connections $((threads < 2 ? 2 : 1)))
[ -n "${STOCK_CLIENTS:-}" ] || client_flags+=(--route)
load=(--address "127.0.0.1:$port" "${graph[@]}" "${client_flags[@]}")

# If $server_cores is set, the cluster keeps that many cores to itself, and all that the script starts later gets the others.
all_cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))' 2>/dev/null || true))
pin_script() { (IFS=, && taskset --pid --cpu-list "$*" $$ >/dev/null); }

start_cluster() {
    [ -z "${server_cores:-}" ] || pin_script "${all_cpus[@]::server_cores}"
    liana=${SERVER:-$liana} start_server dev --dir "$scratch/dev" --port "$port" \
        --follower-memory "${follower_kib:-$cache_kib}KiB" --leader-memory "${leader_kib:-$cache_kib}KiB" ${DEV_FLAGS:-}
    [ -z "${server_cores:-}" ] || pin_script "${all_cpus[@]:server_cores}"
}

start_and_load() {
    start_loaded "${SERVER:-$liana}" start_cluster
}
