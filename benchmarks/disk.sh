#!/usr/bin/env bash
# The feed benchmark in one region, on a graph four times the memory that its three nodes may use, page cache included.
# It needs root, for a control group. The last line is `N renders/s/core`.
#
#   LIMIT_MIB     for all three nodes together                             768
#   LEADER_MIB    the leader's --memory                                    96
#   FOLLOWER_MIB  each follower's --memory                                 what the limit leaves
#   FLOOD         also offer twice the highest rate for this many seconds, RUNS times
#   RESTARTS      then restart every node with a cold cache, this many times
export USERS=${USERS:-330000} GENERATORS=${GENERATORS:-2}
limit_mib=${LIMIT_MIB:-768} leader_mib=${LEADER_MIB:-96}
# A hit at a follower costs less than a hit at the leader, so the followers get all the memory that the nodes' overhead leaves.
follower_mib=${FOLLOWER_MIB:-$(((limit_mib - leader_mib - 256) / 2))}
export DEV_FLAGS="--regions local --survive nothing ${DEV_FLAGS:---threads 1}"
. "$(dirname "$0")/lib/measure.sh"
. benchmarks/lib/memory-limit.sh
scripts/install.sh disk

leader_kib=$((leader_mib * 1024)) follower_kib=$((follower_mib * 1024))
echo "The leader has $leader_mib MiB, and each follower $follower_mib MiB."
limit_memory "$limit_mib"
# Pages that an earlier run has left in the page cache would not count against the limit.
start_confined() {
    [ ! -d "$scratch/dev" ] || { sync && find "$scratch/dev" -type f -exec dd if={} iflag=nocache count=0 status=none \; ; }
    SERVER=$(confined "${SERVER:-$liana}") start_cluster
}
start_loaded "${SERVER:-$liana}" start_confined
find_peak >"$scratch/search"
cat "$scratch/search"
headline=$(tail -n 1 "$scratch/search")
if [ -n "${FLOOD:-}" ]; then
    for _ in $(seq "${RUNS:-1}"); do flood "$FLOOD"; done
fi
for node in "$scratch"/dev/local-*; do
    status=/proc/$(cat "$node/pid")/status
    [ -e "$status" ] || { echo "error: $(basename "$node") has died" >&2; exit 1; }
    awk -v node="$(basename "$node")" '/^VmHWM/ { print node, "held", int($2 / 1024), "MiB at most." }' "$status"
done
for _ in $(seq "${RESTARTS:-0}"); do restart_cold; done
echo "The nodes were held to $limit_mib MiB, and store $(du -sm "$scratch/dev" | cut -f 1) MiB."
stop_server

# The disk's own limit, on the store's own files: random direct reads of 4 KiB, 32 at a time on each of four threads.
# fio takes at most 4,096 characters of names, so they are relative, and only so many.
store=$(dirname "$(find "$scratch/dev" -name '*.sst' -size +16M -print -quit)")
tables=$(find "$store" -name '*.sst' -size +16M -printf '%f\n' | sed -n 1,256p | paste -sd :)
fio --name limit --directory "$store" --filename "$tables" --readonly --rw randread --direct 1 --ioengine libaio --iodepth 32 --numjobs 4 \
    --runtime 5 --time_based --group_reporting --minimal | awk -F ';' '{ print "The disk gives", $8, "random reads/s." }'
echo "$headline"
