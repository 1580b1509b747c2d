"""A restore exits with 0, and has an isolated block without the link that it added.

Promise (BK-12; API.md): after `liana restore --until`, "Each block, and each link with its inverse, is
whole."

Trigger: no fault. A list is being cleared. An isolated block writes 300 KiB on each of two shards, and
then adds a link to that list, which the clear spares. The moment falls after the link's ordering side is
set, and before the commit reaches the list's shard in a distant region. The control writes 300 bytes
instead."""

from harness import verdict
from nodes import until
from restore_scene import CONTROL, Scene, has_link, now, ok, orders, restored, send_block

DATA = "x" * (300 if CONTROL else 300 << 10)
s = Scene(far="b")
receipt, post, photo, draft = s.ids["a"][0], s.ids["b"][0], s.ids["b"][-1], s.ids["c"][-1]
user = next(i for i in s.ids["c"] if orders(i, post))
s.load_likes(post, range(10**6, 10**6 + 30_000))
s.back_up()

ok(s.at["b"]("LINK.CLEAR", post, "liked_by"))
reply = send_block(
    s.port["c"],
    ("OBJ.PUT", draft, "draft", DATA, "ISOLATED"),
    ("OBJ.PUT", photo, "photo", DATA),
    ("LINK.ADD", user, "likes", post),
    ("OBJ.PUT", receipt, "receipt", "liked"),
)
until("the link is set", lambda: has_link(s.at["c"], user, "likes", post), every=0.005)
moment = now(0.02)
assert not has_link(s.at["b"], post, "liked_by", user), "set-up: the inverse has already arrived"
assert s.at["b"]("LINK.COUNT", post, "liked_by")[1] > 1, "set-up: the clear has already ended"
ok(reply())
until("the clear has ended", lambda: s.at["b"]("LINK.COUNT", post, "liked_by")[1] <= 1, 150)
assert has_link(s.at["b"], post, "liked_by", user, "FRESH") and has_link(
    s.at["b"], user, "likes", post, "FRESH"
)
s.end()

c = restored(moment)
objects = [c("OBJ.GET", i) is not None for i in (draft, photo, receipt)]
sides = [has_link(c, user, "likes", post), has_link(c, post, "liked_by", user)]
verdict(
    len({*objects, *sides}) > 1,
    f"the restore has {sum(objects)} of the block's 3 objects, and {sum(sides)} of its link's 2 sides",
)
