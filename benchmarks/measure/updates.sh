#!/usr/bin/env bash
# Random updates on one leader of 8 cores, when each disk read takes 100 µs, beside 2,000 misses a second. Linux only.
#
#   RATES           the rates to offer                     4000 15000 30000 60000 80000 100000
#   OBJECTS         of 170 bytes each                      2000000
#   LEADER_CORES    as taskset takes them                  0-7
#   READ_DELAY_US and NO_IO_URING are in slow-disk.c.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
liana=${LIANA:-$liana} port=${PORT:-8000}

cc -O2 -shared -fPIC benchmarks/lib/slow-disk.c -ldl -o "$scratch/slow-disk.so"
head -c 8 /dev/zero >"$scratch/reads"
LD_PRELOAD=$scratch/slow-disk.so READ_COUNT_FILE=$scratch/reads start_server dev --dir "$scratch/dev" --port "$port" \
    --regions a --survive nothing --followers 1 --shards 16 --threads 8 --follower-memory 64MiB --leader-memory 256MiB
leader=$(cat "$scratch/dev/a-leader-1/pid")
taskset -apc "${LEADER_CORES:-0-7}" "$leader" >/dev/null
python3 -B benchmarks/python/updates.py "$port" "$leader" "$scratch/reads"
