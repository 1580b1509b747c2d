"""A thousand `LINK.REVRANGE id type 0 10` of a list that is being cleared stop all of a leader's shards,
long after those reads have ended.

Promises: a connection that asks for too much alone is shed, and `OVERLOADED` means that the load is more
than the cluster can carry (docs/reference/protocol.md, Overload). With no fault, other clients' reads
and writes of other shards are answered.

Trigger: a post has a million comments whose ids rise with time, and gets one `LINK.CLEAR` (`OBJ.PURGE`
does the same). Twenty seconds later, its oldest ten are read 1,000 times, within a second and over 50
connections. Nothing else is sent but another client's ten gets and puts a second. With four cores, the
leader has two of them, and the follower and the clients one each. CONTROL=1 leaves out the clear.
READ=page reads an old page with `LINK.PAGE`, which earlier releases have too.

Cause: a purge deletes by rising id2, so the list's end becomes one run of tombstones, which each such
read walks (`View::scan_back`). `Query::links_walked` counts ten links, so `Job::is_slow`
(core/leader/src/reads/job.rs) takes it for a quick job. Those are not limited to four at a time, are not
dropped at their deadline, and are not merged when equal. Everybody's misses wait behind them. So do
prefetches and the disk's probe, by reading, which would explain why writes stop too. Larger write
buffers keep more tombstones, so MEMORY=256MiB is milder.
"""

import collections
import threading
import time

from harness import PORT, C, Err, enc, os, pid, ready, spawn, verdict
from nodes import saved

READS, READERS = int(os.environ.get("READS", 1000)), 50
READ = (
    enc("LINK.PAGE", 7, "comments", 190_000, 0, 10)
    if os.environ.get("READ") == "page"
    else enc("LINK.REVRANGE", 7, "comments", 0, 10)
)

flags = [
    "--regions",
    "a",
    "--survive",
    "nothing",
    "--followers",
    1,
    "--threads",
    1,
    "--follower-memory",
    "256MiB",
    "--leader-memory",
    os.environ.get("MEMORY", "2GiB"),
]
assert ready(spawn(["dev", "--dir", "dev", "--port", PORT, *flags], "dev.log")).ok
cores = sorted(os.sched_getaffinity(0))
if len(cores) >= 4:
    for process, own in (
        (pid("a-leader-1"), cores[:2]),
        (pid("a-follower-1"), cores[2:3]),
        (os.getpid(), cores[3:]),
    ):
        [os.sched_setaffinity(int(thread), own) for thread in os.listdir(f"/proc/{process}/task")]
saved(PORT, "LINK.DEFINE", "comments")
C().many(b"LINK.ADD 7 comments %d TIME %d\r\n" % (i, i + 1) for i in range(1_000_000))
c = C()
assert c("LINK.COUNT", 7, "comments", "FRESH")[1] == 1_000_000
others = [i for i in range(10**9, 10**9 + 5000) if c("LOCATE", i)[0] != c("LOCATE", 7)[0]]
if not os.environ.get("CONTROL"):
    assert c("LINK.CLEAR", 7, "comments")[0] == 1_000_000
time.sleep(int(os.environ.get("WAIT", 20)))
began, seen = time.time(), collections.defaultdict(list)


def code(reply):
    return reply.split()[0] if isinstance(reply, Err) else "ok"


def reader():
    c = C(timeout=60)
    for _ in range(READS // READERS):
        c.s.sendall(READ)
        time.sleep(READERS / READS)
    for _ in range(READS // READERS):
        reply = c.read()
        seen["reads of the list"].append((time.time() - began, code(reply)))


def bystander(lane, words):
    c, last_error = C(timeout=60), began
    while time.time() < min(last_error + 10, began + 180):
        reply = c(*words(others.pop()))
        seen[lane].append((time.time() - began, code(reply)))
        last_error = time.time() if isinstance(reply, Err) else last_error
        time.sleep(0.1)


lanes = [(reader, ())] * READERS
lanes += [
    (bystander, ("other gets", lambda i: ("OBJ.GET", i))),
    (bystander, ("other puts", lambda i: ("OBJ.PUT", i, "t", "x"))),
]
threads = [threading.Thread(target=f, args=a, daemon=True) for f, a in lanes]
[t.start() for t in threads]
[t.join(200) for t in threads]

for lane, all in sorted(seen.items()):
    print(f"{lane}: {dict(collections.Counter(code for _, code in all))}")
ended = max(at for at, _ in seen["reads of the list"])
failures = [at for at, code in seen["other gets"] + seen["other puts"] if code != "ok"]
verdict(
    bool(failures),
    f"the list's reads had all been answered after {ended:.1f} s, and {len(failures)} commands on other "
    f"shards failed" + (f", the last after {max(failures):.0f} s" if failures else ""),
)
