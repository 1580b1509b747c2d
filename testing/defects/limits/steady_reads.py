"""What the reproductions of needless shedding share: a region with slow disks, and reads at a fixed rate."""

import collections
import os
import random
import selectors
import socket
import time
from collections.abc import Callable, Sequence

from harness import PORT, C, enc, fault, ready, spawn

OBJECTS = 100_000
CONNECTIONS = 400


def start_with_cold_objects(leaders: int) -> None:
    "Starts one region whose caches hold few of its objects, so that nearly every read waits for a disk."
    nodes = ["--regions", "a", "--survive", "nothing", "--followers", 1, "--leaders", leaders, "--threads", 1]
    memory = ["--follower-memory", "1MiB", "--leader-memory", "8MiB"]
    assert ready(
        spawn(["dev", "--dir", "dev", "--port", PORT, "--disk-faults", *nodes, *memory], "dev.log")
    ).ok
    C().many(enc("OBJ.PUT", i, "t", os.urandom(750).hex()) for i in range(OBJECTS))


def slow_disk(target: str, ms: int) -> None:
    assert fault("slow-disk", target, "--ms", ms)[0] == 0


def random_get(ids: Sequence[int]) -> Callable[[], bytes]:
    return lambda: b"OBJ.GET %d PRIORITY %d\r\n" % (random.choice(ids), random.randrange(100))


def offer(command: Callable[[], bytes], rate: int, seconds: int, connections: int = CONNECTIONS) -> list[int]:
    "Sends commands on a schedule, whether or not they are answered. Returns the refusals of each second."
    sockets = [socket.create_connection(("127.0.0.1", PORT)) for _ in range(connections)]
    selector = selectors.DefaultSelector()
    for each in sockets:
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        selector.register(each, selectors.EVENT_READ, each)
    refused: collections.Counter[int] = collections.Counter()
    began, sent = time.time(), 0
    while (elapsed := time.time() - began) < seconds:
        while sent < elapsed * rate:
            sockets[sent % connections].sendall(command())
            sent += 1
        for key, _ in selector.select(0.001):
            replies = key.data.recv(1 << 20)
            assert b"-ERR" not in replies, replies
            refused[int(elapsed)] += replies.count(b"-OVERLOADED")
    return [refused[second] for second in range(seconds)]
