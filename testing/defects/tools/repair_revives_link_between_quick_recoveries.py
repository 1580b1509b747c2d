"""`liana check --repair`, with no --guess, brings back a link that was deleted between two recoveries, and
reports success, if those are less than three seconds apart. Only a script is that quick.

Promise: N100, "keeps the side with the later write or else names the link and fails".

Trigger: that of repair_revives_link_deleted_between_recoveries.py, with no pauses. The control waits for
four seconds before the second recovery.

Cause: `LONGEST_PAUSE_US` is not "too short to serve, go back to old disks, restart and be recovered"."""

import shutil
import signal
import time

from harness import PORT, C, enc, verdict
from nodes import TwoLeaders, connect, healthy, liana, run, saved, until
from old_disks import CONTROL, copy_disk
from two_recoveries import sides, write

t = TwoLeaders()
links = t.pairs[:20]
second = ("recover", "--restored", "--shard", C()("LOCATE", links[0][1])[0], "--accept-loss", *connect(PORT))
copy_disk(t, t.source)
C().many(enc("LINK.ADD", a, "likes", b, "DATA", "x") for a, b in links)
time.sleep(2)
t.kill()
shutil.rmtree(t.source)
shutil.move(t.source + ".old", t.source)
t.start("a-leader-1", "a-leader-2", "a-follower-1")
time.sleep(4)
run("recover", "--restored", "--all", "--accept-loss", "--no-wait", *connect(PORT))
for id1 in links[0]:
    saved(PORT, "OBJ.PUT", id1, "note", "x")

t.running[t.other].send_signal(signal.SIGSTOP)
time.sleep(0.05)
shutil.copytree(t.other, t.other + ".old")
t.running[t.other].send_signal(signal.SIGCONT)
write("LINK.DEL", links)
time.sleep(4 if CONTROL else 0.3)
t.kill(t.other)
shutil.rmtree(t.other)
shutil.move(t.other + ".old", t.other)
t.start(t.other)
until("the second recovery", lambda: liana(*second)[0] == 0)
liana("recover", "--all", "--accept-loss", *connect(PORT))
healthy(PORT, 20)

assert [None, "x"] in sides(links), "set-up: no delete was lost"
code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
back = sum(first is not None for first, _ in sides(links))
verdict(back, f"{back} of 20 deleted links are back on the shard that kept the delete; exit status {code}")
