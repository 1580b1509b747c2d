#!/usr/bin/env bash
# One follower on many cores, against as many followers of one thread on the same cores, and against itself on one. About 5% of the
# reads miss, and there is one write for every 500 items read. Every answer is checked. The leader and the load generators share the
# other cores, and need about as many as the followers have. The figures are renders a second for each core that the followers keep busy.
#
#   CORES     16
#   OBJECTS   1500000; each cache has room for about half
#   SHAPES    which of "one threads processes" to run
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh

export LIANA_SAVED_CACHE=none
many=${CORES:-16}
objects=${OBJECTS:-1500000}
lists=20000
shapes=${SHAPES:-one threads processes}
reserve_cores "$many"
others=$((cores - many))

# start_followers CORES starts every follower afresh: the first on those cores, and each other on one of its own.
start_followers() {
    start_node follower-1 "$1" --memory 240MiB
    for number in $(seq 2 "$many"); do start_node "follower-$number" $((cores - number)) --memory 240MiB; done
    await_nodes
}

# render FOLLOWERS FLAGS... loads each of the first FOLLOWERS at once, and prints their figure.
render() {
    local number jobs=()
    for number in $(seq "$1"); do
        "$liana" bench hits --address "127.0.0.1:$((port + 2 * number - 2))" --pid "${pids[follower-$number]}" \
            --ids "$objects" --lists "$lists" --skew 0.88 --misses --writes 20 "${@:2}" &
        jobs+=($!)
    done >"$scratch/lines"
    for number in "${jobs[@]}"; do wait "$number"; done
    # Each load generator sees the misses of all followers.
    awk '{ renders += $1; for (i = 1; i < NF; i++) { if ($(i + 1) == "server") busy += $i; if ($(i + 1) == "misses,") missed += $i * $1 } }
        END { printf "%.0f for each core: %.0f on %.1f cores, with %.1f%% misses\n", renders / busy, renders, busy, missed / renders / NR }' "$scratch/lines"
}

# measure NAME FOLLOWERS SECONDS FLAGS... warms the followers up for that long first.
measure() {
    # A cold follower misses most items, and would shed some if all the renders were in flight at once.
    render "$2" "${@:4}" --in-flight 2 --seconds "$3" >/dev/null
    show_threads leader-1 follower-1 &
    record "$1" "$(render "$2" "${@:4}" --seconds 3)"
}

# One leader serves all runs. Its cache holds everything, so that the followers are what is measured.
describe_cluster "$many" 64
start_node leader-1 "$unpinned" --threads $(((others + 3) / 4)) --memory 4GiB
start_followers "$pinned"
"$liana" bench fill --address "127.0.0.1:$port" --items objects --ids "$objects"
"$liana" bench fill --address "127.0.0.1:$port" --items lists --ids "$lists"

for _ in $(seq "$runs"); do
    for shape in $shapes; do
        case $shape in
        one)
            start_followers "$(last_cores 1)"
            measure one 1 12 --connections 32 --threads 2
            ;;
        threads)
            start_followers "$pinned"
            measure threads 1 5 --connections $((32 * many)) --threads $((others * 5 / 8))
            ;;
        processes)
            start_followers "$(last_cores 1)"
            measure processes "$many" 30 --connections 32 --threads 1
            ;;
        esac
    done
done
for shape in one processes; do
    if [[ $shapes == *threads* && $shapes == *$shape* ]]; then ratio threads "$shape"; fi
done
