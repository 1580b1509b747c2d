# Sourced by the scripts that run on each machine of a real cluster. docs/scale.md shows how they fit together.
#
#   LIANA     the binary of the servers and the proxies
#   BENCH     the binary of the load generators, if it is another
#   PLAN      the folder with machines.txt, and with the cluster.toml that plan.sh made from it
#   HOST      this machine's name in those files
#   RESULTS   a folder for this machine's logs and reports
#   USERS     the size of the graph
#
# Each line of machines.txt is `HOST REGION ROLE CORES`. A `leader` or a `follower` runs one node, and an `application`
# runs proxies and their clients. An `idle` machine is only pinged, and each region needs two. The one `observer` runs
# `liana verify`. Run each script on every machine, and it does what belongs to that machine's role.
set -euo pipefail
here=$(dirname "${BASH_SOURCE[0]}")
machines=$PLAN/machines.txt
cluster=$PLAN/cluster.toml
bench=${BENCH:-$LIANA}
read -r _ region role cores < <(grep "^$HOST " "$machines")
mkdir -p "$RESULTS/pids"
ulimit -n "$(ulimit -Hn)"

# One core of each machine is left to handle its packets.
spare_cores=$((cores > 1 ? cores - 1 : 1))

# nodes prints `NAME HOST PORT` for each node. The port is that of HTTP.
nodes() { awk -F'"' '/^name/ { name = $2 } /^http/ { sub(":", " ", $2); print name, $2 }' "$cluster"; }
read -r node _ http_port < <(nodes | grep " $HOST ") || true

sleep_until() { sleep "$(awk -v time="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (time > now ? time - now : 0) }')"; }

# part_among PATTERN prints this machine's place among the machines whose lines match, as I/N.
part_among() {
    grep "$1" "$machines" | awk -v host="$HOST" '$1 == host { place = NR } END { print place "/" NR }'
}

# recorded NAME COMMAND... starts a program in the background, where record.py finds it.
recorded() {
    "${@:2}" </dev/null &
    echo $! >"$RESULTS/pids/$1"
}

is_running() { [ -s "$RESULTS/pids/$1" ] && kill -0 "$(cat "$RESULTS/pids/$1")" 2>/dev/null; }

nearby_follower=$(nodes | awk -v name="$region-follower-1" '$1 == name { print $2 ":" $3 - 1 }')
graph=(--address "$nearby_follower" --users "$USERS")
batching=(--regions "$region" --route --connections 1)
