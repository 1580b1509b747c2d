"""Two leaders whose disks go back to copies from different times, and the runbook's recovery."""

import os
import shutil
import signal
import time

from harness import PORT, C, Err
from nodes import connect, run

CONTROL = bool(os.environ.get("CONTROL"))
os.environ["LIANA_SAVED_CACHE"] = "none"


def ok(reply):
    assert not isinstance(reply, Err), f"set-up: {reply}"
    return reply


def pairs_beside_shard_0(t, count):
    "Returns the leader of shard 0, the other leader, and pairs of ids from shard 0 to a shard of the other."
    c = C()

    def holder(shard):
        return c("SHARD.REPLICAS", shard)[0].decode()

    far = next(shard for shard in range(4) if holder(shard) != holder(0))
    shards = {i: c("LOCATE", i)[0] for i in range(1, 2000)}

    def on(shard):
        return [i for i in shards if shards[i] == shard]

    return holder(0), holder(far), list(zip(on(0), on(far), strict=False))[:count]


def copy_disk(t, name):
    "As a snapshot of the volume does."
    time.sleep(1)
    t.running[name].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(name, name + ".old")
    t.running[name].send_signal(signal.SIGCONT)


def put_back_and_repair(t, *names):
    t.kill()
    for name in names:
        shutil.rmtree(name)
        shutil.copytree(name + ".old", name)
    t.start("a-leader-1", "a-leader-2", "a-follower-1")
    time.sleep(4)
    run("recover", "--restored", "--all", "--accept-loss", *connect(PORT))
    out = run("check", "--repair", *connect(PORT))
    print(
        *out.splitlines()[:2],
        *[line for line in out.splitlines() if line.startswith(("Links that", "No diff"))],
        sep="\n",
    )
