"""Full lists of LIMIT 1. The window swaps A for B, and nothing fills a place afterwards: every later add
with LIMIT 1 is refused. The undo deletes all the Bs and only then adds the As, so such adds now
succeed, and the lists end with two links. An undo that swapped in one block would keep both the
contract and the LIMIT. CONTROL=1 stops the client before the undo.
"""

import random
import re
import threading
import time

from harness import PORT, C, Err, enc, ready, serve, spawn, verdict
from nodes import connect, run
from restore_scene import CONTROL, now

assert serve().ok
c = C()
c("LINK.DEFINE", "seat")
G = range(1, 2001)
c.many(enc("LINK.ADD", g, "seat", 10001, "LIMIT", 1) for g in G)
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "b.log")).ok
start = now(0.3)
c.many(enc("LINK.DEL", g, "seat", 10001) for g in G)
c.many(enc("LINK.ADD", g, "seat", 10002, "LIMIT", 1) for g in G)
end = now(0.3)
got = []
done = threading.Event()


def client():
    w = C()
    while not done.is_set():
        if not isinstance(w("LINK.ADD", g := random.choice(G), "seat", 10003, "LIMIT", 1), Err):
            got.append(g)
        time.sleep(0.005)


t = threading.Thread(target=client)
t.start()
time.sleep(10)


def undo(*m):
    return run("undo", "place", "--from", start, "--to", end, *m, *connect(PORT))


dry = undo("--dry-run")
assert not got
if CONTROL:
    done.set()
    t.join()
real = undo()
done.set()
t.join()
over = {g for g in G if c("LINK.COUNT", g, "seat", "FRESH")[1] > 1}


def named(r):
    return {int(x) for x in re.findall(r"one: list (\d+)", r)}


verdict(
    over,
    f"{len(over)} lists have 2 links; a dry run named {len(named(dry))}; unnamed: {len(over - named(real))}",
)
