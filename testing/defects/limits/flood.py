"""What the two floods share: one leader, one follower, and clients that each keep one block of new links in
flight.
"""

import itertools
import random
import threading
import time

from harness import PORT, C, Err, enc, os, spawn
from nodes import run, saved

MEMORY = 256


def start_leader():
    flags = ("--node", "a-leader-1", "--data", "leader", "--memory", f"{MEMORY}MiB", "--threads", 2)
    return spawn(["serve", "--cluster", "cluster.toml", *flags], "leader.log")


def start(shards):
    run(
        "init",
        "--leader",
        f"a=127.0.0.1:{PORT + 10}",
        "--follower",
        f"a=127.0.0.1:{PORT}",
        "--survive",
        "nothing",
        "--insecure",
        "--shards",
        shards,
    )
    leader = start_leader()
    spawn(
        [
            "serve",
            "--cluster",
            "cluster.toml",
            "--node",
            "a-follower-1",
            "--data",
            "follower",
            "--memory",
            "1GiB",
            "--threads",
            1,
        ],
        "follower.log",
    )
    run("bootstrap", "--cluster", "cluster.toml")
    saved(PORT, "LINK.DEFINE", "likes", "INVERSE", "liked_by")
    return leader


def flood(clients, links, secs, must_stop=lambda: False):
    "No two blocks share an id. Returns each block's time, first id and reply."
    numbers, sent, began = itertools.count(1), [], time.time()
    flag = [] if os.environ.get("CONTROL") else ["ISOLATED"]

    def client():
        c = C()
        time.sleep(2 * random.random())
        while time.time() < began + secs and not must_stop():
            first, at = next(numbers) * 10_000, time.time() - began
            rest = b"".join(
                b"LINK.ADD %d likes %d\r\n" % (first + n, first + 5000 + n) for n in range(1, links)
            )
            try:
                c.s.sendall(
                    enc("MULTI") + enc("LINK.ADD", first, "likes", first + 5000, *flag) + rest + enc("EXEC")
                )
                c.f.read(len(b"+OK\r\n") + links * len(b"+QUEUED\r\n"))
                reply = c.read()
            except (OSError, ValueError):
                reply, c = Err("closed"), C()
            sent.append((at, first, reply.split()[0] if isinstance(reply, Err) else "OK"))
            time.sleep(0.5 if isinstance(reply, Err) else 0)

    threads = [threading.Thread(target=client) for _ in range(clients)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return sent
