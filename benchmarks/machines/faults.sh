#!/usr/bin/env bash
# Offers renders for 230 s under `liana verify`. Run it on every machine, and inject the faults from outside.
#
#   faults.sh FOLDER START RATE      FOLDER is that of serve.sh, and START and RATE are those of offer.sh
#
#   Second      Fault
#    10 to 25   A celebrity's post is read and liked at every follower. This script does that.
#    35 to 55   Cut one region off from the others.
#    80 to 100  Cut the power to a tenth of the servers. Then run serve.sh on them.
#   125         Destroy a server that has a leader. The controller begins to rebuild its replicas a minute later.
#
# Note the faults' times for `liana verify check --faults`. The observer's history is FOLDER/history.jsonl, and is
# complete when this script has ended there. RESULTS/status.txt shows the repair.
. "$(dirname "$0")/common.sh"
folder=$1 start=$2 rate=$3
length=230

observe() {
    # The default of five minutes would only keep the machines waiting.
    "$LIANA" reconfigure --connect "$nearby_follower" repair-after 1m >"$RESULTS/status.txt" 2>&1
    sleep_until $((start - 10))
    "$LIANA" verify --connect "$nearby_follower" --record-only --seconds $((length + 10)) --followers 4 --clients 1 \
        --tickets --no-feed --history "$folder/history.jsonl" >"$RESULTS/verify.log" 2>&1 &
    for ((second = 0; second <= length; second += 10)); do
        sleep_until $((start + second))
        echo "At second $((EPOCHSECONDS - start)):"
        "$LIANA" status --connect "$nearby_follower" || true
    done >>"$RESULTS/status.txt" 2>&1
}

# The region that is cut off serves stale reads meanwhile, and `liana verify` judges how soon they end.
"$here/offer.sh" faults $((start - 5)) 5 "$length" "$rate" --stale-limit 30 &
case $role in
observer) observe ;;
celebrity)
    sleep_until $((start + 10))
    "$LIANA" bench celebrity --address "$nearby_follower" --regions "$region" --no-metrics --renders 8000 --likes 400 \
        --seconds 15 >"$RESULTS/celebrity.txt" 2>&1
    ;;
esac
wait
