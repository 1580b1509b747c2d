#!/usr/bin/env bash
# One post with a million likes, read and liked at every follower of five regions.
#
#   FOLLOWERS   for each region; one cluster for each number   2 40
#   RENDERS     of the post, a second; each is three reads     1,000,000
#   LIKED       how many likes it starts with                  1,000,000
. "$(dirname "$0")/../lib/large-cluster.sh"

renders=${RENDERS:-1000000}
post() { "$liana" bench celebrity "${address[@]}" --liked "${LIKED:-1000000}" "$@"; }
ordinary() {
    "$liana" bench run "${address[@]}" --users 5000 --route --connections 1 --rate 5000 "$@" |
        awk '$1 == "all" { print "ordinary:  " $2 "/s, " $3 " on time, p50 " $5 " ms, p99 " $6 " ms" }'
}

# restart empties every cache.
restart() {
    stop_server
    start_server dev --dir "$scratch/dev" --port "$port" --followers "$followers" --leaders 6 >/dev/null
}

for followers in ${FOLLOWERS:-2 40}; do
    fresh_cluster --followers "$followers" --leaders 6
    post --load
    post --load --post 2 --inverse
    "$liana" bench load "${address[@]}" --users 5000 >/dev/null

    restart
    echo "-- The post suddenly becomes hot, while the caches are cold"
    post --renders "$renders" --seconds 5

    echo "-- Ordinary traffic, alone and then beside the post"
    ordinary --warm-up 10 --seconds 5
    for _ in 1 2 3; do
        ordinary --warm-up 0 --seconds 5 &
        post --renders "$renders" --seconds 6 | grep '^renders'
        wait $!
    done

    echo "-- Likes: 1,000, 10,000 and 50,000 a second, and then with an inverse"
    for flags in 1000 10000 50000 "30000 --post 2 --inverse" "50000 --post 2 --inverse"; do
        post --renders 50000 --warm-up 2 --seconds 5 --likes $flags | grep -v '^servers'
    done

    echo "-- Did I like this? Of the hot post; and of one that nobody has read or liked, for 2 s and then 4 more"
    post --renders 50000 --link-checks 50000 --seconds 4
    restart
    post --renders 50000 --link-checks 50000 --seconds 2
    post --renders 50000 --link-checks 50000 --seconds 4
done
