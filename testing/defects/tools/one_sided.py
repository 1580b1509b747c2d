"""A cluster that has given up one of its two disks, so that many links have only one side."""

from harness import *

USERS = range(1, 41)


def likes(c):
    return {(user, link[0]) for user in USERS for link in c("LINK.RANGE", user, "likes", 0, 100, "FRESH")[2]}


def lose_a_disk(*flags):
    "Returns a client, and the links that the cluster still serves."
    dev("--regions", "a", "--survive", "nothing", "--leaders", 2, *flags)
    c = C()
    assert c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
    catalog = c("SHARD.REPLICAS", int(re.search(rb"^shards:(\d+)", c("INFO"), re.M)[1]))[0].decode()
    victim = "a-leader-2" if catalog == "a-leader-1" else "a-leader-1"
    c.many(enc("LINK.ADD", user, "likes", post) for user in USERS for post in range(1001, 1041))
    assert fault("kill", victim)[0] == 0
    shutil.rmtree(f"{TMP}/dev/{victim}/data")
    assert fault("start", victim)[0] == 0
    for _ in range(30):
        time.sleep(1)
        code, output = liana("recover", "--connect", f"127.0.0.1:{PORT}", "--all", "--empty", "--accept-loss")
        if code == 0 and not any(isinstance(c("LINK.COUNT", user, "likes", "FRESH"), Err) for user in USERS):
            break
    served = likes(c)
    assert 0 < len(served) < 1600, output
    return c, served
