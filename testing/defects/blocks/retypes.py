"""Three regions whose leaders are killed when they pass a limit of memory, as a container's would be, and
are started again.
"""

import collections
import signal
import threading
import time

from harness import PORT, TMP, C, Err, enc, fault, mem, os, pid, ready, spawn, verdict
from nodes import ask

MEMORY, MARGIN, LIMIT, BLOCKS = 256, 300, 1200, 24
LEADERS = [f"{region}-leader-1" for region in "abc"]
peaks, kills, down = collections.Counter(), collections.Counter(), set()


def start():
    "Returns some ids of each region's shard."
    sizes = (
        "--followers",
        1,
        "--threads",
        1,
        "--follower-memory",
        "32MiB",
        "--leader-memory",
        f"{MEMORY}MiB",
    )
    flags = ("--regions", "a,b,c", "--shards", 3, *sizes, *os.environ.get("FLAGS", "").split())
    cluster = ready(spawn(["dev", "--dir", f"{TMP}/dev", "--port", PORT, *flags], "dev.log"))
    assert cluster.ok, cluster.log()
    c, ids = C(), collections.defaultdict(list)
    assert c("LINK.DEFINE", "inbox") == c("LINK.DEFINE", "archive") == "OK"
    for id in range(1, 400):
        ids[c("LOCATE", id)[1].decode()].append(id)
    c.many(enc("LINK.ADD", owner, "inbox", 7, "DATA", b"x" * 65536) for owner in ids["a"][:BLOCKS])
    threading.Thread(target=enforce_limit, daemon=True).start()
    return ids


def enforce_limit():
    while True:
        for leader in set(LEADERS) - down:
            try:
                peaks[leader] = max(peaks[leader], used := mem(pid(leader), "RssAnon"))
                if used > LIMIT:
                    os.kill(pid(leader), signal.SIGKILL)
                    kills[leader] += 1
                    down.add(leader)
            except (OSError, StopIteration, ValueError):
                pass
        time.sleep(0.005)


def retypes(owner):
    "998 retypes. One link goes back and forth, to spare the disk."
    there = enc("LINK.RETYPE", owner, "inbox", 7, "archive")
    return (there + enc("LINK.RETYPE", owner, "archive", 7, "inbox")) * 499


def queue(commands, count):
    client = C()
    client.s.sendall(enc("MULTI") + commands)
    assert [client.read() for _ in range(count + 1)][-1] == "QUEUED"
    return client


def execute(clients):
    [client.s.sendall(enc("EXEC")) for client in clients]
    time.sleep(0.05)


def code(reply):
    return reply.split()[0] if isinstance(reply, Err) else "OK"


def judge(clients, other_id, secs):
    "Watches for that long, or for a minute once a leader has been killed."
    print("the blocks:", dict(collections.Counter(code(client.read()) for client in clients)))
    writes, began = collections.Counter(), time.time()
    while time.time() < began + (60 if kills else secs):
        time.sleep(1)
        for leader in list(down):
            fault("start", leader)
            down.discard(leader)
        writes[code(ask(PORT, "OBJ.PUT", other_id, "t", "x"))] += 1
    verdict(
        max(peaks.values()) > MEMORY + MARGIN,
        f"with --memory {MEMORY}MiB, the peaks were {dict(peaks)} MiB; killed at {LIMIT} MiB: {dict(kills)}; "
        f"later writes to another shard: {dict(writes)}",
    )
