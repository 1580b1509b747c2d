#!/usr/bin/env bash
# In five regions: the rate of loading the feed benchmark's graph, a single write's latency beside the round trip that it must
# make, the rate of importing links through one region, and 50,000 likes a second, with an inverse, of one post.
#
#   LINKS   to import    2000000
. "$(dirname "$0")/../lib/measure.sh"

start_empty() {
    delete_cluster
    start_cluster >/dev/null
}

start_and_load
start_empty

python3 - "$scratch/dev/cluster.toml" <<'PYTHON'
import socket, statistics, sys, time, tomllib

with open(sys.argv[1], "rb") as file:
    cluster = tomllib.load(file)
for region, trips in zip(cluster["regions"], cluster["rtt_ms"]):
    host, port = next(n["client"] for n in cluster["node"] if n["region"] == region and "client" in n).rsplit(":", 1)
    stream, times = socket.create_connection((host, int(port))).makefile("rwb"), []
    for _ in range(31):
        began = time.perf_counter()
        stream.write(b"OBJ.ADD post hello\r\n")
        stream.flush()
        assert stream.readline() == b"*3\r\n" and all(stream.readline() for _ in range(4))
        times.append(1000 * (time.perf_counter() - began))
    # The write's primary is in this region, and a majority of five is this region and the two nearest.
    print(f"{region}: p50 {statistics.median(times):.1f} ms, for a round trip of {sorted(trips)[2]:.0f} ms")
PYTHON

awk -v links="${LINKS:-2000000}" 'BEGIN { print "id1,id2"; for (i = 0; i < links; i++) print int(links / 10 * rand() ^ 2) "," i }' \
    >"$scratch/links.csv"
"$liana" import --connect "127.0.0.1:$port" --links follows --no-inverse "$scratch/links.csv"

start_empty
post=("$liana" bench celebrity --address "127.0.0.1:$port" --inverse)
"${post[@]}" --load
"${post[@]}" --renders 50000 --likes 50000 --warm-up 2 --seconds 8
