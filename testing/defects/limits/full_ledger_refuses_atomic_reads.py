"""With no fault, ATOMIC reads of two objects that no block has ever written are refused.

Promise: with no fault, 99% of ATOMIC reads are answered (API.md). The protocol excepts only blocks with
OBJ.ADD or over 128 items, and reads of the very lists that overlapping blocks write. Trigger: isolated
blocks of 120 new objects, a few hundred a second, while other blocks hold their objects and wait at a hot
counter. Cause: a Ledger forgets its blocks beyond MAX_LISTED_ITEMS, here after under a second. But a lock
is listed by its items only once it is OLD_LOCK old. So some forgotten block always needs more than
Holds::earliest allows, for every item of the shard.

CONTROL=1 sends the blocks of 120 without ISOLATED.
"""

import collections
import itertools
import random
import threading
import time

from harness import PORT, TMP, C, Err, enc, os, ready, spawn, verdict
from nodes import put

SECS = 25
sizes = ("--followers", 1, "--threads", 1, "--follower-memory", "64MiB", "--leader-memory", "256MiB")
assert ready(
    spawn(
        ["dev", "--dir", f"{TMP}/dev", "--port", PORT, "--regions", "a,b,c", "--shards", 3, *sizes], "dev.log"
    )
).ok
c = C()
assert c("LINK.DEFINE", "n") == "OK"
ids = collections.defaultdict(list)
for id in range(1, 3000):
    ids[c("LOCATE", id)[0]].append(id)
quiet, hot = [ids[shard].pop() for shard in (0, 1)], ids[2].pop()
put(PORT, quiet, "x")
end, numbers, replies = time.time() + SECS, itertools.count(1), collections.defaultdict(collections.Counter)


def repeat(name, make):
    c = C()
    time.sleep(random.random())
    while time.time() < end:
        commands = make()
        c.s.sendall(b"".join(commands))
        reply = [c.read() for _ in commands][-1]
        replies[name][reply.split()[0] if isinstance(reply, Err) else "OK"] += 1
        time.sleep(0.5 if name == "reads" and not isinstance(reply, Err) else 0)


def large():
    first = next(numbers) * 10_000
    flag = [] if os.environ.get("CONTROL") else ["ISOLATED"]
    return [
        b"MULTI\r\n",
        enc("OBJ.PUT", first, "t", "x", *flag),
        *(b"OBJ.PUT %d t x\r\n" % (first + n) for n in range(1, 120)),
        b"EXEC\r\n",
    ]


def counting():
    return [
        enc("MULTI"),
        enc("OBJ.PUT", random.choice(ids[0]), "t", "x", "ISOLATED"),
        enc("LINK.INCR", hot, "n", 1, 1),
        enc("OBJ.CHECK", ids[1][-1], "ABSENT"),
        enc("EXEC"),
    ]


lanes = (
    [("large", large)] * int(os.environ.get("CLIENTS", 120))
    + [("counting", counting)] * 20
    + [("reads", lambda: [enc("READ", "OBJ", quiet[0], "OBJ", quiet[1], "ATOMIC")])] * 8
)
lanes += [("plain reads", lambda: time.sleep(0.1) or [enc("READ", "OBJ", quiet[0], "OBJ", quiet[1])])]
threads = [threading.Thread(target=repeat, args=lane) for lane in lanes]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
reads = replies["reads"]
verdict(
    reads["UNAVAILABLE"] > 0.01 * sum(reads.values()),
    "; ".join(f"{name} {dict(codes)}" for name, codes in sorted(replies.items())),
)
