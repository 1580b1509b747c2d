#!/usr/bin/env bash
# Compares replicating commands with replicating effects, on one shard with three replicas, under TAO's mix of writes.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/server.sh
liana=${LIANA:-$liana} port=${PORT:-8000}

cc -O2 -shared -fPIC scripts/measure/slow-disk.c -ldl -o "$scratch/slow-disk.so"
for way in commands effects; do
    [ $way = commands ] || export LIANA_REPLICATE_EFFECTS=1
    LIANA_COUNT_BYTES=1 LD_PRELOAD=$scratch/slow-disk.so READ_DELAY_US=0 NO_IO_URING=1 start_server dev --dir "$scratch/$way" \
        --port "$port" --regions a --survive node --followers 1 --shards 1 --threads 1 --leader-memory 128MiB >/dev/null
    echo "$way: $(python3 -B scripts/measure/effects.py "$port" "$scratch/$way")"
    stop_server
    rm -rf "${scratch:?}/$way"
done
