"""With no fault, one `liana changes` that has a backlog of large objects on many shards stops making
progress for good, and says nothing.

Promise: `liana changes` "delivers at least once through kills and any outage". The feed keeps a day at
most, so the stalled consumer ends in TRIMMED, and its changes are then lost to it.

Trigger: a cluster with `liana init`'s default of about 256 shards. The consumer is stopped while 150
objects of 1 MiB are written, and is started again from its checkpoint. SIZE=204800 N=300 does the same,
and CONSUMERS=10 SIZE=10240 N=3000 shows it with ordinary objects. CONTROL=1 writes the same objects to
only 8 shards.

Cause: every stream's page has at least one entry, whatever its share of the 512 KiB, and a leader's
worker sends 20 MiB a second of backlog from one FIFO queue (core/leader/src/feed.rs). A follower ends an
XREAD at 8 MiB held, or after 1 s (FEED_STRAGGLER_WAIT) if any quiet shard has answered, and tells the
leader nothing. The leader goes on reading the abandoned pages until they are 2.3 s old
(FEED_REQUEST_EXPIRY). The consumer's next XREAD (BLOCK 1000) queues behind them, is answered nil after 1
s, and leaves another hundred abandoned requests. From then on the leader only ever reads requests that
are between 1 s and 2.3 s old, which nobody awaits.
"""

import itertools
import time

from harness import PORT, C, enc, liana, os, ready, spawn, verdict
from nodes import connect, run

N, SIZE, CONSUMERS = (int(os.environ.get(*it)) for it in (("N", 150), ("SIZE", 1 << 20), ("CONSUMERS", 1)))
flags = [
    "--regions",
    "a",
    "--survive",
    "nothing",
    "--shards",
    255,
    "--followers",
    1,
    "--threads",
    os.environ.get("THREADS", 1),
]
flags += ["--follower-memory", "256MiB", "--leader-memory", "256MiB"]
assert ready(spawn(["dev", "--dir", "dev", "--port", PORT, *flags], "dev.log"), 120).ok
c = C()
ids = list(
    itertools.islice(
        (i for i in itertools.count(1) if not os.environ.get("CONTROL") or c("LOCATE", i)[0] < 8), N
    )
)


def changes(n):
    return ["changes", "--checkpoint", f"checkpoint-{n}.json", *connect(PORT)]


for n in range(CONSUMERS):
    run(*changes(n), "--until-caught-up")
c.many((enc("OBJ.PUT", i, "t", os.urandom(SIZE // 2).hex()) for i in ids), batch=max(1, (1 << 20) // SIZE))
time.sleep(3)
consumers, began, counts, due = (
    [spawn(changes(n), f"changes-{n}.log") for n in range(CONSUMERS)],
    time.time(),
    [0],
    N * CONSUMERS,
)
while time.time() < began + 60 and counts[-1] < due:
    time.sleep(3)
    counts.append(sum(it.log().count("\n") for it in consumers))
assert all(it.poll() is None for it in consumers), consumers[0].log()[-500:]
print("lines, every 3 s:", counts[1:])
print(
    "messages:",
    [line for line in consumers[0].log().splitlines() if line[:1] != "{"],
    "; liana status exits with",
    liana("status", *connect(PORT))[0],
)
lately = counts[-1] - counts[-11:][0]
verdict(
    counts[-1] < due and lately < due / 20,
    f"{counts[-1]} of {due} changes in {time.time() - began:.0f} s, {lately} of them in the last 30 s",
)
