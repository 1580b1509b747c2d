# Sourced after server.sh. It sizes the benchmark's graph and the caches, as $graph (flags) and $cache_kib.
#
#   WORKLOAD     a name from `liana bench run --help`                 feed
#   USERS        the size of the graph                                1,500 for each core, up to 48,000
#   CACHE_SHARE  each cache holds 1/CACHE_SHARE of its logical bytes  4
#   LEAN_LEADERS if set, half of a leader's memory goes to its region's followers, in the feed and fleet benchmarks

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
users=$((1500 * (cores < 32 ? cores : 32)))
[ "${WORKLOAD:-}" != fat-payloads ] || users=$((users / 8))
graph=(--workload "${WORKLOAD:-feed}" --users "${USERS:-$users}")

bytes=$("$liana" bench size "${graph[@]}")
cache_kib=$((bytes / ${CACHE_SHARE:-4} / 1024))
# A leader's buffers have minimum sizes, so it frees half of its setting only if that falls to an eighth.
[ -z "${LEAN_LEADERS:-}" ] || follower_kib=$((cache_kib * 3 / 2)) leader_kib=$((cache_kib / 8))
echo "The graph (${graph[*]}) has $((bytes / 1024)) KiB, and each cache has $cache_kib KiB by default."
