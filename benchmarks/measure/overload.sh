#!/usr/bin/env bash
# What twice the highest rate does, and what a restart of every node does. The graph is in memory, or with ON_DISK=1 it is
# that of `make bench-disk`. One region runs, with a thread for each node. In memory its three nodes share two cores, and the
# load generators get the rest. With more, the load generators could not offer twice the highest rate on a machine of eight cores.
# On four, set SERVER_CORES=1.
[ -z "${ON_DISK:-}" ] || FLOOD=15 RUNS=${RUNS:-3} RESTARTS=${RUNS:-3} exec "$(dirname "$0")/../disk.sh"
export DEV_FLAGS=${DEV_FLAGS:---regions local --survive nothing --threads 1} USERS=${USERS:-48000} GENERATORS=${GENERATORS:-3}
. "$(dirname "$0")/../lib/measure.sh"

server_cores=${SERVER_CORES:-2}
start_and_load
find_peak
for _ in $(seq "${RUNS:-3}"); do flood; done
for _ in $(seq "${RESTARTS:-${RUNS:-3}}"); do restart_cold; done
