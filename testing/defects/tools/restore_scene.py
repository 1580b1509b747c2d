"""Three regions with a shard each, a continuous backup, and restores of its moments."""

import datetime
import json
import os
import signal
import time

from harness import PORT, C, Err, dev, enc, liana, ready, serve, spawn
from nodes import connect, run, until

CONTROL = bool(os.environ.get("CONTROL"))
os.environ["LIANA_SAVED_CACHE"] = "none"
MASK = 2**64 - 1


def now(margin=0.0):
    time.sleep(margin)
    moment = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(margin)
    return moment


def mix64(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


def orders(one, other):
    "Whether the shard of `one` orders the links between the two, as `Topology::ordering_id_first` has it."
    low, high = sorted((one, other))
    return (high if mix64(low ^ mix64(high)) & 1 else low) == one


def ok(reply):
    assert not isinstance(reply, Err), f"set-up: {reply}"
    return reply


def send_block(port, *writes):
    "Sends a block, and returns a function that waits for the reply to its EXEC."
    c = C(port)
    c.s.sendall(enc("MULTI") + b"".join(enc(*write) for write in writes) + enc("EXEC"))
    return lambda: [c.read() for _ in range(len(writes) + 2)][-1]


class Scene:
    "The regions a, b and c are the homes of the shards 0, 1 and 2. `far` is `rtt` ms from the others."

    def __init__(s, far=None, rtt=600):
        json.dump(
            [[0 if x == y else rtt if far in (x, y) else 2 for x in "abc"] for y in "abc"],
            open("rtt.json", "w"),
        )
        s.cluster = dev("--regions", "a,b,c", "--rtt", "rtt.json", "--survive", "nothing", "--shards", 3)
        c = C()
        s.port = {n[2].decode(): int(n[3].split(b":")[1]) for n in c("TOPOLOGY") if n[1] == b"follower"}
        s.at = {region: C(port) for region, port in s.port.items()}
        homes = {i: c("LOCATE", i)[:2] for i in range(1, 600)}
        assert all(home == b"abc"[shard : shard + 1] for shard, home in homes.values())
        s.ids = {region: [i for i in homes if homes[i][1].decode() == region] for region in "abc"}

    def load_likes(s, post, fans):
        with open("likes.csv", "w") as f:
            f.write("id1,id2,time\n" + "".join(f"{fan},{post},1\n" for fan in fans))
        run("import", "--bulk", "--links", "likes", "--inverse", "liked_by", "likes.csv", *connect(PORT))
        time.sleep(2)

    def back_up(s):
        s.backup = ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log"))
        assert s.backup.ok, s.backup.log()

    def end(s):
        s.backup.terminate()
        assert s.backup.wait(40) == 0, s.backup.log()
        s.cluster.send_signal(signal.SIGINT)
        s.cluster.wait(30)


def restored(moment):
    "Restores the moment into a standalone server, and returns a client of it."
    assert serve().ok
    print(run("restore", "place", "--until", moment, *connect(PORT)))
    time.sleep(2)
    return C()


def has_link(c, id1, kind, id2, *options):
    return bool(ok(c("LINK.GET", id1, kind, id2, *options))[2])


def undo(start, end):
    "Runs the undo once the backup covers its window, and returns its report."

    def attempt():
        return liana("undo", "place", "--from", start, "--to", end, *connect(PORT))

    return until("the undo succeeds", lambda: (lambda rc, out: rc == 0 and out)(*attempt()), every=1)
