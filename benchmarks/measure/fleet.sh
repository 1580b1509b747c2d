#!/usr/bin/env bash
# A fleet's routine, at 70% of its highest rate and under `liana verify`: every node is upgraded, the followers are halved,
# leaders die for good while others restart, leaders are added, and the followers are doubled. Nothing is repaired by hand.
# It fails unless each region has 99.9% of its renders on time, every promise holds, and every shard ends with all of its copies.
#
#   LEADERS     in each of five regions                                 12
#   FOLLOWERS   in each region, with as many seats again                8
#   OLD         the previous format's program                           the one that scripts/build-previous.sh builds
#   LENGTH      the seconds of `liana verify`, which must outlast the steps   540
#   KEEP        if set, the logs, the history and the reports are not deleted
. "$(dirname "$0")/../lib/measure.sh"

leaders=${LEADERS:-12} followers=${FOLLOWERS:-8} length=${LENGTH:-540}
regions=(virginia oregon frankfurt singapore sao-paulo)
dev=$scratch/dev
DEV_FLAGS="--leaders $leaders --followers $((2 * followers)) --copies 2 --threads 1 ${DEV_FLAGS:-}"
export LIANA_CONNECT=127.0.0.1:$port
ulimit -n "$(ulimit -Hn)"
[ -n "${OLD:-}" ] || scripts/build-previous.sh
old=${OLD:-$liana-previous}
trap 'trap "" INT TERM; touch "$scratch/done"; kill ${verifier:-} 2>/dev/null || true; stop_server; wait; ${KEEP:+:} rm -rf "$scratch"' EXIT
[ -z "${KEEP:-}" ] || echo "The files are in $scratch."

fail() { echo "error: $*" >&2 && exit 1; }
everywhere() { echo "${regions[@]/%/-$1}"; }

step() {
    echo "$EPOCHSECONDS $*" >>"$scratch/steps"
    echo "== $((SECONDS - began)) s: $*"
}

await() {
    local deadline=$((SECONDS + 120))
    until "$@" >"$scratch/awaited" 2>&1; do
        ((SECONDS < deadline)) || fail "\`$*\` still fails: $(cat "$scratch/awaited")"
        sleep 0.2
    done
}

status_says() {
    { "$liana" status || true; } | tee /dev/stderr | grep "$1"
}

await_nodes() { await status_says "with $1 nodes on"; }

# The load generator reads the slots once, while a client does so every few seconds. So each of a series of them offers five seconds.
offer_until_done() {
    local start
    for ((start = EPOCHSECONDS + 2; ; start += 5)); do
        while ((EPOCHSECONDS < start - 1)); do sleep 0.05; done
        [ ! -e "$scratch/done" ] || break
        offer_from "$start" &
    done
    wait
}

# The follower through which the others are discovered is one that is not being restarted.
offer_from() {
    "$liana" bench run --address "$(cat "$scratch/seed")" "${graph[@]}" "${client_flags[@]}" --threads "$threads" --no-metrics \
        --rate $((peak * 70 / 100)) --start-at "$1" --warm-up 0 --seconds 5 --json "$scratch/load/$1.json" >"$scratch/load/$1.txt" 2>&1 ||
        cat "$scratch/load/$1.txt" >>"$scratch/load-errors"
}

# field NODE KEY prints one of the node's settings.
field() {
    sed -n "/^name = \"$1\"/,/^\$/s/^$2 = \"\(.*\)\"/\1/p" "$dev/cluster.toml"
}

discover_through() {
    field "$1" client >"$scratch/next-seed" && mv "$scratch/next-seed" "$scratch/seed"
}

# note_outage SINCE NODE... tells `liana verify` that the nodes were down until now.
note_outage() {
    local nodes=${*:2}
    echo "$1 $EPOCHREALTIME kill ${nodes// /,}" >>"$scratch/faults"
}

restart() {
    local node since=$EPOCHREALTIME
    stop_nodes "$@"
    for node; do fault start "$node" --program "$liana"; done
    for node; do await curl --silent --fail "http://$(field "$node" http)/ready"; done
    note_outage "$since" "$@"
}

# The old program cannot answer --may-stop, so the runbook waits for the plain status.
upgrade() {
    local number node
    for number in $(seq "$leaders"); do
        for node in $(everywhere "leader-$number"); do
            await "$liana" status
            restart "$node"
        done
    done
    step "every follower is upgraded"
    for number in $(seq $((2 * followers))); do
        await "$liana" status
        restart $(everywhere "follower-$number")
        discover_through virginia-follower-1
    done
    step "the upgrade is finalised, and seats are declared"
    await "$liana" status
    "$liana" upgrade finalize | tail -n 1
}

seat_numbers() { seq $((followers + 1)) $((2 * followers)); }

declare_seats() {
    local number seat
    for number in $(seat_numbers); do
        for seat in $(everywhere "follower-$number"); do
            "$liana" reconfigure add "$seat" --seat --role follower --region "$(field "$seat" region)" --address "$(field "$seat" client)" \
                --http "$(field "$seat" http)" --cluster-address "$(field "$seat" cluster_client)" --write "$scratch/$seat.toml" >/dev/null
        done
    done
}

# lose DEAD OTHER... kills a leader for good, and restarts the others while the cluster repairs itself.
lose() {
    local node since=$EPOCHREALTIME
    fault kill "$1"
    rm -r "$dev/$1/data"
    for node in "${@:2}"; do
        await "$liana" status --may-stop "$node"
        restart "$node"
    done
    await status_says "^$1 .* rebuilt"
    note_outage "$since" "$1"
    echo "$1 was rebuilt within $((EPOCHSECONDS + 1 - ${since%.*})) s."
}

peak=${RATE:-}
if [ -z "$peak" ]; then
    start_and_load
    find_peak
    delete_cluster
fi

# `liana dev` itself is of the new release, because it must add nodes after the upgrade.
DEV_FLAGS+=" --format 13"
start_and_load
for region in "${regions[@]}"; do fault kill "$region"; done
for region in "${regions[@]}"; do fault start "$region" --program "$old"; done
await "$liana" status
offer 70 20 --no-metrics >/dev/null

mkdir "$scratch/load"
: >"$scratch/faults"
"$liana" verify --connect "$LIANA_CONNECT" --seconds "$length" --followers 2 --clients 1 --pause-ms 100 \
    --history "$scratch/history.jsonl" --faults "$scratch/faults" >"$scratch/verify" 2>&1 &
verifier=$!
await grep 'sending load' "$scratch/verify"
began=$SECONDS
discover_through "virginia-follower-$((2 * followers))"
offer_until_done &
generator=$!

step "nothing changes"
sleep 12
step "every leader is upgraded"
upgrade
declare_seats
"$liana" reconfigure repair-after 5s >/dev/null

step "the followers are halved"
since=$EPOCHREALTIME
for number in $(seat_numbers); do
    stop_nodes $(everywhere "follower-$number")
    sleep 2
done
await "$liana" status
await_nodes $((5 * (leaders + followers)))
note_outage "$since" $(for number in $(seat_numbers); do everywhere "follower-$number"; done)

# Promise 6 covers a failover only after six seconds without another fault.
step "a leader dies for good"
sleep 8
lose frankfurt-leader-2

step "three more die for good, and nine restart"
lose virginia-leader-1 virginia-leader-2 oregon-leader-1 frankfurt-leader-1
lose oregon-leader-2 oregon-leader-3 virginia-leader-3 sao-paulo-leader-2
lose singapore-leader-3 singapore-leader-1 frankfurt-leader-3 sao-paulo-leader-3

step "five leaders are added"
for region in "${regions[@]}"; do fault add "$region" leader; done
"$liana" reconfigure resume | tail -n 1

step "the followers are doubled"
for number in $(seat_numbers); do
    for seat in $(everywhere "follower-$number"); do fault start "$seat"; done
    sleep 2
done
await_nodes $((5 * (leaders + 1 + 2 * followers) - 4))
# A seat gains its slots in four steps or more, which are four seconds apart.
sleep 20

step "the end"
failed=0
((SECONDS - began < length)) || { echo "error: the steps took longer than LENGTH" >&2 && failed=1; }
touch "$scratch/done"
wait $generator
# The status itself fails, because nobody has removed the dead leaders.
"$liana" status --json >"$scratch/status.json" 2>/dev/null || true
benchmarks/python/fleet.py "$scratch" || failed=1
! cat "$scratch/load-errors" 2>/dev/null || failed=1
wait $verifier || failed=1
sed -n '/kept\|VIOLATED/,$p' "$scratch/verify"
"$liana" check 2>&1 | tail -n 2 || failed=1
exit $failed
