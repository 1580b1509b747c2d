# Sourced after compare.sh. It runs one leader and its followers as they run in production, connected directly.
# `liana dev` puts a TCP proxy between its nodes, which adds two wake-ups to each round trip and limits a connection's rate.

declare -A pids
cluster=$scratch/cluster.toml

# describe_cluster FOLLOWERS SHARDS writes the cluster file, and sets $addresses to those of the followers.
describe_cluster() {
    local list=()
    for number in $(seq 0 $(($1 - 1))); do list+=("127.0.0.1:$((port + 2 * number))"); done
    addresses=$(IFS=, && echo "${list[*]}")
    "$liana" init --cluster "$cluster" --insecure --survive nothing --shards "$2" \
        --leader "local=127.0.0.1:$((port + 800))" "${list[@]/#/--follower=local=}" >/dev/null
}

# last_cores N names the machine's last N cores, as taskset takes them.
last_cores() { echo "$((cores - $1))-$((cores - 1))"; }

# start_node NAME CORES FLAGS... starts or restarts a node, such as leader-1, and sets ${pids[NAME]}.
start_node() {
    if [ -n "${pids[$1]:-}" ]; then
        kill "${pids[$1]}"
        wait "${pids[$1]}"
    fi
    : >"$scratch/$1.log"
    taskset -c "$2" "$liana" serve --cluster "$cluster" --node "local-$1" --data "$scratch/$1" "${@:3}" \
        >>"$scratch/$1.log" 2>&1 &
    pids[$1]=$!
    other_servers+=($!)
}

# await_nodes bootstraps the cluster the first time, and waits until every node is ready.
await_nodes() {
    [ -n "${is_bootstrapped:-}" ] || "$liana" bootstrap --cluster "$cluster" >/dev/null
    is_bootstrapped=yes
    for name in "${!pids[@]}"; do await_line ' ready$' "$scratch/$name.log"; done
}

# show_threads NAME... waits for a load to warm up, and then prints how busy those nodes' threads are over two seconds.
show_threads() {
    sleep 1.5
    for name in "$@"; do
        top -bH -n 2 -d 2 -w 200 -p "${pids[$name]}" | awk -v node="$name" -v main="${pids[$name]}" '
            /^top/ { sample++ }
            sample == 2 && $1 ~ /^[0-9]+$/ && $1 != main && $9 >= 3 { sum[$NF] += $9; if ($9 > most[$NF]) most[$NF] = $9 }
            END {
                for (name in sum) line = line sprintf(" %s %.0f%% (%.0f%%)", name, sum[name], most[name])
                print "    " node ", all threads (and the busiest):" line
            }' &
    done
    wait
}
