"""One READ of many REVRANGE items keeps a leader's only thread for long reads busy for minutes after the
command has failed.

Promises: "a connection that asks for too much waits behind its own commands" (protocol.md, Overload),
and reads succeed with no fault.

Trigger: no fault. One client sends one READ of 1,000 items `REVRANGE 1 likes OFFSET 1`, with offsets
spread over a list of a million links, and disconnects. Another client then reads other lists, on other
shards: 3,000 links, 300 ids, and a count of unread items. The control samples the same 1,000 links with
RANGE, which takes one walk for all the offsets.

Cause: core/state/src/read/items.rs. `offset_positions` finds all of a job's forward offsets in one scan,
but `search_back` walks from the list's end again for each FromEnd query. The job has no deadline, and
runs on the node's single "slow-read" thread (disk_threads.rs).
"""

import collections
import random
import time

from harness import PORT, C, Err, liana, os, serve, timed, verdict

LINKS, WATCH, CONTROL = (
    int(os.environ.get("LINKS", 1_000_000)),
    int(os.environ.get("WATCH", 45)),
    os.environ.get("CONTROL"),
)
assert serve(None, "--threads", 2).ok
client = C()
assert client("LINK.DEFINE", "likes") == "OK"
client.many(b"LINK.ADD 1 likes %d TIME %d\r\n" % (n, n) for n in range(LINKS))
other = next(id for id in range(2, 99) if client("LOCATE", id)[0] != client("LOCATE", 1)[0])
client.many(b"LINK.ADD %d likes %d TIME %d\r\n" % (other, n, n) for n in range(5000))
time.sleep(5)
reads = [
    lambda: ("LINK.RANGE", other, "likes", 0, 3000),
    lambda: ("LINK.GET", other, "likes", *random.sample(range(10**6), 300)),
    lambda: ("LINK.SINCE", other, "likes", 2000, 10000),
]
assert not any(isinstance(client(*read()), Err) for read in reads), (
    "set-up: the ordinary reads fail by themselves"
)

offsets = range(0, LINKS, LINKS // 1000)
greedy = C()
reply, ms = timed(
    greedy,
    "READ",
    *(word for at in offsets for word in ("RANGE" if CONTROL else "REVRANGE", 1, "likes", at, 1)),
)
greedy.f.close(), greedy.s.close()
print(f"the READ took {ms:.0f} ms, and its first item was {reply[0]}", flush=True)

began, outcomes, last_failure = time.time(), collections.Counter(), 0
while time.time() < began + WATCH:
    read = reads[outcomes.total() % 3]()
    reply = client(*read)
    outcomes[read[0], str(reply) if isinstance(reply, Err) else "OK"] += 1
    last_failure = time.time() - began if isinstance(reply, Err) else last_failure
    time.sleep(0.2)
print(dict(outcomes), "\nstatus:", liana("status", "--connect", f"127.0.0.1:{PORT}")[0])
failed = sum(count for (_, outcome), count in outcomes.items() if outcome != "OK")
verdict(
    last_failure > 10,
    f"{failed} of {outcomes.total()} reads of another client failed, the last {last_failure:.0f} s after "
    f"the READ had ended",
)
