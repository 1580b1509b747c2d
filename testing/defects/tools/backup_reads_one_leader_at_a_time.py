"""A full backup reads from one leader at a time, so the whole cluster is copied at about the `--rate` of a
single leader.

Promise (docs/benchmarks.md, Full backups): 8 TB take 2.5 hours, or 1.3 with `--threads 32`, when "each of
76 leaders gives 23 MB a second". With 54 shards on each leader and the default of 64 MiB a second, the
same arithmetic gives over 20 hours.

Trigger: plain use, with more shards on each leader than threads. Here four leaders have 255 shards. The
control gives a thread to every shard."""

import json
import os

from harness import PORT, TMP, C, dev, enc, liana, timed, verdict

OBJECTS, SIZE, LEADERS = 40_000, 1000, 4
json.dump([[0 if a == b else 20 for a in "abc"] for b in "abc"], open(f"{TMP}/rtt.json", "w"))
dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", 255, "--leaders", LEADERS)
C().many(enc("OBJ.PUT", i, "user", "x" * SIZE) for i in range(OBJECTS))
flags = ["--threads", 255] if os.environ.get("CONTROL") else []
(rc, out), ms = timed(
    lambda: liana("backup", f"{TMP}/backup", "--rate", "1MiB", "--connect", f"127.0.0.1:{PORT}", *flags)
)
assert rc == 0, out
leaders = OBJECTS * (SIZE + 24) / 2**20 / (ms / 1000)
verdict(leaders < LEADERS / 2, f"{LEADERS} leaders gave {leaders:.1f} times the rate that one may give")
