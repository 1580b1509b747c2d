"""A purge on a healthy shard deletes its links while the shard of their other sides is lost.

That shard is recovered from a damaged copy, and so skips what the others hold for it. The other sides must go
all the same, or `liana check --repair` would bring the purged links back.
"""

import time
from pathlib import Path

from harness import PORT, C, enc, liana, verdict
from nodes import TwoLeaders, connect, healthy, run, saved, until

# Enough that the purge fills its outbox.
FANS = range(2**62, 2**62 + 200_000)
cluster, client = TwoLeaders(), C()
_, person = cluster.pairs[0]
client.many(enc("LINK.ADD", fan, "likes", person) for fan in FANS)
cluster.kill(cluster.source)
saved(PORT, "OBJ.PURGE", person)
for path in Path(cluster.source).glob("store/MANIFEST-*"):
    path.unlink()
cluster.start(cluster.source)
time.sleep(15)
run("recover", "--all", "--accept-loss", *connect(PORT))
healthy(PORT)
until("the purge has ended", lambda: "UNFINISHED PURGES" not in liana("status", *connect(PORT))[1], 120, 1)
time.sleep(5)
rows = run("export", "--links", "likes", "--format", "jsonl", *connect(PORT)).splitlines()
left = sum(row.startswith("{") for row in rows)
skipped = sum(path.read_text().count("LINK.DEL") for path in Path(cluster.other).glob("unapplied-writes/*"))
assert skipped, "set-up: the recovery skipped no delete"
verdict(left, f"the recovery skipped {skipped} deletes, and {left} fans still like the purged person")
