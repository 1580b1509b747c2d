#!/usr/bin/env python3
"""One run of shards.sh. Arguments: the number of shards, the port, and the cluster's folder."""

import os
import pathlib
import random
import signal
import sys
import time
import tomllib

from open_loop import has_result, offer, offer_together
from probes import cpu_seconds, metrics, proc_field, sum_of

shards, port, folder = int(sys.argv[1]), int(sys.argv[2]), pathlib.Path(sys.argv[3])
WRITES, READS, SECONDS = 200, 2000, 20
nodes = tomllib.loads((folder / "cluster.toml").read_text())["node"]
leaders = [node for node in nodes if node["role"] == "leader"]
pids = {node["name"]: int((folder / node["name"] / "pid").read_text()) for node in nodes}


def field(node, file, name):
    return proc_field(f"/proc/{pids[node['name']]}/{file}", name)


def bytes_sent(node):
    return sum_of(metrics(node["http"]), "liana_peer_sent_bytes_total")


def counters():
    """The average leader's CPU, bytes sent and bytes written, and the CPU of the follower that takes the load."""
    of_each = [(cpu_seconds(pids[n["name"]]), bytes_sent(n), field(n, "io", "write_bytes")) for n in leaders]
    return [sum(column) / len(leaders) for column in zip(*of_each)] + [cpu_seconds(pids[nodes[0]["name"]])]


def measure(name, work):
    before, began = counters(), time.monotonic()
    work()
    cpu, sent, written, follower = ((b - a) / (time.monotonic() - began) for a, b in zip(before, counters()))
    memory = sum(field(node, "status", "RssAnon") for node in leaders) / len(leaders) / 1024
    print(
        f"{shards} shards, {name}: a leader uses {cpu:.1%} of a core and {memory:.0f} MiB, "
        f"sends {sent / 1e3:.0f} kB/s and writes {written / 1e3:.0f} kB/s; a follower uses {follower:.1%}"
    )


def writes(seconds):
    commands = [b"LINK.ADD %d likes %d\r\n" % new_ids(2) for _ in range(WRITES * seconds)]
    return ("writes", port, commands, WRITES, has_result(1))


def new_ids(count):
    return tuple(random.getrandbits(48) for _ in range(count))


def light_load():
    commands = [b"LINK.COUNT %d likes\r\n" % new_ids(1) for _ in range(READS * SECONDS)]
    reads = ("reads", port, commands, READS, lambda _, reply: b":0" in reply)
    for name, result in offer_together([writes(SECONDS), reads]).items():
        assert len(result.latencies) == result.offered, f"some {name} failed"


def failover():
    """Kills a far region's leader, and at once sends writes to random shards."""
    commands = [b"LINK.ADD %d likes %d\r\n" % new_ids(2) for _ in range(1000)]
    os.kill(pids[leaders[1]["name"]], signal.SIGKILL)
    result = offer(port, commands, 10_000, has_result(1))
    saved, slowest = len(result.latencies) / result.offered, max(result.latencies) / 1000
    print(f"{shards} shards, a leader is killed: {saved:.1%} of the next writes are saved, the last after {slowest:.1f} s")


offer(port, [b"LINK.DEFINE likes\r\n"], None, lambda *_: True)
time.sleep(3)
measure("idle", lambda: time.sleep(SECONDS))
measure(f"{WRITES} writes and {READS} misses a second", light_load)
failover()
