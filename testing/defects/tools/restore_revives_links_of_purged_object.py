"""A restore of a continuous backup exits with 0, and has links to a purged object for good, which the
cluster's purge deleted.

Promise (BK-12; docs/operate/backups.md): a restore finishes a purge that had begun, and "spares the links
that it spared in the cluster". API.md: "A purge of `id` deletes every link in its lists that an earlier
block added under `EXISTS`."

Trigger: no fault. Users like a post in isolated blocks of three shards that check that it exists, the post
is purged right behind them, and a full backup opens its views while the blocks' commits are still on their
way to the users' shards. The purge has thousands of links, and so outlasts the restored moment by some
seconds. The script purges a post every 100 ms while the backup starts, since the window is about a round
trip. The control starts the backup first."""

import datetime
import json
import os
import random
import signal
import time

from harness import PORT, TMP, C, Err, dev, enc, liana, ready, serve, spawn, verdict

POSTS, FANS, LIKERS = 70, 6000, 6
json.dump([[0, 300], [300, 0]], open(f"{TMP}/rtt.json", "w"))
cluster = dev("--regions", "a,b", "--rtt", f"{TMP}/rtt.json", "--survive", "node", "--shards", 4)
c, connect = C(), ("--connect", f"127.0.0.1:{PORT}")
ports = {n[2]: int(n[3].split(b":")[1]) for n in c("TOPOLOGY") if n[1] == b"follower"}
homes = {i: c("LOCATE", i)[:2] for i in [*range(1, 1000), *range(10**7, 10**7 + 4000)]}
# The lowest shard decides a block. It has the notices, and is in the posts' region.
near = next(region for shard, region in homes.values() if shard == 0)
far = next(region for region in ports if region != near)
posts = [i for i in homes if i < 1000 and homes[i][0] > 0 and homes[i][1] == near][:POSTS]
notices = [i for i in homes if i >= 10**7 and homes[i][0] == 0]
likers = [i for i in homes if i >= 10**7 and homes[i][1] == far]
with open(f"{TMP}/likes.csv", "w") as f:
    f.write("id1,id2,time\n" + "".join(f"{10**6 + fan},{post},1\n" for post in posts for fan in range(FANS)))
rc, out = liana("import", "--bulk", "--links", "likes", "--inverse", "liked_by", f"{TMP}/likes.csv", *connect)
assert rc == 0, out
C(ports[near]).many(enc("OBJ.PUT", post, "post", "x") for post in posts)
time.sleep(2)


def back_up():
    return spawn(
        ["backup", f"{TMP}/place", "--continuous", "--connect", f"127.0.0.1:{ports[far]}"], "backup.log"
    )


backup = ready(back_up()) if os.environ.get("CONTROL") else back_up()
likes, purges = [], []
for liked, purged in zip(posts + [None] * 4, [None] * 4 + posts, strict=True):
    for liker in random.sample(likers, LIKERS if liked else 0):
        likes.append(C(ports[near]))
        writes = (
            enc("OBJ.CHECK", liked, "EXISTS")
            + enc("LINK.ADD", liker, "likes", liked)
            + enc("OBJ.PUT", notices.pop(), "notice", "x")
        )
        likes[-1].s.sendall(enc("MULTI") + writes + enc("EXEC"))
    if purged:
        purges.append(C(ports[near]))
        purges[-1].s.sendall(enc("OBJ.PURGE", purged))
    time.sleep(0.1)
replies = [[like.read() for _ in range(5)][-1] for like in likes]
assert all(purge.read()[0] == 1 for purge in purges)
assert ready(backup).ok, backup.log()
time.sleep(0.5)
moment = datetime.datetime.now(datetime.UTC).isoformat()


def counts(c):
    return {post: n for post in posts if (n := c("LINK.COUNT", post, "liked_by", "FRESH")[1])}


end = time.time() + 150
while counts(C(ports[near])):
    assert time.time() < end, "the purges have not ended"
    time.sleep(1)
backup.terminate()
assert backup.wait(40) == 0, backup.log()
cluster.send_signal(signal.SIGINT)
cluster.wait(30)

assert serve().ok
rc, out = liana("restore", f"{TMP}/place", "--until", moment, *connect)
assert rc == 0, out
time.sleep(3)
c = C()
assert all(c("OBJ.GET", post) is None for post in posts)
left, made = counts(c), sum(not isinstance(reply, Err) for reply in replies)
verdict(
    left,
    f"of {made} purged likes, the restore has {sum(left.values())}, on {len(left)} posts",
)
