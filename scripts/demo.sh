#!/usr/bin/env bash
# Five regions on this machine, a small social graph, and ten seconds of feed renders. The cluster then stays up
# until Ctrl-C, which also deletes its data. PORT sets its first port.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh

port=${PORT:-7379}
graph=(--address "127.0.0.1:$port" --users 2000)
# The generated graph numbers its users from 2^48.
user=$((1 << 48))

echo "Starting five regions, each with a leader and two followers."
start_server dev --dir "$scratch/dev" --port "$port"
console=$(grep -o 'http://[^;]*' "$scratch/output")
"$liana" bench load "${graph[@]}"
echo "Watch it live at $console"
"$liana" bench run "${graph[@]}" --rate 1000 --seconds 10

cat <<TEXT

The cluster stays up until Ctrl-C. Its console is at $console, and one of its users at
$console#explore/$user. In another terminal, give the console more to show:

  $liana bench run ${graph[*]} --rate 1000 --seconds 300

Read that user's feed in Virginia:

  redis-cli -p $port LINK.RANGE $user feed 0 3

Write there and read in Singapore, even while it is cut off:

  redis-cli -p $port OBJ.PUT 1 post hello
  redis-cli -p $((port + 6)) OBJ.GET 1 FRESH
  $liana fault --dir $scratch/dev isolate singapore
  redis-cli -p $((port + 6)) OBJ.GET 1
  $liana status --connect 127.0.0.1:$port
  $liana fault --dir $scratch/dev heal
TEXT
trap 'exit 0' INT
wait "$server"
