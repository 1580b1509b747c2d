#!/usr/bin/env bash
# The feed benchmark in one region, on a graph ten times the memory that its nodes may use, page cache included. It loads the
# graph, finds the highest rate, offers 70% of that for half an hour, and reports each minute. It needs root, for a control
# group, and 45 GB of free disk under TMPDIR. It takes about an hour.
#
#   USERS          3,400,000, which make 32.6 GB
#   MEMORY_SHARE   the nodes may use 1/MEMORY_SHARE of the graph's size, which must be about 2 GB or more    10
#   MINUTES        30
export USERS=${USERS:-3400000} DEV_FLAGS="--regions local --survive nothing ${DEV_FLAGS:---threads 1 --leader-threads 4}"
PEAK_FLAGS=${PEAK_FLAGS:---warm-up 60 --budget 200}
. "$(dirname "$0")/../lib/measure.sh"
. benchmarks/lib/memory-limit.sh

limit_kib=$((bytes / ${MEMORY_SHARE:-10} / 1024))
leader_kib=$((limit_kib * 32 / 100)) follower_kib=$((limit_kib * 24 / 100))
echo "The nodes are held to $((limit_kib / 1024)) MiB. The leader is set to $((leader_kib / 1024)), and each follower to $((follower_kib / 1024))."
limit_memory $((limit_kib / 1024))
liana=$(confined "$liana") start_cluster
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}" --threads 2
# Compactions that are still running after the bulk load would lower the highest rate, and so make the long run easier.
benchmarks/python/minutes.py await-compactions "$scratch/dev/cluster.toml"
find_peak

# The load generator first works out the length of every list, which takes a few seconds for each million users.
minutes=${MINUTES:-30} start=$(($(date +%s) + 5 + USERS / 100000)) warm_up=2
benchmarks/python/minutes.py record "$scratch/dev/cluster.toml" $((start + warm_up)) "$minutes" >"$scratch/samples" &
recorder=$!
status=0
offer 70 $((60 * minutes)) --start-at $start --warm-up $warm_up || status=$?
wait $recorder
benchmarks/python/minutes.py report "$scratch/samples" "$scratch/run.json"
exit $status
