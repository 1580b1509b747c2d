"""Pipelines of blocks and single writes to the same objects, all with `ONCE` keys, with round trips of 150 ms and no fault. The blocks begin on different shards.
Each must succeed, the last must win, and a retry through the same region must get the first replies and change nothing."""

from common import *

ports = cluster("a,b,c", 150, 3)
c = C(ports["a"], timeout=60)
posts = [ids_on(c, lambda shard, home, primary: home == region, 5) for region in (b"a", b"b", b"c")]
author = posts[1].pop()
ok(c, "OBJ.PUT", author, "t", "0")
time.sleep(3)


def round_of(n):
    post = posts[n % 3][n // 3]
    block = [("MULTI",), ("OBJ.PUT", post, "t", "x", "ONCE", f"block-{n}"), ("OBJ.PUT", author, "t", f"block {n}"), ("EXEC",)]
    return block + [("OBJ.PUT", author, "t", f"single {n}", "ONCE", f"single-{n}")]


def versions(replies):
    "The version that each block and each single write gave the author."
    return [reply[1] for block, single in zip(replies[3::5], replies[4::5]) for reply in (block[1], single)]


rounds = [round_of(n) for n in range(12)]
replies = pipeline(c, sum(rounds, []))
got = codes(replies[3::5] + replies[4::5])
if got == {"ok": 24}:
    first = versions(replies)
    assert first == sorted(set(first)), first
    for n in reversed(range(12)):
        assert versions(pipeline(C(ports["a"]), rounds[n])) == first[2 * n : 2 * n + 2], n
    assert c("OBJ.GET", author, "FRESH")[2] == b"single 11"
verdict(got != {"ok": 24}, f"the keyed blocks and writes got {got}")
