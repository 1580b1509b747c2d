#!/usr/bin/env bash
# Grows one region with data to five, and retires the first. Each change is made while `liana bench run` offers renders
# in every region that has clients, and while `liana verify` checks the promises.
#
#   START    standalone  a standalone server, which real processes join with no delay between the regions
#            dev         one region of `liana dev`, which delays the messages between regions
#   RATE     renders a second in each region                          2000
#   SPAN     the seconds for which each change is measured            40
#   SIZE     each node's --memory [default: a quarter of the graph]
. "$(dirname "$0")/../lib/measure.sh"

start=${START:-standalone} rate=${RATE:-2000} span=${SPAN:-40}
memory=${SIZE:-${cache_kib}KiB}
new_regions=(oregon frankfurt singapore sao-paulo)
address=127.0.0.1:$port
regions=()
trap 'trap "" INT TERM; kill $(cat "$scratch/pids" 2>/dev/null) 2>/dev/null || true; stop_server; sleep 3; rm -rf "$scratch"' EXIT

reconfigure() {
    "$liana" reconfigure "$@" --connect "$address" | tail -n 1
}

start_node() {
    "$liana" serve --cluster "$2" --node "$1" --data "$scratch/$1" --threads 1 --memory "$memory" >"$scratch/$1.log" 2>&1 &
    echo $! >>"$scratch/pids"
}

# Each region that joins a standalone server has twenty ports, in the order in which it was added.
first_port_of() {
    local index
    for index in "${!regions[@]}"; do [ "${regions[index]}" != "$1" ] || break; done
    [ "${regions[index]}" = "$1" ] || index=${#regions[@]}
    echo $((port + 20 * index))
}

add_region() {
    if [ "$start" = dev ]; then
        fault add-region "$1" --followers 1
    else
        local first file=$scratch/$1.toml
        first=$(first_port_of "$1")
        reconfigure add-region "$1" --follower "127.0.0.1:$first" --leader "127.0.0.1:$((first + 2))" \
            --rtt "$(IFS=, && echo "${regions[*]/%/=1}")" --no-wait --write "$file" >/dev/null
        start_node "$1-leader-1" "$file"
        start_node "$1-follower-1" "$file"
    fi
    reconfigure resume
}

add_second_copy() {
    local region first
    for region in "${regions[@]}"; do
        if [ "$start" = dev ]; then
            fault add "$region" leader
        else
            first=$(first_port_of "$region")
            reconfigure add "$region-leader-2" --role leader --region "$region" --address "127.0.0.1:$((first + 10))" \
                --http "127.0.0.1:$((first + 11))" --no-wait --write "$scratch/second.toml" >/dev/null
            start_node "$region-leader-2" "$scratch/second.toml"
        fi
    done
    reconfigure copies 2
}

# ask COMMAND... prints the last line of a follower's reply.
ask() {
    python3 - "$address" "$@" <<'END'
import socket, sys
host, port = sys.argv[1].split(":")
connection = socket.create_connection((host, int(port)))
connection.sendall(" ".join(sys.argv[2:]).encode() + b"\r\n")
print(connection.recv(4096).decode().splitlines()[-1])
END
}

# during NAME COMMAND... runs the command under load, and fails unless it ends while the load is still measured.
during() {
    local clients=(--regions "$(IFS=, && echo "${clients_in[*]}")") began=$SECONDS verifier changer
    "$liana" verify --connect "$address" "${clients[@]}" --seconds $((span + 2)) --clients 1 --pause-ms 100 \
        --history "$scratch/history.jsonl" >"$scratch/verify.txt" 2>&1 &
    verifier=$!
    (sleep 4 && "${@:2}" >"$scratch/outcome" && ((SECONDS - began <= span + 2))) &
    changer=$!
    "$liana" bench run --address "$address" "${graph[@]}" "${client_flags[@]}" "${clients[@]}" --no-metrics \
        --rate $((rate * ${#clients_in[@]})) --seconds "$span" --json "$scratch/run.json" >"$scratch/run.txt" ||
        { cat "$scratch/run.txt" && exit 1; }
    wait $changer || { echo "error: \"$1\" failed, or took longer than SPAN" >&2 && exit 1; }
    wait $verifier || { cat "$scratch/verify.txt" && exit 1; }
    echo "$1: $(benchmarks/python/summary.py on-time "$scratch/run.json"); every promise held. $(cat "$scratch/outcome")"
    case $(benchmarks/python/summary.py worst-region "$scratch/run.json") in
    1.* | 0.999*) grep -E 'failed|wrong' "$scratch/run.txt" | tr -s ' \n' ' ' && echo ;;
    *) cat "$scratch/run.txt" ;;
    esac
}

grow_by() {
    clients_in=("${regions[@]}")
    during "$1 is added" add_region "$1"
    regions+=("$1")
    clients_in=("${regions[@]}")
}

if [ "$start" = dev ]; then
    regions=(virginia)
    start_server dev --dir "$scratch/dev" --port "$port" --regions virginia --survive nothing --shards 20 --followers 1 \
        --threads 1 --follower-memory "$memory" --leader-memory "$memory"
else
    regions=(local)
    start_server serve --data "$scratch/standalone" --port "$port" --threads 1 --memory "${SIZE:-$((2 * cache_kib))KiB}"
    # Shards may move only from a server that has a cluster file. Such a server logs that it is ready, and prints nothing.
    "$liana" reconfigure file --connect "$address" >"$scratch/cluster.toml"
    stop_server
    "$liana" serve --cluster "$scratch/cluster.toml" --node local-leader-1 --data "$scratch/standalone" --threads 1 \
        --memory "${SIZE:-$((2 * cache_kib))KiB}" >"$scratch/output" 2>&1 &
    server=$!
    until "$liana" status --connect "$address" >/dev/null 2>&1; do kill -0 "$server" && sleep 0.2; done
fi
"$liana" bench load --address "$address" "${graph[@]}"
token=$(ask OBJ.PUT 4611686018427387000 note first)

clients_in=("${regions[@]}")
during "nothing changes" true
grow_by "${new_regions[0]}"
grow_by "${new_regions[1]}"
during "survive is raised to region" reconfigure survive region
grow_by "${new_regions[2]}"
grow_by "${new_regions[3]}"
during "nothing changes" true
during "a second copy is added" add_second_copy
during "it is dropped" reconfigure copies 1

address=$("$liana" reconfigure file --connect "$address" | sed -n 's/^client = "\(.*\)"/\1/p' | tail -n 1)
clients_in=("${new_regions[@]}")
during "${regions[0]} is retired" reconfigure retire-region "${regions[0]}"
[ "$(ask OBJ.GET 4611686018427387000 SESSION "$token")" = first ] || { echo "error: the first token failed" >&2 && exit 1; }
echo "The token of the first write still reads it, in ${new_regions[3]}."
"$liana" check --connect "$address" | tail -n 1
