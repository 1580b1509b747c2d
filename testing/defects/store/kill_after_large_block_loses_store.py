"""A crash, long after a block that has moved over 32 MiB, makes a leader take its intact store for damaged,
and drop every later write of every shard.

Promises 1 and 6. `WriteBatch::with_feed_ahead` calls `write_pending_feed` even if no row of the feed is left,
which puts an empty batch in RocksDB's write-ahead log. That carries the next sequence number, N, without
using it, and the block's ingested table then takes N. At the next start `WalChain::extend` wants `first ==
skip_ingested(last) + 1`, which is N + 1, so the log "breaks off" at the empty batch. That lasts until every
column family is flushed.

No row is left if the block's last write has just filled a piece of the feed (here: a block on two shards, and
a multiple of 32 links), and always with `--feed-size 0`, or if the feed's retention drops the block's own
rows. No other worker may write while the table is built, so one thread (THREADS) makes it certain. All
replicas apply alike. CONTROL=1 moves one link more. CLUSTER=1 uses three regions, and kills two leaders."""

import glob
import os
import re
import time

from common import block, cluster, codes, ids_on, ok, pipeline
from harness import PORT, TMP, C, Err, enc, fault, kill, liana, ready, spawn, verdict

CLUSTER, LINKS = os.environ.get("CLUSTER"), 640 + bool(os.environ.get("CONTROL"))
os.environ["LIANA_SAVED_CACHE"] = "none"


def start():
    return ready(
        spawn(
            ["serve", "--data", f"{TMP}/data", "--port", PORT, "--threads", os.environ.get("THREADS", 1)],
            "serve.log",
        ),
        8,
    )


server = cluster("a,b,c", 10, 3) if CLUSTER else start()
c = C()
ok(c, "LINK.DEFINE", "draft"), ok(c, "LINK.DEFINE", "sent")
own = c("LOCATE", 1)[0]
other = ids_on(c, lambda shard, *_: shard != own, 1, 5000)[0]
c.many((enc("LINK.ADD", 1, "draft", n, "DATA", os.urandom(65536)) for n in range(LINKS)), 20)
moved = block(
    c, [("OBJ.PUT", other, "t", "x")] + [("LINK.RETYPE", 1, "draft", n, "sent") for n in range(LINKS)]
)
assert not isinstance(moved, Err), f"set-up: {moved}"
ids = range(100, 1100)
c.many(enc("OBJ.PUT", i, "t", "acknowledged") for i in ids)
time.sleep(10)
if CLUSTER:
    [fault("kill", f"{x}-leader-1") for x in "ab"], [fault("start", f"{x}-leader-1") for x in "ab"]
    time.sleep(10)
    log = "".join(open(path).read() for path in glob.glob(f"{TMP}/dev/*/log"))
else:
    kill(server)
    log = (server := start()).log()


def read():
    return codes(r or Err("absent") for r in pipeline(C(), [("OBJ.GET", i, "FRESH") for i in ids]))


said, first, after = re.findall(r"the store is damaged: [^.]*", log), read(), ""
if first != {"ok": len(ids)}:
    print(liana("recover", "--all", "--accept-loss", "--connect", f"127.0.0.1:{PORT}")[1][-400:])
    time.sleep(3)
    after = f"; after `liana recover`: {read()}"
verdict(
    said or after,
    f"{LINKS} links moved, 1,000 objects saved, SIGKILL 10 s later: {said}; the objects: {first}{after}",
)
