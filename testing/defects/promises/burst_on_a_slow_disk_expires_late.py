"""Objects that are only on disk are due together, and every disk takes MS milliseconds for each read.
None may be read over five seconds after its TTL, whether or not a follower has cached it."""

import os
import time

from cluster import must, start
from harness import C, Err, enc, verdict

COUNT, MS = int(os.environ.get("COUNT", 50_000)), int(os.environ.get("MS", 50))
start("--disk-faults", "--shards", os.environ.get("SHARDS", 24), "--leader-memory", "1MiB")
client, moment = C(), time.time() + 90
for first in range(0, COUNT, 200):
    ttl = int((moment - time.time()) * 1000)
    client.many(enc("OBJ.PUT", id, "t", os.urandom(1000), "TTL", ttl) for id in range(first, first + 200))
# The samples are due just after the others. Their time counts from the acknowledgment.
samples, ttl = range(COUNT, COUNT + 100), int((moment - time.time()) * 1000) + 500
client.many(enc("OBJ.PUT", id, "t", "sample", "TTL", ttl) for id in samples)
due = time.time() + ttl / 1000
assert all(client("OBJ.GET", id) for id in samples[::2])
for region in "abc":
    must("slow-disk", region, "--ms", MS)
assert time.time() < moment - 3, "the objects could not be written in time"
time.sleep(due - time.time())

latest, refused = 0, 0
while (late := time.time() - due) < 20:
    asked = samples if late > 5 else samples[::2]
    replies = client("READ", *(word for id in asked for word in ("OBJ", id)))
    assert not isinstance(replies, Err), replies
    latest = late if any(isinstance(reply, list) for reply in replies) else latest
    refused += sum(isinstance(reply, Err) for reply in replies)
    time.sleep(0.1)
verdict(
    latest > 5, f"the last sample was read {latest:.1f} s after its TTL, and {refused} reads were refused"
)
