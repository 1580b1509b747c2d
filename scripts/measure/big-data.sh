#!/usr/bin/env bash
# The main job in one region, on data several times the memory that its nodes may use, page cache included.
# It needs root, for a control group.
#
#   LIMIT_MIB   for all three nodes together    768
export USERS=${USERS:-330000} CACHE_SHARE=${CACHE_SHARE:-40} DEV_FLAGS="--regions local --survive nothing ${DEV_FLAGS:-}"
. "$(dirname "$0")/common.sh"

group=/sys/fs/cgroup/liana-$$ limit=memory.max
[ -f /sys/fs/cgroup/cgroup.controllers ] || group=/sys/fs/cgroup/memory/liana-$$ limit=memory.limit_in_bytes
mkdir "$group"
trap 'trap "" INT TERM; stop_server; rmdir "$group"; rm -rf "$scratch"' EXIT
[ -f "$group/$limit" ] || { echo "error: this machine cannot limit the memory of a control group" >&2; exit 1; }
echo "${LIMIT_MIB:-768}M" >"$group/$limit"

# The nodes must be in the group before they touch their files, or the page cache would be charged elsewhere.
printf '#!/bin/sh\necho $$ >%s/cgroup.procs && exec %s "$@"\n' "$group" "$(realpath "$liana")" >"$scratch/confined"
chmod +x "$scratch/confined"
liana=$scratch/confined start_cluster
"$liana" bench load --address "127.0.0.1:$port" "${graph[@]}"
find_peak
echo "The nodes were held to ${LIMIT_MIB:-768} MiB, and store $(du -sm "$scratch/dev" | cut -f 1) MiB."
