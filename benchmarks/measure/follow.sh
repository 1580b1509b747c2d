#!/usr/bin/env bash
# `liana follow` from PostgreSQL into five regions: the rate of the copy, and then the lag while pgbench writes at a
# fixed rate. It ends by comparing the two sides.
#
#   RATE        rows a second                   10000
#   LENGTH      seconds of writes               60
#   USERS       rows to copy                    500000
#   BACKLOG     rows that are then written while the command is stopped, to show its highest rate    400000
#   DEV_FLAGS   more flags for `liana dev`
packages=postgres
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/postgres.sh

users=${USERS:-500000}
url=postgres://postgres@127.0.0.1:$((port + 900))/postgres
follow=("$liana" follow "$url" "$scratch/mapping.toml" --connect "127.0.0.1:$port")

create_postgres 262144
printf '%s\n' 'wal_level = logical' 'max_wal_senders = 4' 'enable_seqscan = on' >>"$database/postgresql.conf"
start_postgres "0-$((cores - 1))" on
psql --quiet "$url" <<SQL
CREATE TABLE users (id bigserial PRIMARY KEY, name text, karma int DEFAULT 0, joined timestamptz DEFAULT now());
CREATE TABLE posts (id bigserial PRIMARY KEY, author_id bigint, body text, created_at timestamptz DEFAULT now());
ALTER TABLE posts REPLICA IDENTITY FULL;
CREATE TABLE likes (user_id bigint, post_id bigint, created_at timestamptz DEFAULT now(), PRIMARY KEY (user_id, post_id));
INSERT INTO users (name) SELECT md5(n::text) FROM generate_series(1, $users) n;
SQL

cat >"$scratch/mapping.toml" <<'TOML'
objects = [{ table = "users", type = "user", id_space = 1 }, { table = "posts", type = "post", id_space = 2 }]

[[links]]
table = "posts"
type = "posted"
id1 = { column = "author_id", type = "user" }
id2 = { column = "id", type = "post" }
time = "created_at"

[[links]]
table = "likes"
type = "likes"
inverse = "liked_by"
id1 = { column = "user_id", type = "user" }
id2 = { column = "post_id", type = "post" }
time = "created_at"
TOML

# A transaction writes ten rows: two posts, five likes and three users. They are spread evenly, since a batch would merge
# the changes of a hot row, and so make the work smaller.
cat >"$scratch/transaction.sql" <<SQL
\set user random(1, $users - 4)
BEGIN;
INSERT INTO posts (author_id, body) SELECT :user + n, repeat(md5(random()::text), 5) FROM generate_series(0, 1) n;
INSERT INTO likes SELECT :user + n, currval('posts_id_seq') FROM generate_series(0, 4) n;
UPDATE users SET karma = karma + 1 WHERE id BETWEEN :user AND :user + 2;
END;
SQL

start_server dev --dir "$scratch/dev" --port "$port" ${DEV_FLAGS:-}
"${follow[@]}" >"$scratch/follow.log" 2>&1 &
follow_pid=$!
# A process that a script starts in the background ignores SIGINT, so stop_other_servers could not stop it.
trap 'trap "" INT TERM; { kill "$follow_pid"; kill -CONT "$follow_pid"; } 2>/dev/null || true; stop_other_servers; stop_server; rm -rf "$scratch"' EXIT
await_line 'Creating the replication slot' "$scratch/follow.log"
"${follow[@]}" --wait >/dev/null

pgbench --no-vacuum --client 8 --jobs 2 --time "${LENGTH:-60}" --rate $((${RATE:-10000} / 10)) --max-tries 3 \
    --file "$scratch/transaction.sql" "$url" | awk '$1 == "tps" { printf "PostgreSQL wrote %.0f rows a second\n", 10 * $3 }'
"${follow[@]}" --wait

backlog=${BACKLOG:-400000}
kill -STOP "$follow_pid"
pgbench --no-vacuum --client 8 --jobs 2 --transactions $((backlog / 80)) --max-tries 3 --file "$scratch/transaction.sql" "$url" >/dev/null
began=$(date +%s%3N)
kill -CONT "$follow_pid"
"${follow[@]}" --wait >/dev/null
echo "A backlog of $backlog rows took $(($(date +%s%3N) - began)) ms"
cat "$scratch/follow.log"
echo "liana follow used $(ps -o time= -p "$follow_pid") of CPU, and $(awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$follow_pid/status") MiB"
"${follow[@]}" --compare
