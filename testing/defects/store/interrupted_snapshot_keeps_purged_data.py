"""A snapshot that is interrupted, and then not needed, stays on its receiver's disk for ever, with data that
is purged later.

Promise (docs/use/deleting.md): purged bytes leave every leader's files with the first full compaction
after the log's and the feed's deadlines, and `liana_store_erased_through_timestamp_seconds` shows that
the deadline was met.

Trigger: three regions. The leaders of a and b keep different amounts of Raft log, as they do by default
if their disks differ. c's leader is stopped for a few seconds, and then needs a snapshot from the primary
in a. That leader is restarted during the transfer, so b takes over, and brings c up to date from its
longer log. c is restarted once more, and all is healthy before the purge. With CONTROL=1, a's leader is
restarted after the transfer.
"""

import glob
import http
import random
import time

from harness import PORT, C, Err, enc, liana, os, verdict
from nodes import ask, connect, healthy, node, run, saved, stop, until

AGE, INTERVAL, CONTROL = 30, 10, os.environ.get("CONTROL")
os.environ["LIANA_SAVED_CACHE"] = "none"
PORTS = {"a": PORT, "b": PORT + 10, "c": PORT + 20}
places = [
    w
    for r, p in PORTS.items()
    for w in ("--follower", f"{r}=127.0.0.1:{p}", "--leader", f"{r}=127.0.0.1:{p + 5}")
]
run("init", *places, "--insecure", "--shards", 3)


def leader(region):
    flags = (
        "--feed-age",
        AGE,
        "--raft-log-age",
        AGE,
        "--compaction-interval",
        INTERVAL,
        "--snapshot-rate",
        "4MiB",
    )
    return node(
        f"{region}-leader-1", "cluster.toml", *flags, "--raft-log-size", "4MiB" if region == "a" else "256MiB"
    )


def holders(region):
    found = []
    for path in glob.glob(f"{region}-leader-1/**", recursive=True):
        try:
            found += [path] * (SECRET[4:-4] in open(path, "rb").read())
        except OSError:
            pass
    return found


def erased_through(region):
    h = http.client.HTTPConnection("127.0.0.1", PORTS[region] + 6, timeout=10)
    h.request("GET", "/metrics")
    lines = h.getresponse().read().decode().splitlines()
    return next(
        float(line.split()[-1])
        for line in lines
        if line.startswith("liana_store_erased_through_timestamp_seconds")
    )


def settled():
    rc, out = liana("status", *connect(PORT))
    return (
        rc == 0
        and not isinstance(ask(PORTS["c"], "OBJ.GET", person, "FRESH"), Err)
        and "catching up" not in out
    )


leaders = {region: leader(region) for region in PORTS}
[node(f"{region}-follower-1", "cluster.toml") for region in PORTS]
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)
c = C()
person, *others = [i for i in range(1, 400) if c("LOCATE", i)[1] == b"a"]
until("a has its primary", lambda: c("LOCATE", person)[2] == b"a-leader-1")
SECRET = os.urandom(20).hex().encode()
saved(PORT, "OBJ.PUT", person, "person", SECRET)


def fill(mib):
    return c.many(
        (enc("OBJ.PUT", random.choice(others), "t", os.urandom(16384)) for _ in range(mib * 64)), 100
    )


fill(30)
stop(leaders["c"])
fill(10)
time.sleep(2)
leaders["c"] = leader("c")
until("a snapshot is sent", lambda: "sending a snapshot" in leaders["a"].log())
time.sleep(4)
assert "installed a snapshot" not in leaders["c"].log(), "set-up: the transfer was too quick"
if CONTROL:
    until("the snapshot is installed", lambda: "installed a snapshot" in leaders["c"].log())
stop(leaders["a"])
time.sleep(3)
leaders["a"] = leader("a")
until("all have caught up", settled, every=0.5)
assert CONTROL or "installed a snapshot" not in leaders["c"].log(), (
    "set-up: b has sent a snapshot, and not its log"
)
# This removes the unfinished table that a receiver keeps for ten minutes, in case the transfer resumes.
stop(leaders["c"])
leaders["c"] = leader("c")
until("c is back", settled, every=0.5)
assert holders("c"), "set-up: the search does not find the data"

assert saved(PORT, "OBJ.PURGE", person)[0] == 1
deadline = time.time() + 1.5 * AGE + 60
time.sleep(deadline - time.time())
until(
    "every leader has made a full compaction since",
    lambda: all(erased_through(region) > deadline for region in PORTS),
    90,
    1,
)
time.sleep(2)
assert settled()
left = sum(map(holders, PORTS), [])
verdict(
    left,
    f"after the deadline and a complete compaction on each leader, the purged data is in {left or 'no file'}",
)
