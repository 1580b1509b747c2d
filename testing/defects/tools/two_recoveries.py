"""Two lone leaders whose disks can go back several times."""

import shutil
import time
from collections.abc import Sequence

from harness import PORT, C
from nodes import TwoLeaders, connect, healthy, run
from old_disks import ok

Pair = tuple[int, int]


def go_back(t: TwoLeaders, name: str, *, recover_both: bool) -> None:
    "Puts the leader on the disk that `copy_disk` has saved, and recovers its shards, or all."
    shards = [shard for shard in (4, 0, 1, 2, 3) if C()("SHARD.REPLICAS", shard)[0].decode() == name]
    t.kill()
    shutil.rmtree(name)
    shutil.move(name + ".old", name)
    t.start("a-leader-1", "a-leader-2", "a-follower-1")
    time.sleep(4)
    for flags in [["--all"]] if recover_both else [["--shard", str(shard)] for shard in shards]:
        run("recover", "--restored", *flags, "--accept-loss", *connect(PORT))
    healthy(PORT, 20)


def write(verb: str, links: Sequence[Pair], *options: str) -> None:
    c = C()
    for a, b in links:
        ok(c(verb, a, "likes", b, *options))


def sides(links: Sequence[Pair]) -> list[list[str | None]]:
    "For each link, the data of both sides, or None for one that is missing."
    c = C()

    def data(id1: int, kind: str, id2: int) -> str | None:
        found = ok(c("LINK.GET", id1, kind, id2, "FRESH"))[2]
        return found[0][2].decode() if found else None

    return [[data(a, "likes", b), data(b, "liked_by", a)] for a, b in links]
