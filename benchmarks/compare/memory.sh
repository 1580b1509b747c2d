#!/usr/bin/env bash
# What a cached item costs: the growth of a follower's resident memory, and of Redis's, keys included.
#
#   IDS   1000000
. "$(dirname "$0")/../lib/compare.sh"

ids=${IDS:-1000000}
reserve_cores 1
memory=(--threads 1 --follower-memory $((64 + ids / 256))MiB)
declare -A units=([objects]="1 250-byte object" [lists]="16 link" [empty-lists]="1 empty list")

resident_kib() { awk '/^VmRSS/ { print $2 }' "/proc/$1/status"; }

# measure NAME PID ITEMS FLAGS... fills the cache with those items, and records how much the process grew for each.
measure() {
    local before each=${units[$3]%% *}
    before=$(resident_kib "$2")
    "$liana" bench fill --ids "$ids" --items "$3" "${@:4}"
    record "$1 $3" "$(awk "BEGIN { printf \"%.1f\", ($(resident_kib "$2") - $before) * 1024 / $ids / $each }") bytes for each ${units[$3]#* }"
}

start_liana "${memory[@]}"
"$liana" bench fill --address "127.0.0.1:$port" --ids "$ids"
stop_server

# Each figure comes from a new process, which has no freed memory to use again.
for _ in $(seq "$runs"); do
    for items in objects lists empty-lists; do
        start_liana "${memory[@]}" >/dev/null
        measure liana "$follower" $items --address "127.0.0.1:$port" --stored
        stop_server
        [ $items != empty-lists ] || continue
        start_redis $((port + 900))
        measure redis "$redis" $items --address "127.0.0.1:$((port + 900))" --layout sorted-sets
        stop_other_servers
    done
done
ratio "redis objects" "liana objects"
ratio "redis lists" "liana lists"
