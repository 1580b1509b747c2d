#!/usr/bin/env bash
# Random updates on one leader of 8 cores, when each disk read takes 100 µs, beside 2,000 misses a second. Linux only.
#
#   RATES           the rates to offer                     4000 15000 30000 60000 80000 100000
#   OBJECTS         of 170 bytes each                      2000000
#   LEADER_CORES    as taskset takes them                  0-7
#   READ_DELAY_US   what each read of a table takes        100
#   NO_IO_URING     if set, the leader may not use io_uring
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

cc -O2 -shared -fPIC tools/dev/src/dev/slow_disk.c -ldl -o "$scratch/slow-disk.so"
head -c 8 /dev/zero >"$scratch/reads"
python3 -c "import struct, sys; sys.stdout.buffer.write(struct.pack('I', ${READ_DELAY_US:-100}))" >"$scratch/delay"
[ -z "${NO_IO_URING:-}" ] || export LIANA_DISK_NO_IO_URING=yes
LD_PRELOAD=$scratch/slow-disk.so LIANA_DISK_DELAY_FILE=$scratch/delay LIANA_DISK_READ_COUNT_FILE=$scratch/reads \
    start_server dev --dir "$scratch/dev" --port "$port" \
    --regions a --survive nothing --followers 1 --shards 16 --threads 8 --follower-memory 64MiB --leader-memory 256MiB
leader=$(cat "$scratch/dev/a-leader-1/pid")
taskset -apc "${LEADER_CORES:-0-7}" "$leader" >/dev/null
python3 benchmarks/python/updates.py "$port" "$leader" "$scratch/reads"
