"""A cluster has been recovered and repaired before. In its next recovery of both shards, `liana check
--repair` brings deleted links back.

Promise: as in repair_revives_links_after_any_bulk_load.py. Both copies are intact, from after that first
repair, and no list is written since.

Trigger: between the first recovery and the earlier copy, the ordering shard has sent the other nothing, which
is usual for many of 255 shards' pairs. The control sends one link each way.

Cause: `Survivor::compare` gives up on `Relation::Obsolete`, although a cursor from an earlier history proves
that its copy is the older."""

import time

from harness import PORT, C, verdict
from nodes import TwoLeaders, connect, healthy, run
from old_disks import CONTROL, copy_disk, ok, pairs_beside_shard_0, put_back_and_repair

t = TwoLeaders()
early, late, pairs = pairs_beside_shard_0(t, 120)
pairs, spare = pairs[:100], pairs[100:]
c = C()
[ok(c("LINK.ADD", a, "likes", b)) for a, b in pairs]
time.sleep(1)
run("recover", "--restored", "--all", "--accept-loss", *connect(PORT))
run("check", "--repair", *connect(PORT))
healthy(PORT)
[ok(c("LINK.ADD", a, "likes", b)) for a, b in spare if CONTROL]
copy_disk(t, early)
assert all(ok(c("LINK.DEL", a, "likes", b))[0] == 1 for a, b in pairs)
copy_disk(t, late)
put_back_and_repair(t, early, late)
c = C()
back = [(a, b) for a, b in pairs if ok(c("LINK.GET", b, "liked_by", a, "FRESH"))[2]]
verdict(
    back,
    f"{len(back)} of {len(pairs)} links are back, although their deletes had survived on the later copy",
)
