"""The locks of large isolated blocks take a leader far past its memory, with no fault and no contention.

300 clients each keep one isolated block of 1,000 new links with inverses in flight, on 20 shards or on
SHARDS. The script kills the leader at 2,000 MiB, to spare the machine. CONTROL=1 sends the same blocks
without ISOLATED.
"""

import collections
import itertools
import random
import threading
import time

from harness import PORT, C, Err, enc, mem, os, spawn, verdict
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


MARGIN, LIMIT = 300, 2000
leader, peak = start(int(os.environ.get("SHARDS", 20))), [0]


def enforce_limit():
    while peak[0] <= LIMIT:
        try:
            peak[0] = max(peak[0], mem(leader.pid, "RssAnon"))
        except (OSError, StopIteration):
            return
        time.sleep(0.02)
    leader.kill()


threading.Thread(target=enforce_limit, daemon=True).start()
sent = flood(int(os.environ.get("CLIENTS", 300)), 1000, 25, lambda: peak[0] > LIMIT)
codes = dict(collections.Counter(code for *_, code in sent))
verdict(
    peak[0] > MEMORY + MARGIN,
    f"with --memory {MEMORY}MiB, the leader reached {peak[0]} MiB"
    f"{', and was killed' * (peak[0] > LIMIT)}; replies {codes}",
)
