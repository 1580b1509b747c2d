"""A leader has restarted, and its disk takes 50 ms for each read. Three consumers' pages then take over two seconds, after which the
follower asked again and ignored the first answers. The leader read every request, so reads got `UNAVAILABLE` in a healthy cluster.
"""

from cluster import *

start("--disk-faults", "--shards", 6, "--leader-memory", "1MiB")
C().many(enc("OBJ.PUT", id, "t", os.urandom(300)) for id in range(6000))
must("kill", "a-leader-1"), must("start", "a-leader-1")
healthy()
time.sleep(5)
must("slow-disk", "a", "--ms", 50)
failed, total, end = [], [], time.time() + 25


def consume():
    c = C()
    while time.time() < end:
        reply = c("XREAD", "COUNT", 200, "STREAMS", *(f"changes:{shard}" for shard in range(6)), *["0"] * 6)
        (failed if isinstance(reply, Err) else total).append(reply)


consumers = [threading.Thread(target=consume) for _ in range(3)]
for step in threading.Thread.start, threading.Thread.join:
    for consumer in consumers:
        step(consumer)
verdict(failed, f"{len(failed)} of {len(failed) + len(total)} reads failed" + (f": {failed[0]}" if failed else ""))
