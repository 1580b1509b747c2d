"""`liana recover` omits the blocks of which only inverse links survive, with no warning.

A shard that goes back to an older disk loses two kinds of block: a post with its link to its author, and
one that blocks a user and deletes a follow. With CONTROL=1, each block also puts an object on the other
shard.
"""

import re
import time

from harness import PORT, C, Err, enc, liana, os, verdict
from nodes import connect, run, saved, until
from pair import Pair, block

cluster = Pair()
for definition in ("by INVERSE wrote", "follows INVERSE followed_by", "blocks INVERSE blocked_by"):
    saved(PORT, "LINK.DEFINE", *definition.split())
c, lost, kept = C(), cluster.ids[cluster.second], cluster.ids[cluster.first]
posts, users = list(zip(lost[:20], kept[:20], strict=True)), list(zip(lost[20:40], kept[20:40], strict=True))
c.many(enc("LINK.ADD", follower, "follows", user) for user, follower in users)
time.sleep(1)
cluster.copy_disk(cluster.second)
more = [("OBJ.PUT", kept[-1], "t", "x")] * bool(os.environ.get("CONTROL"))
for post, author in posts:
    assert not isinstance(
        block(c, ("OBJ.PUT", post, "post", "x"), ("LINK.ADD", post, "by", author), *more), Err
    )
for user, follower in users:
    assert not isinstance(
        block(
            c,
            ("LINK.ADD", user, "blocks", follower, "ISOLATED"),
            ("LINK.DEL", follower, "follows", user),
            *more,
        ),
        Err,
    )
time.sleep(1)
cluster.put_disks_back(cluster.second)
until("the loss is reported", lambda: "Lost: shard" in liana("recover", *connect(PORT))[1], every=0.5)
out = run("recover", "--all", "--accept-loss", *connect(PORT))
liana("check", "--repair", *connect(PORT))

c = C()


def has(*link):
    return bool(c("LINK.GET", *link, "FRESH")[2])


torn = [
    (post, author) for post, author in posts if has(author, "wrote", post) and not c("OBJ.GET", post, "FRESH")
]
torn += [
    (user, follower)
    for user, follower in users
    if has(user, "blocks", follower) and has(follower, "follows", user)
]
assert torn, "set-up: no block is torn"
listed = int(count[1]) if (count := re.search(r"left in part: (\d+)", out)) else 0
verdict(
    listed < len(torn) and "cannot tell" not in out,
    f"{len(torn)} blocks are left in part, and the command has listed {listed}",
)
