#!/usr/bin/env bash
# Offers renders for 150 s under `liana verify`. Run it on every machine, and inject the faults from outside.
#
#   faults.sh FOLDER START RATE      FOLDER is that of serve.sh, and RATE that of offer.sh. START is second 0.
#
#   Second      Fault
#    15 to 35   Cut one region off from the others.
#    55 to 75   Cut the power to a tenth of the servers. Then run serve.sh on them.
#   100         Destroy a leader's machine. The controller begins to rebuild its replicas once `repair-after` has passed.
#
# Note the faults' times for `liana verify check --faults`. The observer's history is FOLDER/history.jsonl, and is
# complete when this script has ended there. RESULTS/status.txt shows the repair.
#
#   LENGTH     another number of seconds
#   KILLS      words of the form SECOND:NODE, instead of those faults. Each node is killed then, and restarted 20 s before the end.
#              Its RESULTS/faults.txt has the times
. "$(dirname "$0")/common.sh"
folder=$1 start=$2 rate=$3
length=${LENGTH:-150}

observe() {
    sleep_until $((start - 5))
    "$bench" verify --connect "$nearby_follower" --record-only --seconds $((length + 5)) --followers 4 --clients 1 \
        --tickets --no-feed --history "$folder/history.jsonl" >"$RESULTS/verify.log" 2>&1 &
    for ((second = 0; second <= length; second += 10)); do
        sleep_until $((start + second))
        echo "At second $((EPOCHSECONDS - start)):"
        "$LIANA" status --connect "$nearby_follower" || true
    done >>"$RESULTS/status.txt" 2>&1
}

kill_and_restart() {
    sleep_until $((start + $1))
    local killed=$EPOCHREALTIME
    kill -KILL "$(cat "$RESULTS/pids/node")"
    rm "$RESULTS/pids/node"
    # `liana verify` ends by reading every item back at every follower.
    sleep_until $((start + length - 20))
    "$here/serve.sh" "$folder"
    echo "$killed $EPOCHREALTIME kill $node" >"$RESULTS/faults.txt"
}

for word in ${KILLS:-}; do
    [ "${word#*:}" != "$node" ] || kill_and_restart "${word%:*}" &
done

# The region that is cut off serves stale reads meanwhile, and `liana verify` judges how soon they end.
"$here/offer.sh" faults $((start - 6)) 3 "$length" "$rate" --stale-limit 30 &
[ "$role" != observer ] || observe
wait
