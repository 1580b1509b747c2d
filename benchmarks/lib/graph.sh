# Sourced after server.sh. It sizes the benchmark's graph and the caches, as $graph (flags) and $cache_kib.
#
#   WORKLOAD     a name from `liana bench run --help`                 feed
#   USERS        the size of the graph                                1,500 for each core, up to 48,000
#   CACHE_SHARE  each cache holds 1/CACHE_SHARE of its logical bytes  4
#   LEAN_LEADERS if set, half of a leader's memory goes to its region's followers, in the feed and fleet benchmarks
#   LOADED       a folder that keeps each loaded cluster, so that later runs with the same settings start from a copy

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
users=$((1500 * (cores < 32 ? cores : 32)))
[ "${WORKLOAD:-}" != fat-payloads ] || users=$((users / 8))
graph=(--workload "${WORKLOAD:-feed}" --users "${USERS:-$users}")

bytes=$("$liana" bench size "${graph[@]}")
cache_kib=$((bytes / ${CACHE_SHARE:-4} / 1024))
# A leader's buffers have minimum sizes, so it frees half of its setting only if that falls to an eighth.
[ -z "${LEAN_LEADERS:-}" ] || follower_kib=$((cache_kib * 3 / 2)) leader_kib=$((cache_kib / 8))
echo "The graph (${graph[*]}) has $((bytes / 1024)) KiB, and each cache has $cache_kib KiB by default."

# A cache that one run's follower has saved would show the next run writes that its copy of the store lacks, which stops the shards.
[ -z "${LOADED:-}" ] || export LIANA_SAVED_CACHE=none

# start_loaded SETTINGS COMMAND... starts the cluster in $scratch/dev with that command, and gives it the graph. SETTINGS are all
# that tells this cluster from others of the same graph.
start_loaded() {
    local kept=${LOADED:+$LOADED/$(echo "$1 ${graph[*]} $port ${DEV_FLAGS:-}" | cksum | tr ' ' -)}
    if [ ! -d "$kept" ]; then
        "${@:2}"
        "$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
        [ -n "$kept" ] || return 0
        # This run starts from a copy too, or it would differ from the others.
        stop_server
        mkdir -p "$LOADED"
        mv "$scratch/dev" "$kept"
    fi
    PYTHONPATH=benchmarks/python python3 -c 'import sys, deep_cluster; deep_cluster.copy_stopped(*sys.argv[1:])' "$kept" "$scratch/dev"
    "${@:2}"
}
