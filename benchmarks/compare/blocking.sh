#!/usr/bin/env bash
# Blocking clients, one command at a time, against Liana and against PostgreSQL on the same cores. Both hold the same
# objects of 250 bytes in memory, and fsync every write. The ids are uniform, and 31% of commands overwrite an object.
#
#   CORES     for each system's servers      4, or 1 on a small machine
#   CLIENTS   the counts to try              1 2 4 8 16 32 64 128 256
#   THREADS   for each of Liana's two nodes  half of CORES
#   RUNS      1
RUNS=${RUNS:-1} packages=postgres
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh
. benchmarks/lib/postgres.sh

ids=200000
server_cores=${CORES:-$((cores >= 8 ? 4 : 1))}
reserve_cores "$server_cores"
database_url=postgres://postgres@127.0.0.1:$((port + 900))

create_postgres $((512 << 10))
start_postgres "$pinned" on
psql -qX "$database_url" \
    -c "CREATE TABLE objects (id int8 PRIMARY KEY, version int8 NOT NULL, kind bytea NOT NULL, data bytea NOT NULL) WITH (fillfactor = 90)" \
    -c "INSERT INTO objects SELECT id, 1, 'post', repeat('x', 250)::bytea FROM generate_series(1, $ids) id" \
    -c "VACUUM FREEZE ANALYZE" -c CHECKPOINT
printf '\\set id random(1, %s)\n' "$ids" | tee "$scratch/read.sql" >"$scratch/write.sql"
echo "SELECT version, kind, data FROM objects WHERE id = :id;" >>"$scratch/read.sql"
echo "UPDATE objects SET version = version + 1, data = '$(printf '%0250d' 0)' WHERE id = :id RETURNING version;" >>"$scratch/write.sql"

describe_cluster 1 4
for node in leader-1 follower-1; do
    start_node "$node" "$pinned" --threads "${THREADS:-$(((server_cores + 1) / 2))}" --memory 256MiB
done
await_nodes
"$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects

median() { sort -g "$scratch/figures-$1" | awk '{ runs[NR] = $1 } END { print runs[int((NR + 1) / 2)] }'; }

for clients in ${CLIENTS:-1 2 4 8 16 32 64 128 256}; do
    for _ in $(seq "$runs"); do
        record "liana, $clients" "$("$liana" bench objects --address "127.0.0.1:$port" --ids "$ids" --writes 31 \
            --connections "$clients" --seconds 3)"
        record "postgres, $clients" "$(pgbench -n -M prepared -f "$scratch/read.sql@69" -f "$scratch/write.sql@31" \
            -c "$clients" -j $((clients < 4 ? clients : 4)) -T 3 "$database_url" | awk '/^tps/ { printf "%.0f commands/s", $3 }')"
    done
    echo "$clients $(median "liana, $clients") $(median "postgres, $clients")" >>"$scratch/table"
done
awk 'NR == 1 || $2 / $3 < ratio { ratio = $2 / $3; at = $1 }
    NR > 1 && (NR == 2 || $2 / last < step) { step = $2 / last }
    { last = $2 }
    END { printf "at worst %.2f times PostgreSQL (%d clients); more clients multiplied the rate by at least %.2f\n", ratio, at, step }' "$scratch/table"
