"""Isolated blocks that contend for one object make a follower delay and refuse unrelated isolated blocks
between the same two shards, although other writes show that both shards have no queue. No fault. CONTROL=1
gives the innocent blocks another second shard."""

import collections
import os
import random
import signal
import threading
import time

from common import block, ids_on
from harness import C, Err, enc, timed, verdict
from nodes import TwoLeaders

E = os.environ.get
KIND, RATE, SECS, CLIENTS = E("KIND", "hot"), int(E("RATE", 2)), int(E("SECS", 30)), int(E("CLIENTS", 250))
if KIND == "hot":
    from common import cluster

    cluster("a,b,c", 60, 6)
    c = C()
    homes = {(p := c("LOCATE", i))[0]: p[1] for i in range(1, 200)}
    (own, spare), far = (
        [s for s in sorted(homes) if homes[s] == b"a"][:2],
        next(s for s in sorted(homes) if homes[s] == b"b"),
    )
else:
    two = TwoLeaders()
    c = C()
    holder = [c("SHARD.REPLICAS", s)[0].decode() for s in range(4)]
    (own, spare), far = [s for s in range(4) if holder[s] == two.other], holder.index(two.source)
ids = {s: ids_on(c, lambda shard, *_, s=s: shard == s, 3000) for s in (own, spare, far)}
held, calm = ids[own][0], ids[own][2000:]


def isolated():
    return [
        ("OBJ.PUT", held, "t", "x", "ISOLATED"),
        ("OBJ.PUT", random.choice(ids[far][1:2000]), "t", "x"),
    ]


assert not isinstance(block(c, isolated()), Err)
if KIND != "hot":
    two.running[two.source].send_signal(signal.SIGSTOP)
if KIND == "lock":
    assert block(c, isolated()).startswith("UNKNOWN")


def waiting():
    if KIND == "hot":
        return [("MULTI",), *isolated(), ("EXEC",)]
    if KIND == "lock":
        return [("OBJ.PUT", held, "t", "x")]
    return [("LINK.ADD", random.choice(ids[own][1:2000]), "likes", random.choice(ids[far]))]


end, others, results = time.time() + SECS, collections.Counter(), []


def code(r):
    return r.split()[0] if isinstance(r, Err) else "ok"


def client():
    time.sleep(random.random() * 3)
    c = C()
    while time.time() < end:
        commands = waiting()
        c.s.sendall(b"".join(enc(*x) for x in commands))
        others[code([c.read() for _ in commands][-1])] += 1
        time.sleep(random.random() * 0.2)


def put(i):
    second = ids[spare if E("CONTROL") or KIND != "hot" else far][2000 + ids[own].index(i) % 1000]
    results.append(timed(block, C(), [("OBJ.PUT", i, "t", "x", "ISOLATED"), ("OBJ.PUT", second, "t", "x")]))


def background():
    c = C()
    while time.time() < end:
        c("OBJ.PUT", random.choice(ids[own][1:2000]), "t", "x")
        time.sleep(0.02)


threads = [threading.Thread(target=client) for _ in range(CLIENTS)] + [
    threading.Thread(target=background) for _ in range(3)
]
[t.start() for t in threads]
time.sleep(3)
while time.time() < end:
    threads.append(threading.Thread(target=put, args=(calm.pop(),)))
    threads[-1].start()
    time.sleep(1 / RATE)
[t.join() for t in threads]
if KIND != "hot":
    two.running[two.source].send_signal(signal.SIGCONT)
times, got = sorted(ms for _, ms in results), collections.Counter(code(r) for r, _ in results)
slow = sum(ms > 1000 for ms in times)
verdict(
    slow > len(times) / 20 or got["ok"] < len(times),
    f"innocent blocks: {dict(got)}, {slow} over 1 s, median {times[len(times) // 2]:.0f} ms, "
    f"longest {times[-1]:.0f} ms "
    f"{ {r for r, _ in results if isinstance(r, Err)} or '' }; the waiting writes: {dict(others)}",
)
