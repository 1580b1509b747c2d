"""An undo is killed after it has brought back links of ids that had just been purged. The next run exits
with 0, counts those links as having "their earlier state", names none, and leaves them for good.

Promise: docs/operate/backups.md, "If the command is killed, gets a second signal or fails just then, the next
run deletes it". The known issue too says that the link stays only until the undo is run again.

Trigger: the undo's write lands over 250 ms after the purge. A busy machine is enough, and the script pauses
the undo for a second to be sure. The control does not kill the undo.

Cause: plan.rs, `has_raced`, takes a purge from over `USUAL_SKEW` before `watched_at` for one that the first
run had seen. But that is the time of the write, and the run last read the feeds before its whole group."""

import signal
import time

from harness import PORT, C, enc, liana, ready, serve, spawn, verdict
from nodes import connect, run, until
from restore_scene import CONTROL, now

assert serve().ok
c = C()
c("LINK.DEFINE", "likes", "INVERSE", "liked_by")
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
ids = range(1, 30_001)
purged = ids[:2000]


def count(some: range) -> int:
    c.s.sendall(b"".join(enc("LINK.COUNT", id1, "likes", "FRESH") for id1 in some))
    return sum(c.read()[1] for _ in some)


c.many(enc("LINK.ADD", id1, "likes", id1 + 100_000) for id1 in ids)
start = now(0.3)
c.many(enc("LINK.DEL", id1, "likes", id1 + 100_000) for id1 in ids)
words = ["undo", "place", "--from", start, "--to", now(0.3), *connect(PORT)]
until("the backup covers the window", lambda: liana(*words, "--dry-run")[0] == 0, every=1)

undo = spawn(words, "undo.log")
until("the undo writes", lambda: count(ids[:200]), every=0.001)
undo.send_signal(signal.SIGSTOP)
c.many(enc("OBJ.PURGE", id1) for id1 in purged)
time.sleep(1)
earlier = count(purged[:200])
undo.send_signal(signal.SIGCONT)
until("it writes a link of a purged id", lambda: count(purged[:200]) > earlier, 10, 0.001)
if not CONTROL:
    undo.kill()
undo.wait(60)
time.sleep(2)
report = run(*words).splitlines()
time.sleep(2)
left = count(purged)
verdict(left, f"purged ids have {left} links after the second run: {[it for it in report if 'Undid' in it]}")
