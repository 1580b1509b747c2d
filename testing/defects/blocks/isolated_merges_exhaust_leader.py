"""With no fault or contention, isolated blocks of merges take a leader far past its memory.

Each of 200 clients sends one block of about a kilobyte, which merges into a shard's object of 1 MB
fifteen times, and puts an object on the next shard. CONTROL=1 leaves out that put, so that each block has
one shard and holds no locks.
"""

from harness import C, enc, os
from one_leader import at_once, judge, peak, start

shards = int(os.environ.get("SHARDS", 200))
ids, c = start(shards), C()
for shard in range(shards):
    c.many([enc("OBJ.PUT", ids[shard][0], "t", '{"text":"%s"}' % ("x" * 1_000_000))])


def merges(shard):
    return [("OBJ.MERGE", ids[shard][0], f'{{"n":{n}}}', "ISOLATED") for n in range(15)]


def other(shard):
    return [] if os.environ.get("CONTROL") else [("OBJ.PUT", ids[(shard + 1) % shards][1], "t", "x")]


print("before:", peak[0], "MiB")
judge(at_once([merges(shard) + other(shard) for shard in range(shards)]))
