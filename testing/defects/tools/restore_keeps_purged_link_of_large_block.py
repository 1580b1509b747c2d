"""A restore exits with 0, and keeps for good a link to a purged object, which the cluster's purge deleted.

Promise (BK-12; API.md): a restore finishes the purges that had begun, and "A purge of `id` deletes every
link in its lists that an earlier block added under `EXISTS`."

Trigger: no fault. An isolated block writes 300 KiB on a user's shard, and then likes a post under
`OBJ.CHECK post EXISTS`. The post has many likes, and is purged while the commit is on its way to the
user's distant region. The moment follows the purge's acknowledgment. With `BUSY=1` the block has only 40
KiB, and follows 235 other writes. The control writes 300 bytes instead."""

import os

from harness import enc, verdict
from nodes import until
from restore_scene import CONTROL, Scene, has_link, now, ok, orders, restored, send_block

BUSY = bool(os.environ.get("BUSY"))
DATA = "x" * (300 if CONTROL else 40 << 10 if BUSY else 300 << 10)
s = Scene(far="c")
receipt, post, draft = s.ids["a"][0], s.ids["b"][0], s.ids["c"][-1]
user = next(i for i in range(10**7, 10**7 + 999) if s.at["a"]("LOCATE", i)[0] == 2 and orders(i, post))
s.load_likes(post, range(10**6, 10**6 + 300_000))
ok(s.at["b"]("OBJ.PUT", post, "post", "hello"))
s.back_up()

s.at["c"].many([enc("OBJ.PUT", s.ids["c"][0], "filler", "y" * 1000)] * 235 * BUSY)
reply = send_block(
    s.port["c"],
    ("OBJ.PUT", draft, "draft", DATA),
    ("LINK.ADD", user, "likes", post, "TIME", 0),
    ("OBJ.CHECK", post, "EXISTS"),
    ("OBJ.PUT", receipt, "receipt", "liked"),
)
until("the inverse is set", lambda: has_link(s.at["b"], post, "liked_by", user), every=0.005)
assert ok(s.at["b"]("OBJ.PURGE", post))[0] == 1
moment = now(0.02)
assert not has_link(s.at["c"], user, "likes", post), "set-up: the commit has already arrived"
ok(reply())
until("the purge has ended", lambda: s.at["b"]("LINK.COUNT", post, "liked_by")[1] == 0, 150)
assert not has_link(s.at["b"], user, "likes", post, "FRESH")
s.end()

c = restored(moment)
assert c("OBJ.GET", post) is None and c("OBJ.GET", receipt)
sides = [has_link(c, user, "likes", post), has_link(c, post, "liked_by", user)]
verdict(
    any(sides),
    f"the restore has {sum(sides)} of the 2 sides of the like of the purged post, and the cluster has none",
)
