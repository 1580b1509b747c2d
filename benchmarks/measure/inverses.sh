#!/usr/bin/env bash
# What a link with an inverse costs the leaders, with 20 shards and with 4,096. Linux only.
#
#   RATE      links a second                      10000
#   SURVIVE   `node` keeps three replicas         nothing
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-8000}

for shards in 20 4096; do
    start_server dev --dir "$scratch/$shards" --port "$port" --regions a --survive "${SURVIVE:-nothing}" \
        --followers 1 --shards "$shards" --threads 4 --follower-memory 256MiB --leader-memory 1GiB >/dev/null
    costs=$(python3 benchmarks/python/inverses.py "$port" $(awk 1 "$scratch/$shards"/a-leader-*/pid))
    stop_server
    read -r idle plain inverse <<<"$costs"
    echo "$shards shards: $idle cores when idle, and beyond that $plain µs for a plain link, $inverse µs with an inverse"
    echo "$plain $inverse" >>"$scratch/costs"
done
awk 'NR == 1 { plain = $1; inverse = $2 } NR == 2 {
    printf "with 4,096 shards, a link with an inverse costs %.2f times as much as with 20, and a plain link %.2f times\n", $2 / inverse, $1 / plain
}' "$scratch/costs"
