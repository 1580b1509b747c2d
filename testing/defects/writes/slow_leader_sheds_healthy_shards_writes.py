"""Large writes that wait for one slow leader use up a follower's budget for bytes in flight. Writes to the
shards of an idle, healthy leader then wait for seconds, and get `OVERLOADED`.

Trigger: two leaders with 32 shards each. One is starved of CPU. Forty clients put 500 KB on its shards,
and four others put 200 KB on the healthy leader's. CONTROL=1 has the same load, and no slow leader.
"""

import collections
import os
import random
import signal
import threading
import time

from harness import PORT, C, Err, spawn, verdict
from nodes import healthy, run

leaders = [word for port in (PORT + 10, PORT + 20) for word in ("--leader", f"a=127.0.0.1:{port}")]
run(
    "init",
    *leaders,
    "--follower",
    f"a=127.0.0.1:{PORT}",
    "--insecure",
    "--shards",
    64,
    "--survive",
    "nothing",
)
serve = ["serve", "--cluster", "cluster.toml", "--threads", 2, "--memory", "256MiB"]
names = ("a-leader-1", "a-leader-2", "a-follower-1")
nodes = {name: spawn([*serve, "--node", name, "--data", name], f"{name}.log") for name in names}
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)
k = C(PORT)
holder = {i: k("LOCATE", i)[2] for i in range(1, 1500)}
healthy_ids, slow_ids = ([i for i in holder if holder[i] == name] for name in (b"a-leader-1", b"a-leader-2"))
end, replies, waits = time.time() + 15, collections.Counter(), []


def to_slow():
    k = C(PORT)
    while time.time() < end:
        k("OBJ.PUT", random.choice(slow_ids), "t", b"x" * 500_000)
        time.sleep(0.5)


def to_healthy():
    k = C(PORT)
    while time.time() < end:
        began = time.time()
        reply = k("OBJ.PUT", random.choice(healthy_ids), "t", b"y" * 200_000)
        waits.append(time.time() - began)
        replies[reply.split()[0] if isinstance(reply, Err) else "saved"] += 1
        time.sleep(0.1)


def starve():
    while not os.environ.get("CONTROL") and time.time() < end:
        for sig, secs in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.003)):
            nodes["a-leader-2"].send_signal(sig)
            time.sleep(secs)


threads = [threading.Thread(target=it) for it in [to_slow] * 40 + [to_healthy] * 4 + [starve]]
[it.start() for it in threads]
[it.join() for it in threads]
verdict(
    replies["OVERLOADED"] or max(waits) > 2,
    f"the healthy leader's writes give {dict(replies)}, and the slowest takes {max(waits):.2f} s",
)
