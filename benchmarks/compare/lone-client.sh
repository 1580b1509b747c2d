#!/usr/bin/env bash
# This build against an earlier one, for clients that gain nothing from batching: one blocking client, whose reads hit or
# mostly miss, or whose commands are writes, and HTTP on 1 and 16 connections. The figures are requests a second.
#
#   EARLIER   the path of the earlier `liana`
#   LENGTH    seconds of each case              2
#   RUNS      of each build                     3
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
scripts/install.sh http

declare -A programs=([earlier]=${EARLIER:?set it to the path of an earlier liana} [present]=$liana)
length=${LENGTH:-2} ids=100000
reserve_cores 2

objects() { "$liana" bench objects --address "127.0.0.1:$port" --connections 1 --seconds "$length" "$@"; }

# wrk counts errors as requests, so any error ends the run.
http() {
    wrk --threads 1 --connections "$1" --duration "${length}s" "$url" | awk '/Non-2xx|Socket errors/ { exit 1 } /^Requests/ { printf "%.0f\n", $2 }'
}

for _ in $(seq "$runs"); do
    for build in earlier present; do
        liana=${programs[$build]} start_liana --threads 1 --follower-memory 4MiB >/dev/null
        pin "$follower" "$leader"
        "$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects >/dev/null
        url=http://$(awk -F '"' '/^role/ { role = $2 } /^http/ && role == "follower" { print $2; exit }' "$scratch/liana/cluster.toml")/v1/objects/2
        curl --silent --fail --output /dev/null -X PUT "$url" -H 'content-type: application/json' -d '{"type":"post","data":"Hello"}'
        hits=$(objects --ids 1024) misses=$(objects --ids "$ids") writes=$(objects --ids 1024 --writes 100)
        http_1=$(http 1) http_16=$(http 16)
        for name in hits misses writes http_1 http_16; do record "$name, $build" "${!name}"; done
        stop_server
        rm -rf "$scratch/liana"
    done
done
for name in hits misses writes http_1 http_16; do ratio "$name, present" "$name, earlier"; done
