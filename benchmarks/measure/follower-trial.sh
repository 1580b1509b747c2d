#!/usr/bin/env bash
# Trials of a follower on many cores. VARIANTS lists the settings of X_PF, X_GAP, X_SLEEP, X_ALL and X_SPINS to compare.
liana_only=yes
. "$(dirname "$0")/../lib/compare.sh"
. benchmarks/lib/nodes.sh

export LIANA_SAVED_CACHE=none
many=${CORES:-16}
objects=${OBJECTS:-750000}
lists=20000
shapes=${SHAPES:-one threads processes}
reserve_cores "$many"
others=$((cores - many))

# start_followers CORES starts every follower afresh: the first on those cores, and each other on one of its own.
start_followers() {
    start_node follower-1 "$1" --memory 120MiB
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
    [ -z "${PERF:-}" ] || (sleep 1.2; perf record -q -e cpu-clock -F 2000 -o $PERF-$1 -p ${pids[follower-1]} -- sleep 2.5) &
    record "$1" "$(render "$2" "${@:4}" --seconds 3)"
}

# One leader serves all runs. Its cache holds everything, so that the followers are what is measured.
describe_cluster 1 64
start_node leader-1 "$unpinned" --threads $(((others + 3) / 4)) --memory 4GiB
start_followers "$pinned"
"$liana" bench fill --address "127.0.0.1:$port" --items objects --ids "$objects"
"$liana" bench fill --address "127.0.0.1:$port" --items lists --ids "$lists"

for _ in $(seq "$runs"); do for v in $VARIANTS; do
  export X_PF=0 X_GAP=0 X_SLEEP=0 X_SPINS=1 X_ALL=0; export ${v//,/ }
  start_node follower-1 "$pinned" --memory 120MiB; await_nodes
  load=(--connections $((32 * many)) --threads $((others * 5 / 8)))
  render 1 "${load[@]}" --in-flight 4 --seconds 3 >/dev/null
  [ -z "${PERF:-}" ] || (sleep 1.2; perf record -q -e cpu-clock -F 2000 -o $PERF-$v -p ${pids[follower-1]} -- sleep 1.5) &
  record "$v" "$(render 1 "${load[@]}" --seconds 2) | $(render 1 --connections $((16*many)) --threads $((others * 5 / 8)) --in-flight 1 --seconds 1)"
done; done
