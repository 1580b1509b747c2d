# Sourced by the scripts that run on each machine of a real cluster. docs/scale.md shows how they fit together.
#
#   LIANA     the binary
#   PLAN      the folder with machines.txt, and with the cluster.toml that plan.sh made from it
#   HOST      this machine's name in those files
#   RESULTS   a folder for this machine's logs and reports
#
# Each line of machines.txt is `HOST REGION ROLE CORES`. A `server` runs one node on each of its cores, a `generator`
# offers renders, a `celebrity` machine reads one post, and the one `observer` reads the servers' metrics and runs
# `liana verify`. Run each script on every machine, and it does what belongs to that machine's role.
set -euo pipefail
here=$(dirname "${BASH_SOURCE[0]}")
machines=$PLAN/machines.txt
cluster=$PLAN/cluster.toml
read -r _ region role cores < <(grep "^$HOST " "$machines")
mkdir -p "$RESULTS"
ulimit -n "$(ulimit -Hn)"

# Every five nodes of a region are two leaders and three followers, and bring 30,000 users, which are 276 MiB.
# Their caches hold a quarter of that in all: a leader with this setting has 3 MiB of items and 16 MiB of blocks.
nodes_in_region=$(awk -v region="$region" '$2 == region && $3 == "server" { sum += $4 } END { print sum }' "$machines")
# SHRINK divides the graph and the followers' caches, which shortens the load. The leaders' caches cannot be smaller.
users=$((nodes_in_region / 5 * 30000 / ${SHRINK:-1}))
leader_memory=12MiB
follower_memory=$((10240 / ${SHRINK:-1}))KiB

# nodes_with_ports prints `NAME HOST PORT` for each node. The port is that of HTTP.
nodes_with_ports() {
    awk -F'"' '/^name/ { name = $2 } /^http/ { sub(":", " ", $2); print name, $2 }' "$cluster"
}

sleep_until() { sleep "$(awk -v time="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (time > now ? time - now : 0) }')"; }

# part_among PATTERN prints this machine's place among the machines whose lines match, as I/N.
part_among() {
    grep "$1" "$machines" | awk -v host="$HOST" '$1 == host { place = NR } END { print place "/" NR }'
}

nearby_follower=$(nodes_with_ports | awk -v name="$region-follower-1" '$1 == name { print $2 ":" $3 - 1 }')
graph=(--address "$nearby_follower" --users "$users" --regions "$region" --route --connections 1)
