"""Only ONE of a link's shards is recovered, and loses the link's delete. `liana check --repair` brings the
link back on the intact shard, and exits with 0, if that shard was ever recovered before and the link's type
was defined after that earlier repair.

Promise (commands.md): "If only one of its two shards has been recovered since the last repair, the other is
right, so the link is added or deleted to match that."

Cause: `Recoveries::prevails` (tools/admin/src/recover/unrepaired.rs) trusts a once-recovered shard only for
the types in `last_repair().types`, which lacks every type defined since, and not only those that a catalog
had lost.

The control defines the type before the first recovery."""

import re
import shutil
import time

from harness import PORT, C, liana, verdict
from nodes import TwoLeaders, connect, healthy, run, saved, until
from old_disks import CONTROL, copy_disk, ok

t = TwoLeaders()


def define():
    return saved(PORT, "LINK.DEFINE", "follows", "INVERSE", "followers")


CONTROL and define()
run("recover", "--restored", "--all", "--accept-loss", *connect(PORT))
run("check", "--repair", *connect(PORT))
healthy(PORT)
define()

c = C()
[ok(c("LINK.ADD", a, "follows", b)) for a, b in t.pairs[:100]]
copy_disk(t, t.source)
assert all(ok(c("LINK.DEL", a, "follows", b))[0] == 1 for a, b in t.pairs[:100])
time.sleep(1)
t.kill(t.source)
shutil.rmtree(t.source)
shutil.copytree(t.source + ".old", t.source)
t.start(t.source)
until("the loss is reported", lambda: "Lost:" in liana("recover", *connect(PORT))[1], every=0.5)
time.sleep(3)
print(re.search("Serving again.*", run("recover", "--all", "--accept-loss", *connect(PORT)))[0])
assert not any(ok(c("LINK.GET", b, "followers", a, "FRESH"))[2] for a, b in t.pairs[:100])
print(run("check", "--repair", *connect(PORT)).splitlines()[0])
back = [(a, b) for a, b in t.pairs[:100] if ok(c("LINK.GET", b, "followers", a, "FRESH"))[2]]
verdict(back, f"{len(back)} of 100 deleted links are back on the shard that had lost nothing")
