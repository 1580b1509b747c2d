#!/usr/bin/env bash
# Upgrades a cluster from the previous format's build to this one, rolls it back, upgrades it again and finalises, all under
# the feed benchmark and `liana verify`. It fails on a wrong answer, a broken promise, or a step that does not behave as
# docs/operate/runbook.md says.
#
#   OLD, LIANA   the two programs                   those that scripts/build-previous.sh builds
#   PORT         the first of a thousand ports      8000
#   RATE         renders a second                   3000
#   DEV_FLAGS    more flags for `liana dev`         three regions, each with two copies and two followers
#   SECONDS_OF_LOAD  must outlast the steps         120
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh

new=$liana
old=${OLD:-$new-previous}
follower=127.0.0.1:${PORT:-8000}
dev=$scratch/dev
graph=(--address "$follower" --users 3000)

step() { echo && echo "== $*"; }
fail() { echo "error: $*" >&2 && exit 1; }
upgrade() { "$new" upgrade "$@" --connect "$follower"; }
nodes() { sed -n 's/^name = "\(.*\)"/\1/p' "$dev/cluster.toml"; }

await_healthy() {
    for _ in $(seq 300); do "$new" status --connect "$follower" >"$scratch/status" 2>&1 && return; sleep 0.2; done
    fail "the cluster did not become healthy: $(cat "$scratch/status")"
}

# restart NODE PROGRAM [COMMAND...] replaces the node's program, and runs the command while the node is down. It tells
# `liana verify` when that was.
restart() {
    local began=$EPOCHREALTIME
    stop_nodes "$1"
    "${@:3}"
    "$new" fault --dir "$dev" start "$1" --program "$2"
    await_healthy
    echo "$began $EPOCHREALTIME kill $1" >>"$scratch/faults"
}

roll() {
    local node
    for node in "${@:2}"; do restart "$node" "$1"; done
    upgrade status
}

expect_folders_in_format() {
    ! grep -L "^format = $1\$" "$dev"/*/data/identity.toml | grep . || fail "those folders are not in format $1"
}

bytes_and_times() { (cd "$1" && find . -exec stat -c '%n %y' {} + && find . -type f -exec cksum {} +) | sort; }

expect_old_program_to_refuse() {
    local data=$dev/$1/data before
    before=$(bytes_and_times "$data")
    ! timeout 10 "$old" serve --cluster "$dev/cluster.toml" --node "$1" --data "$data" 2>"$scratch/refusal" || fail "it ran"
    grep 'this program knows only' "$scratch/refusal" || fail "it did not refuse the format: $(cat "$scratch/refusal")"
    [ "$(bytes_and_times "$data")" = "$before" ] || fail "the old program touched $data"
}

# A leader with an empty folder still has its record of the config, beside the cluster file. Without that too, nothing tells
# the old program that it is too old until it greets its peers.
expect_peers_to_refuse_old_program() {
    ! timeout 10 "$old" serve --cluster "$dev/cluster.toml" --node "$1" --data "$scratch/empty" 2>"$scratch/refusal" || fail "it ran"
    grep 'the cluster is in format' "$scratch/refusal" || fail "it ignored its record: $(cat "$scratch/refusal")"
    cp "$dev/cluster.toml" "$scratch/first.toml"
    "$old" serve --cluster "$scratch/first.toml" --node "$1" --data "$scratch/empty" 2>"$scratch/refusal" &
    for _ in $(seq 100); do grep -q 'run a newer release on this node' "$scratch/refusal" && break; sleep 0.1; done
    kill $! && wait $!
    grep -m1 'run a newer release on this node' "$scratch/refusal" || fail "its peers did not refuse it"
}

step "Start a cluster with the old program, and put it under load"
liana=$old start_server dev --dir "$dev" --port "${follower#*:}" --threads 1 \
    ${DEV_FLAGS:---regions virginia,oregon,frankfurt --copies 2 --leader-memory 64MiB --follower-memory 32MiB}
"$old" bench load "${graph[@]}"
upgrade status
old_format=$(sed -n 's/^format = //p' "$dev/cluster.toml")
: >"$scratch/faults"
seconds=${SECONDS_OF_LOAD:-120}
"$new" bench run "${graph[@]}" --route --no-metrics --rate "${RATE:-3000}" --seconds "$seconds" >"$scratch/bench" 2>&1 &
bench=$!
"$new" verify --connect "$follower" --seconds "$seconds" --clients 1 --history "$scratch/history.jsonl" \
    --faults "$scratch/faults" >"$scratch/verify" 2>&1 &
verify=$!
# The id of a job that has ended may have gone to another process.
running() { jobs -pr | grep -x "$@"; }
trap 'kill $(running -e $bench -e $verify) 2>/dev/null || true; stop_server; rm -rf "$scratch"' EXIT
sleep 5
began=$SECONDS

all=($(nodes))
step "Upgrade all nodes but one. Finalising is refused"
roll "$new" "${all[@]:1}"
! upgrade finalize || fail "an upgrade was finalised while a node ran the old program"

step "Upgrade the last node"
roll "$new" "${all[0]}"
expect_folders_in_format "$old_format"

step "Roll every node back"
roll "$old" "${all[@]}"

step "Upgrade every node again, and finalise"
roll "$new" "${all[@]}"
! "$old" upgrade finalize --connect "$follower" || fail "the old program claimed to have finalised the upgrade"
upgrade finalize
upgrade status
expect_folders_in_format $((old_format + 1))

step "The old program is now refused, and touches nothing"
restart "${all[0]}" "$new" expect_old_program_to_refuse "${all[0]}"
restart "${all[-1]}" "$new" expect_peers_to_refuse_old_program "${all[-1]}"

step "The steps took $((SECONDS - began)) s. The load and the checks end after $seconds s"
[ -n "$(running $bench)" ] || fail "the load ended before the steps did: $(cat "$scratch/bench")"
status=0
wait $bench || status=1
wait $verify || status=1
cat "$scratch/bench" "$scratch/verify"
"$new" check --connect "$follower"
exit $status
