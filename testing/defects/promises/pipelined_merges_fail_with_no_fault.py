"""In a healthy cluster, a connection pipelines a few merges into an object of 150 KB. The shard refuses a merge as too costly
for its log entry, and applies a later one in the next entry. The earlier merge then gets `UNAVAILABLE`, which the contract reserves for nodes that cannot be reached.
"""

from cluster import *

start("--shards", 3, rtt=80)
healthy()
saved(C(), "OBJ.PUT", 1, "doc", '{"pad":"%s"}' % ("p" * 150_000))
failed, sent = [], 0
for attempt in range(40):
    # A new connection is not throttled yet.
    c = C()
    for n in range(12):
        c.s.sendall(enc("OBJ.MERGE", 1, '{"n":%d}' % n))
        time.sleep(0.0002 * (attempt % 10) * (n >= 8))
    replies = [c.read() for _ in range(12)]
    failed += [reply for reply in replies if isinstance(reply, Err)]
    sent += len(replies)
verdict(failed, f"{len(failed)} of {sent} pipelined merges failed with no fault" + (f": {failed[0]}" if failed else ""))
