#!/usr/bin/env bash
# The workload of `make bench-disk`, for Redis as a look-aside cache over PostgreSQL: the same graph, traffic and limit on
# memory, page cache included. It needs root. The last line is `N renders/s/core`.
#
#   LIMIT_MIB    for all the servers together       768
#   BUFFERS_MIB  PostgreSQL's shared_buffers        128
#   REDIS_MIB    each of two Redis servers          160
#   PEAK_FLAGS   for `liana bench peak`
export USERS=${USERS:-330000}
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/graph.sh
. benchmarks/lib/postgres.sh
. benchmarks/lib/memory-limit.sh
pinned=0-$((cores - 1))

start_caches() {
    for number in 1 2; do
        start_redis $((port + 900 + number)) --maxmemory "${REDIS_MIB:-160}mb" --maxmemory-policy allkeys-lfu
    done
}
look_aside=(--redis "127.0.0.1:$((port + 901)),127.0.0.1:$((port + 902))" --postgres "$database" "${graph[@]}")

create_postgres $((${BUFFERS_MIB:-128} * 1024))
echo "Loading PostgreSQL, which alone is spared fsync and the limit while it loads."
start_postgres "$pinned" off
start_caches
"$liana" bench load "${look_aside[@]}" --threads 4
stop_other_servers
# The page cache that loading the graph has filled was charged to another control group.
find "$database" -type f -exec dd if={} iflag=nocache count=0 status=none \;

limit_memory "${LIMIT_MIB:-768}"
trap 'trap "" INT TERM; stop_other_servers; rmdir "$group"; rm -rf "$scratch"' EXIT
start_postgres "$pinned" on
start_caches
for pid in "${other_servers[@]}" $(pgrep -P "${other_servers[0]}"); do echo "$pid" >"$group/cgroup.procs"; done
"$liana" bench peak "${look_aside[@]}" --threads 4 ${PEAK_FLAGS:---budget 110}
