#!/usr/bin/env bash
# The feed benchmark in one region: Liana against Redis as a look-aside cache over PostgreSQL. Both get the same
# graph, traffic and cores, and fsync every write. Redis gets the followers' memory, and PostgreSQL the leader's.
#
#   CORES        for each system's servers      4, or 1 on a small machine
#   PEAK_FLAGS   for `liana bench peak`
#   WORKLOAD, USERS and CACHE_SHARE are in ../lib/graph.sh.
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/graph.sh
. benchmarks/lib/postgres.sh

server_cores=${CORES:-$((cores >= 8 ? 4 : 1))}
reserve_cores "$server_cores"
cache_servers=$(((server_cores + 1) / 2))

# Redis has one thread, so it runs as several servers. EVICTION is its policy.
start_caches() {
    caches=
    for number in $(seq "$cache_servers"); do
        start_redis $((port + 900 + number)) --maxmemory $((cache_kib / cache_servers))kb --maxmemory-policy "${EVICTION:-allkeys-lfu}"
        caches+=${caches:+,}127.0.0.1:$((port + 900 + number))
    done
    look_aside=(--redis "$caches" --postgres "$database")
}

create_postgres "$cache_kib"
echo "Loading PostgreSQL, with fsync off during the load. Liana loads with fsync on."
start_postgres "0-$((cores - 1))" off
start_caches
"$liana" bench load "${look_aside[@]}" "${graph[@]}" --threads "$server_cores"
stop_other_servers
start_postgres "$pinned" on
start_caches

echo "Loading Liana."
# There are as many followers as Redis servers, and they divide the same memory.
followers=$cache_servers
start_liana --threads $((server_cores / cache_servers)) --follower-memory "$((cache_kib / cache_servers))KiB" --leader-memory "${cache_kib}KiB"
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}" --threads "$server_cores"
pin $follower "$leader"

# peak NAME FLAGS... finds one system's highest rate, and records it in total and for each core.
peak() {
    "$liana" bench peak "${@:2}" "${graph[@]}" --threads "$server_cores" ${PEAK_FLAGS:---warm-up 15 --seconds 6 --budget 75} |
        tee "$scratch/peak"
    record "$1, per core" "$(tail -1 "$scratch/peak")"
    record "$1" "$(awk '$1 == "all" { print $2 }' "$scratch/peak") renders/s on $server_cores cores"
    echo
}

for _ in $(seq "$runs"); do
    peak liana --address "127.0.0.1:$port" --route
    peak look-aside "${look_aside[@]}"
done
ratio liana look-aside
ratio "liana, per core" "look-aside, per core"
