#!/usr/bin/env bash
# Five regions on this machine, a small social graph, and ten seconds of feed renders. The cluster then stays up
# until Ctrl-C, which also deletes its data. PORT sets its first port.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh

port=${PORT:-7379}
graph=(--address "127.0.0.1:$port" --users 300)
user=2

echo "Starting five regions, each with a leader and two followers."
start_server dev --dir "$scratch/dev" --port "$port"
console=$(grep -o 'http://[^;]*' "$scratch/output")
"$liana" bench load "${graph[@]}"
# The generated graph holds random bytes, so these are added for people to read.
import() { "$liana" import --connect "127.0.0.1:$port" --format csv "$@" - >/dev/null; }
printf '%s\n' id,name,city '2,Ada Moreno,Lisbon' '3,Bo Lindqvist,Malmo' '4,Chiara Russo,Turin' | import --objects person
printf '%s\n' id,text '5,The lemon tree has made exactly one lemon.' '6,Seed swap on Saturday.' | import --objects post
printf '%s\n' 2,3 2,4 3,2 | import --links knows --inverse known_by --no-header
printf '%s\n' 2,5 2,6 | import --links wrote --inverse written_by --no-header
echo "The caches warm up for ten seconds, and ten more are measured. Watch it live at $console"
"$liana" bench run "${graph[@]}" --route --rate 1000 --warm-up 10 --seconds 10

cat <<TEXT

The cluster stays up until Ctrl-C. Its console is at $console, and one of its users at
$console#explore/$user. In another terminal, give the console more to show:

  $liana bench run ${graph[*]} --route --rate 1000 --seconds 300

List that user's posts in Virginia:

  redis-cli -p $port LINK.RANGE $user wrote 0 3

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
