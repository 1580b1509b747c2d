#!/usr/bin/env bash
# Each node's connections and packets as a cluster of five regions grows: idle, under feed renders, and with a region cut off.
# Every node is a process in a network namespace of its own, so this needs Linux and root.
#
#   NODES    one cluster for each number, which must be a multiple of 25          25 100 250
#   SLOW     how many times slower than real time the cluster runs                 one for each 60 nodes, rounded up
#   RATE     renders a second for each node, or 0 for no load                      100
#   CUT      1 to cut a region off at the end, and 0 not to                        1
#   LIANA    the binary                                                            target/release/liana
set -euo pipefail
cd "$(dirname "$0")/../.."

for nodes in ${NODES:-25 100 250}; do
    NODES=$nodes SLOW=${SLOW:-$(((nodes + 59) / 60))} PYTHONPATH=testing:testing/defects \
        python3 -B benchmarks/python/packets.py "${LIANA:-target/release/liana}"
done
