"""Every full compaction of a leader fails, with no fault, so the metric that proves an erasure never
advances.

Promise (docs/use/deleting.md): a full compaction begins at least once in each --compaction-interval, and
`liana_store_erased_through_timestamp_seconds` "shows that the deadline was met. Alert if it is much older
than the interval."

Trigger: a standalone server has defined a link type, has 30 MiB in its change feeds, and takes a trickle
of writes. Only --compaction-interval differs from the defaults. With CONTROL=1 no link type is defined.
With DEEP=1 none is defined either, but the feeds have 450 MiB and the server has --memory 64MiB, so that
the feeds have two levels, as any large feeds do.

Cause: `Instance::rewrite_tables` relies on `BottommostLevelCompaction::ForceOptimized` to rewrite every
old table of the last level. RocksDB 11.8's `PickCompactionForCompactRange` takes only the first run of
old tables. It then looks for further old ones in `inputs`, which it has just swapped for that run, finds
none, and ends the compaction. So in a sequence of old, new and old tables, the last stay. `segments.cc`
now makes that sequence the usual one: it gives the catalog's feed a table of its own, and leaves each
shard's older segments alone. `FullCompaction::continue_pass` then fails, and the whole store is rewritten
again after a sixteenth of the interval.
"""

import http
import random
import shutil
import time

from harness import PORT, TMP, C, enc, os, ready, spawn, verdict
from nodes import saved

INTERVAL = 20
CONTROL, DEEP = os.environ.get("CONTROL"), os.environ.get("DEEP")
MIB, MEMORY = (450, ["--memory", "64MiB"]) if DEEP else (30, [])


def erased_through():
    h = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=10)
    h.request("GET", "/metrics")
    lines = h.getresponse().read().decode().splitlines()
    return next(
        float(line.split()[-1])
        for line in lines
        if line.startswith("liana_store_erased_through_timestamp_seconds")
    )


assert shutil.disk_usage(TMP).total >= 8 << 30, "set-up: a disk under 8 GiB has other settings"
flags = ["--port", PORT, "--http-port", PORT + 1, "--compaction-interval", INTERVAL, *MEMORY]
server = ready(spawn(["serve", "--data", "data", *flags], "log"))
assert server.ok, server.log()
if not CONTROL and not DEEP:
    saved(PORT, "LINK.DEFINE", "follows")
c = C()
c.many((enc("OBJ.PUT", 1 + n % 2000, "t", os.urandom(4096)) for n in range(MIB * 256)), 500)
loaded = time.time()
while time.time() < loaded + 5 * INTERVAL:
    c.many(enc("OBJ.PUT", random.randrange(1, 2000), "t", "x") for _ in range(20))
    time.sleep(0.1)
age, failures = time.time() - erased_through(), server.log().count("a full compaction failed")
verdict(
    age > 3 * INTERVAL,
    f"the last complete compaction began {age:.0f} s ago, with an interval of {INTERVAL} s; {failures} "
    f"have failed",
)
