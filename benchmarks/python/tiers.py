#!/usr/bin/env python3
"""What the average follower and leader cost: `idle CLUSTER_FILE`, or `fan-out REPORT`."""

import json
import sys
import time
from pathlib import Path
from statistics import mean

from probes import metrics, nodes_in, sum_of

IDLE_SECONDS = 8
METRICS = ("process_cpu_seconds_total", "process_resident_memory_bytes", "liana_peer_connections")


def scrape(address):
    page = metrics(address)
    return [time.monotonic(), *(sum_of(page, name) for name in METRICS)]


def idle(cluster_file):
    nodes = nodes_in(cluster_file)
    before = [scrape(address) for _, address in nodes]
    time.sleep(IDLE_SECONDS)
    after = [scrape(address) for _, address in nodes]
    for role in ("follower", "leader"):
        tier = [(was, now) for node, was, now in zip(nodes, before, after, strict=True) if node[0] == role]
        cores = mean((now[1] - was[1]) / (now[0] - was[0]) for was, now in tier)
        memory, connections = mean(now[2] for _, now in tier) / 2**20, mean(now[3] for _, now in tier)
        print(f"{len(tier)} {role}s, each: {100 * cores:.2f}% of a core, {memory:.0f} MiB, {connections:.1f} connections")


def fan_out(report_file):
    report = json.loads(Path(report_file).read_text())
    seconds, summary = report["seconds"], report["summary"]

    def tier(role):
        return [server for node, server in report["servers"].items() if role in node and server]

    def total(role, counter):
        return sum(server[counter] for server in tier(role)) / seconds

    def each(counter):
        return total("follower", counter) / len(tier("follower"))

    def micros(role):
        return 1e6 * total(role, "cpu_seconds") / summary["renders_per_s"]

    print(
        f"{each('changes'):.1f} changes/s, {each('watermarks'):.0f} watermarks/s,",
        f"{100 * each('hits') / (each('hits') + each('misses')):.1f}% hits,",
        f"{micros('follower'):.0f}+{micros('leader'):.0f} us a render,",
        f"{100 * summary['on_time_worst_region']:.2f}% on time,",
        f"{max(server['peer_connections'] for server in tier('leader')):.0f} connections at a leader",
    )


{"idle": idle, "fan-out": fan_out}[sys.argv[1]](*sys.argv[2:])
