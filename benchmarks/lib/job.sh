# Sourced after graph.sh, with $port set. It starts the main job's cluster, and gives the flags that drive it as $load and $threads.
#
#   GENERATORS      threads for each region that offer the load
#   STOCK_CLIENTS   if set, send each read to any follower, instead of routing it as our clients do

# One generator thread offers about 100,000 renders/s. Either way, a follower gets two connections for reads.
threads=${GENERATORS:-$((cores < 16 ? 1 : 2))}
generators=(--connections $((threads < 2 ? 2 : 1)))
[ -n "${STOCK_CLIENTS:-}" ] || generators+=(--route)
load=(--address "127.0.0.1:$port" "${graph[@]}" "${generators[@]}")

start_cluster() {
    start_server dev --dir "$scratch/dev" --port "$port" \
        --follower-memory "${follower_kib:-$cache_kib}KiB" --leader-memory "${leader_kib:-$cache_kib}KiB" ${DEV_FLAGS:-}
}

start_and_load() {
    start_cluster
    "$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
}
