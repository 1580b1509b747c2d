"""While one leader is down, the locks that wait for it make another leader refuse large isolated blocks that
name only its own shards.

Two leaders hold 64 shards. Clients send isolated blocks of 1 MB to both, and the second leader is killed.
They then stop. Ten seconds later one client sends one block at a time, each with new ids on the first
leader alone. CONTROL=1 stops the clients before the kill.
"""

import collections
import threading
import time

from harness import PORT, C, Err, enc, kill, os, spawn, verdict
from nodes import healthy, run

leaders = [word for n in (10, 20) for word in ("--leader", f"a=127.0.0.1:{PORT + n}")]
run(
    "init",
    *leaders,
    "--follower",
    f"a=127.0.0.1:{PORT}",
    "--survive",
    "nothing",
    "--insecure",
    "--shards",
    64,
)


def start(name):
    return spawn(
        [
            "serve",
            "--cluster",
            "cluster.toml",
            "--node",
            name,
            "--data",
            name,
            "--threads",
            1,
            "--memory",
            "512MiB",
        ],
        name + ".log",
    )


running = {name: start(name) for name in ("a-leader-1", "a-leader-2", "a-follower-1")}
run("bootstrap", "--cluster", "cluster.toml"), healthy(PORT)
c = C()
c("LINK.DEFINE", "likes", "INVERSE", "liked_by")
holder = [c("SHARD.REPLICAS", shard)[0].decode() for shard in range(65)]
(victim,), ids = set(holder) - {holder[64]}, collections.defaultdict(list)
for id in range(1, 30_000):
    ids[holder[c("LOCATE", id)[0]] == victim].append(id)
here, there, done, sent = ids[False], ids[True], [], collections.Counter()


def block(c, writes):
    c.s.sendall(enc("MULTI") + b"".join(enc(*write, "ISOLATED") for write in writes) + enc("EXEC"))
    reply = [c.read() for _ in range(len(writes) + 2)][-1]
    return reply.split()[0] if isinstance(reply, Err) else "OK"


def client():
    c = C()
    while not done and len(here) > 8000:
        sent[
            block(
                c,
                [
                    ("OBJ.PUT", there.pop(), "t", "x"),
                    ("OBJ.PUT", here.pop(), "t", b"x" * int(os.environ.get("BYTES", 1_000_000))),
                ],
            )
        ] += 1


threads = [threading.Thread(target=client) for _ in range(int(os.environ.get("CLIENTS", 40)))]
[thread.start() for thread in threads], time.sleep(1.5)
if os.environ.get("CONTROL"):
    done.append(1), [thread.join() for thread in threads], time.sleep(1)
(
    kill(running[victim]),
    time.sleep(float(os.environ.get("AFTER", 0))),
    done.append(1),
    [thread.join() for thread in threads],
    time.sleep(10),
)
got = {
    f"{n} links": block(c, [("LINK.ADD", here.pop(), "likes", here.pop()) for _ in range(n)])
    for n in (10, 100, 300, 1000)
}
got |= {
    f"{n} MB": block(
        c,
        [("OBJ.PUT", here.pop(), "t", b"x" * 1_000_000) for _ in range(n)]
        + [("OBJ.PUT", here.pop(), "t", "x")],
    )
    for n in (1, 4)
}
verdict(
    set(got.values()) != {"OK"},
    f"lone blocks on the idle, healthy leader: {got}; the earlier ones: {dict(sent)}",
)
