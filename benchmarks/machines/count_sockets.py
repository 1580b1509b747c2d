#!/usr/bin/env python3
"""count_sockets.py START prints, as JSON, this machine's nodes' connections and packets from that Unix time.

A socket does not say what kind of node has dialled it, so each is counted by its direction. Only leaders are
dialled by other nodes. So a follower accepts only clients, and a leader dials only other leaders.
A connection that closes within the window is missed, but it has been idle for some seconds by then.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

WINDOW_SECONDS = 5


class Socket(NamedTuple):
    node: str
    port: str
    peer: str


@cache
def node_of(pid: str) -> str | None:
    try:
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return None
    return words[words.index("--node") + 1] if "--node" in words else None


def sockets(state: str) -> dict[Socket, int]:
    """Returns how many segments each of the nodes' sockets has sent and received."""
    listing = subprocess.check_output(["ss", "-tinpHO", "state", state], text=True)
    found = {}
    for line in listing.splitlines():
        if (pid := re.search(r"pid=(\d+)", line)) and (node := node_of(pid[1])):
            local, peer = line.split()[2:4]
            segments = re.findall(r" segs_(?:in|out):(\d+)", line)
            found[Socket(node, local.rpartition(":")[2], peer)] = sum(map(int, segments))
    return found


def main() -> None:
    # Listing the sockets must not take a core from a node.
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    time.sleep(max(0, int(sys.argv[1]) - time.time()))
    listening = {(socket.node, socket.port) for socket in sockets("listening")}
    before, began = sockets("established"), time.monotonic()
    time.sleep(WINDOW_SECONDS)
    after, seconds = sockets("established"), time.monotonic() - began
    nodes: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for socket, segments in after.items():
        direction = "accepted" if (socket.node, socket.port) in listening else "dialled"
        nodes[socket.node][direction] += 1
        nodes[socket.node][f"{direction}_packets"] += segments - before.get(socket, 0)
    print(json.dumps({"seconds": seconds, "nodes": nodes}))


if __name__ == "__main__":
    main()
