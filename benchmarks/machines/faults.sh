#!/usr/bin/env bash
# Offers renders for 280 s under `liana verify`, through one fault after another. Start the nodes with the previous
# format's binary (scripts/build-previous.sh), and run this on every machine with the present one as LIANA.
#
#   faults.sh FOLDER START RATE      FOLDER is that of serve.sh, and START and RATE are those of offer.sh
#
#   Second      Fault
#    10 to 25   A celebrity's post is read and liked at every follower.
#    35 to 55   Cut one region off from the others, from outside.
#    75 to 95   Cut the power to the machines of the upgrade's first wave, from outside. Then run serve.sh on them.
#   120 to 130  A leader is killed, and comes back with an empty disk.
#   155 to 255  The machines are upgraded in ten waves.
#   265         The upgrade is finalised.
#
# Each machine lists its own faults in RESULTS/faults, from which `faults.py` makes the file that `liana verify check` needs.
# The observer's history is FOLDER/history.jsonl, and is complete when this script has ended there.
. "$(dirname "$0")/common.sh"
folder=$1 start=$2 rate=$3
length=280

# restart KIND SIGNAL DOWN_UNTIL NODE... stops nodes, starts them again, and lists the fault.
restart() {
    local kind=$1 signal=$2 down_until=$3 began=$EPOCHREALTIME nodes
    nodes=$(IFS='|' && echo "${*:4}")
    pkill "-$signal" -f -- "--node ($nodes) " || true
    while pgrep -f -- "--node ($nodes) " >/dev/null; do sleep 0.05; done
    [ "$kind" != empty-disk ] || rm -r "${folder:?}/$4"
    sleep_until "$down_until"
    "$here/serve.sh" "$folder"
    echo "$began $EPOCHREALTIME $kind ${nodes//|/,}" >>"$RESULTS/faults"
}

replace_a_leader() {
    own_nodes | grep -qx oregon-leader-2 || return 0
    sleep_until $((start + 120))
    LIANA=$(readlink "/proc/$(pgrep -f -- '--node oregon-leader-2 ')/exe" | cut -d" " -f1) restart empty-disk KILL $((start + 130)) oregon-leader-2
}

# A shard's replicas are on neighbouring leaders, which have the same numbers in every region. So each region's waves
# are offset by two machines, and a wave takes few of any shard's voters.
upgrade() {
    local place region_number
    place=$(part_among " $region server ")
    region_number=$(awk '!seen[$2]++ { print $2 }' "$machines" | grep -nx "$region")
    sleep_until $((start + 155 + 10 * ((${place%/*} + 2 * ${region_number%:*}) % 10)))
    restart kill TERM 0 $(own_nodes)
}

observe() {
    sleep_until $((start - 10))
    "$LIANA" verify --connect "$nearby_follower" --record-only --seconds $((length + 10)) --followers 4 --clients 1 \
        --tickets --no-feed --history "$folder/history.jsonl" >"$RESULTS/verify.log" 2>&1 &
    sleep_until $((start + 265))
    "$LIANA" upgrade finalize --connect "$nearby_follower" >"$RESULTS/finalize.txt" 2>&1 || true
    wait $!
}

# The region that is cut off serves stale reads meanwhile, and `liana verify` judges how soon they end.
"$here/offer.sh" faults $((start - 5)) 5 "$length" "$rate" --stale-limit 30 &
case $role in
server) replace_a_leader && upgrade ;;
observer) observe ;;
celebrity)
    sleep_until $((start + 10))
    "$LIANA" bench celebrity --address "$nearby_follower" --regions "$region" --no-metrics --renders 8000 --likes 400 \
        --seconds 15 >"$RESULTS/celebrity.txt" 2>&1
    ;;
esac
wait
