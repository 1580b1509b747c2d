"""After a leader's pause of 2.3 s, a proxy has let a whole pipeline of large reads loose on its follower,
which swells and refuses some.

Trigger: CLIENTS clients each pipeline DEPTH reads of 4 MB with ATOMIC FRESH, and read at once. CONTROL=1
leaves out the pause. Cause (by reading): `Pacing::note_overdue` divides the guess by four for each
ticket that is a second old. Under 256 KiB a ticket counts for nothing, so two overdue tickets lift the limit
altogether."""

import collections
import os
import signal
import threading
import time

from harness import PORT, C, Err, dev, enc, mem, pid, ready, spawn, timed, verdict

E = os.environ.get
N, DEPTH, P = int(E("CLIENTS", 2)), int(E("DEPTH", 60)), PORT + 1100
dev("--regions", "a", "--survive", "nothing", "--shards", 4)
c = C()
c.many((enc("OBJ.PUT", i, "t", "x" * 10000) for i in range(400)), 100)
p = ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT}", "--port", P], "p.log"))
time.sleep(1)
read = enc("READ", *[w for i in range(400) for w in ("OBJ", i)], "ATOMIC", "FRESH")
C(P).many([read])
res, inn = collections.Counter(), collections.Counter()
done = False


def cl():
    try:
        c = C(P)
        c.s.sendall(read * DEPTH)
        for _ in range(DEPTH):
            r = c.read()
            res[r[:60] if isinstance(r, Err) else next((x[:60] for x in r if isinstance(x, Err)), "ok")] += 1
    except OSError:
        res["closed"] += 1


def innocent():
    c = C(P)
    while not done:
        r, ms = timed(c, "OBJ.GET", 1)
        inn[r[:60] if isinstance(r, Err) else "ok" if ms < 500 else "slow"] += 1
        time.sleep(0.02)


E("CONTROL") or os.kill(pid("a-leader-1"), signal.SIGSTOP)
ts = [threading.Thread(target=cl) for _ in range(N)]
[t.start() for t in ts]
(w := threading.Thread(target=innocent)).start()
time.sleep(float(E("PAUSE", 2.3)))
os.kill(pid("a-leader-1"), signal.SIGCONT)
[t.join() for t in ts]
done = True
w.join()
verdict(
    set(res) != {"ok"},
    f"{dict(res)}; others {dict(inn)}; proxy {mem(p.pid)} MiB, follower {mem(pid('a-follower-1'))} MiB",
)
