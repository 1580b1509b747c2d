#!/usr/bin/env bash
# The whole main job at once: a fleet's clients, two copies of a deep store that is read with direct I/O, and all five regions'
# writes. It prints one region's CPU for a render. It needs root, for control groups. docs/benchmarks.md has the method.
#
#   TRIALS         words of the form SHAPE:RATE[:EVENT][/SECONDS], which run in turn        "proxy:24000 proxy:36000+"
#                  SHAPE is proxy, plans, batch, or reads, which batches and writes nothing.
#                  A RATE that ends in + rises in short steps until two in a row are late.
#                  EVENT is kill-leader or kill-follower, a third of the way through. That node stays down.
#                  Or it is perf-leaders, perf-followers or perf-proxies, which records a profile in RESULTS.
#                  SECONDS is 60 by default, since compactions need that long to average out.
#   FOLLOWERS      each has a thread and a core                                             an eighth of the cores
#   FOLLOWER_MIB   the followers' memory together                                           205, a quarter of the graph
#   WORKERS        each leader's workers                                                    an eighth of the cores, at least 2
#   LEADER_CORES   the cores that the two leaders share                                     a quarter of them, at least 2
#   FILL           seconds for which the caches are filled before the first trial           40
#   SERVER         another build of liana for the nodes and the proxies
#   LOADED         a folder that keeps the loaded and aged cluster, from which each later run starts. It takes 9 GB
#   RESULTS        a folder for each trial's counters, as results.jsonl, and the nodes' logs
#   PORT           the first of a thousand ports                                            15000
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh

cc -O2 -shared -fPIC -o "$scratch/fold_ports.so" benchmarks/lib/fold_ports.c
python3 -B benchmarks/python/together.py "$liana" "${SERVER:-$liana}" "$scratch"
