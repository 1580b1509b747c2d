#!/usr/bin/env bash
# One post with a million likes, read and liked at every follower of five regions.
#
#   FOLLOWERS   for each region; one cluster for each number   2 40
#   RENDERS     of the post, a second; each is three reads     1,000,000
#   LIKED       how many likes it starts with                  1,000,000
. "$(dirname "$0")/scale.sh"

renders=${RENDERS:-1000000}
post() { "$liana" bench celebrity "${address[@]}" --liked "${LIKED:-1000000}" --threads 2 "$@"; }
ordinary() {
    "$liana" bench run "${address[@]}" --users 5000 --route --connections 1 --rate 5000 "$@" |
        awk '$1 == "all" { print "ordinary:  " $2 "/s, " $3 " on time, p50 " $5 " ms, p99 " $6 " ms" }'
}

for followers in ${FOLLOWERS:-2 40}; do
    fresh_cluster --followers "$followers" --leaders 6
    post --load
    post --load --post 2 --inverse
    "$liana" bench load "${address[@]}" --users 5000 >/dev/null

    # A restart empties every cache.
    stop_server
    start_server dev --dir "$scratch/dev" --port "$port" --followers "$followers" --leaders 6 >/dev/null
    echo "-- Hot without warning, on cold followers"
    post --renders "$renders" --seconds 5

    echo "-- Ordinary traffic, alone and then beside the post"
    ordinary --warm-up 10 --seconds 6
    ordinary --seconds 6 &
    post --renders "$renders" --seconds 9
    wait $!

    echo "-- Likes: 1,000, 10,000 and 50,000 a second, and then with an inverse"
    for flags in 1000 10000 50000 "30000 --post 2 --inverse" "50000 --post 2 --inverse"; do
        post --renders 50000 --warm-up 2 --seconds 5 --likes $flags | grep -v '^servers'
    done

    sleep 5
    echo "-- Did I like this? From the first question, and once the list has a roster"
    post --renders 50000 --questions 50000 --seconds 2
    post --renders 50000 --questions 50000 --seconds 4
done
