"""Every sync takes one second, and no node is lost. A link whose inverse is on another shard needs two commits, one after the other,
and each waits for up to three syncs. So it ends in UNKNOWN, although a write to one shard succeeds. A block of two shards does the same.
"""

from cluster import *

start("--disk-faults", "--shards", 3)
healthy()
c = C()
ids = {home: id for id, home in ids_by_shard(c).values()}
c.many([enc("LINK.DEFINE", "friend", "INVERSE", "friend")])
link = ("LINK.ADD", ids["a"], "friend", ids["b"])
c.many([enc(*link)])
for region in "abc":
    must("slow-disk", region, "--ms", 1000)
time.sleep(5)
replies = [c(*link) for _ in range(3)]
failed = [reply for reply in replies if isinstance(reply, Err)]
verdict(failed, f"{len(failed)} of {len(replies)} links failed: {failed[:1]}")
