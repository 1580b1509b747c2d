"""One leader with many shards, whose memory is watched. It is killed at LIMIT MiB, to spare the machine."""

import collections
import threading
import time

from harness import PORT, C, Err, enc, mem, os, spawn, verdict
from nodes import run, saved

MEMORY, MARGIN, LIMIT = 256, 300, int(os.environ.get("LIMIT", 2500))
peak, leader = [0], [None]


def start_leader():
    flags = ("--node", "a-leader-1", "--data", "leader", "--memory", f"{MEMORY}MiB", "--threads", 2)
    peak[0], leader[0] = 0, spawn(["serve", "--cluster", "cluster.toml", *flags], "leader.log")
    threading.Thread(target=watch, args=leader, daemon=True).start()


def watch(process):
    while peak[0] <= LIMIT:
        try:
            peak[0] = max(peak[0], mem(process.pid, "RssAnon"))
        except (OSError, StopIteration):
            return
        time.sleep(0.01)
    process.kill()


def start(shards):
    "Returns some ids of each shard."
    places = ("--leader", f"a=127.0.0.1:{PORT + 10}", "--follower", f"a=127.0.0.1:{PORT}")
    run(
        "init",
        *places,
        "--survive",
        "nothing",
        "--insecure",
        "--shards",
        shards,
        *os.environ.get("FLAGS", "").split(),
    )
    start_leader()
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
    (
        saved(PORT, "LINK.DEFINE", "inbox", "INVERSE", "in_inbox"),
        saved(PORT, "LINK.DEFINE", "archive", "INVERSE", "in_archive"),
    )
    c, ids = C(), collections.defaultdict(list)
    for id in range(1, shards * 150):
        ids[c("LOCATE", id)[0]].append(id)
    return ids


def at_once(blocks):
    "Sends each block on a connection of its own, and counts the replies."
    clients = [C() for _ in blocks]
    for client, writes in zip(clients, blocks, strict=True):
        client.s.sendall(enc("MULTI") + b"".join(enc(*write) for write in writes))
        assert [client.read() for _ in range(len(writes) + 1)][-1] == "QUEUED"
    [client.s.sendall(enc("EXEC")) for client in clients]
    return dict(
        collections.Counter(
            r.split()[0] if isinstance(r := client.read(), Err) else "OK" for client in clients
        )
    )


def judge(replies):
    time.sleep(3)
    first, again = peak[0], []
    while peak[0] > LIMIT and len(again) < 2:
        leader[0].wait(), start_leader(), time.sleep(15), again.append(peak[0])
    killed = f", and was killed; at its next starts it reached {again} MiB" * (first > LIMIT)
    verdict(
        first > MEMORY + MARGIN,
        f"with --memory {MEMORY}MiB, the leader reached {first} MiB{killed}; replies {replies}",
    )
