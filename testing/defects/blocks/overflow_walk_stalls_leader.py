"""Each write that goes to the overflow walks all the locks of all the writes that are parked before it,
unmetered.

Two leaders hold 8 shards. An isolated block holds an object for a second, while its decider is paused.
WIDE plain blocks on the object's own shard each put it and add 200 links, and so wait. PARTS plain
blocks from another shard then each put it 999 times. A bystander writes to a third shard of the same
leader. CONTROL=1 leaves out the wide blocks.
"""

import collections
import os
import signal
import threading
import time

from harness import PORT, C, Err, enc, spawn, verdict
from nodes import healthy, run, saved

WIDE, LINKS, PARTS, EACH, PAUSE = 0 if os.environ.get("CONTROL") else 100, 200, 4, 999, 1.0
leaders = [w for n in (10, 20) for w in ("--leader", f"a=127.0.0.1:{PORT + n}")]
run(
    "init", *leaders, "--follower", f"a=127.0.0.1:{PORT}", "--survive", "nothing", "--insecure", "--shards", 8
)
ps = {
    n: spawn(
        [
            "serve",
            "--cluster",
            "cluster.toml",
            "--node",
            n,
            "--data",
            n,
            "--threads",
            1,
            "--memory",
            "256MiB",
        ],
        n + ".log",
    )
    for n in ("a-leader-1", "a-leader-2", "a-follower-1")
}
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)
saved(PORT, "LINK.DEFINE", "n")
c = C()
holder = [c("SHARD.REPLICAS", s)[0].decode() for s in range(9)]
ids = collections.defaultdict(list)
for i in range(1, 8000):
    ids[c("LOCATE", i)[0]].append(i)
own, coordinator, third, *_ = (s for s in range(8) if holder[s] == holder[8])
away = next(s for s in range(8) if holder[s] != holder[8])
count = ("OBJ.PUT", ids[own][0], "t", "x")
codes = collections.defaultdict(collections.Counter)
threads = []


def start(name, *ws):
    data = enc("MULTI") + b"".join(enc(*w) for w in ws) + enc("EXEC")
    c = C()

    def go():
        c.s.sendall(data)
        r = [c.read() for _ in range(len(ws) + 2)][-1]
        codes[name][r.split()[0] if isinstance(r, Err) else "OK"] += 1

    threads.append(threading.Thread(target=go))
    return threads[-1]


def isolated():
    return start("isolated", (*count, "ISOLATED"), ("OBJ.PUT", ids[away][-1], "t", "x"))


t = isolated()
t.start()
t.join()
lock = isolated()
wide = [
    start("wide", count, *(("LINK.ADD", ids[own][1 + b], "n", k) for k in range(LINKS))) for b in range(WIDE)
]
parts = [start("part", ("OBJ.PUT", ids[coordinator][b], "t", "x"), *[count] * EACH) for b in range(PARTS)]
done, longest = False, 0


def bystander():
    global longest
    c = C()
    while not done:
        t = time.time()
        while isinstance(r := c("OBJ.PUT", ids[third][0], "t", "x"), Err):
            codes["bystander"][r.split()[0]] += 1
            time.sleep(0.05)
        longest = max(longest, time.time() - t)
        time.sleep(0.01)


b = threading.Thread(target=bystander)
b.start()


def cpu():
    return sum(map(int, open(f"/proc/{ps[holder[own]].pid}/stat").read().split()[13:15])) / 100


before = cpu()
ps[holder[away]].send_signal(signal.SIGSTOP)
lock.start()
time.sleep(0.1)
[t.start() for t in wide]
time.sleep(PAUSE / 2)
[t.start() for t in parts]
time.sleep(PAUSE / 2)
ps[holder[away]].send_signal(signal.SIGCONT)
[t.join() for t in threads]
time.sleep(1)
done = True
b.join()
cost = f"{cpu() - before:.1f} s of CPU"
verdict(longest > 2, f"a write to an unrelated shard waited {longest:.1f} s; {cost}; {dict(codes)}")
