"""With no fault, plain blocks of retypes that have waited for one lock take every replica of their shard
past its memory.

An isolated block holds an object while it waits its turn at a hot counter. Meanwhile 24 clients each send
a plain block, which retypes a link of 64 KiB 998 times and updates that object. CONTROL=1 lets the
isolated block hold another object.
"""

from harness import enc, os
from retypes import BLOCKS, code, execute, judge, queue, retypes, start

ids = start()
(shared, spare), hot = ids["a"][BLOCKS : BLOCKS + 2], ids["c"].pop()
count = enc("LINK.INCR", hot, "inbox", 1, 1, "ISOLATED")
crowd = [
    queue(enc("OBJ.PUT", id, "t", "x") + count + enc("OBJ.CHECK", ids["b"][-1], "ABSENT"), 3)
    for id in ids["a"][40:52]
]
holder = queue(enc("OBJ.PUT", spare if os.environ.get("CONTROL") else shared, "t", "x") + count, 2)
clients = [queue(retypes(owner) + enc("OBJ.UPDATE", shared, "y"), 999) for owner in ids["a"][:BLOCKS]]
for group in (crowd, [holder], clients):
    execute(group)
print("the holder:", code(holder.read()))
judge(clients, hot, 10)
