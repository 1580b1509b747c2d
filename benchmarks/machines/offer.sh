#!/usr/bin/env bash
# Runs one trial after another, and records each machine's stalls and sockets. Run it on every machine, with the same arguments.
#
#   offer.sh NAME START WARM_UP SECONDS "RATE..." [flags of `liana bench run`]
#
# START is a Unix time, and a RATE is in renders a second for each node. The reports are RESULTS/NAME-STEP-RATE.json.
# A RATE of 0 measures the idle cluster.
. "$(dirname "$0")/common.sh"
name=$1 start=$2 warm_up=$3 seconds=$4 rates=$5
shift 5

# A trial's late answers must have arrived before the next trial begins.
pause=3
# Most of a generator's cores are left to handle its packets, which would otherwise delay the renders.
threads=$(((cores + 3) / 4))
step=0
for rate in $rates; do
    trial=$RESULTS/$name-$((++step))-$rate
    case $role-$rate in
    generator-0) flags=() ;;
    generator-*) flags=(--rate $((rate * nodes_in_region)) --part "$(part_among " $region generator ")" --threads "$threads" --no-metrics) ;;
    observer-*) flags=(--rate 1) ;;
    *) flags=() ;;
    esac
    "$here/record_stalls.py" $((start + warm_up)) "$seconds" >"$trial.stalls" &
    [ "$role" != server ] || "$here/count_sockets.py" $((start + warm_up + 2)) >"$trial.sockets" &
    if ((${#flags[@]})); then
        "$LIANA" bench run "${graph[@]}" "${flags[@]}" --start-at "$start" --warm-up "$warm_up" --seconds "$seconds" \
            --json "$trial.json" "$@" >"$trial.txt" 2>&1 &
    fi
    start=$((start + warm_up + seconds + pause))
    sleep_until $((start - 2))
done
wait
