"""A client sends small writes faster than a healthy cluster saves them, and keeps no window of its own. TCP holds them back in both
machines' socket buffers, where no deadline runs. Every write succeeds, but some are answered long after the client has sent them."""

from common import *
import contextlib

ports = cluster("a,b,c", 150, 3)
c = C(ports["a"], timeout=60)
for id in range(20):
    ok(c, "OBJ.PUT", id, "t", "x")
BATCH, sent = 1000, []


def send():
    with contextlib.suppress(OSError):
        for first in range(0, 2000 * BATCH, BATCH):
            c.s.sendall(b"".join(b"OBJ.PUT %d t x\r\n" % id for id in range(first, first + BATCH)))
            sent.append(time.time())


threading.Thread(target=send, daemon=True).start()
slowest, replies = 0, collections.Counter()
for number in range(2000):
    replies.update(codes([c.read() for _ in range(BATCH)]))
    slowest = max(slowest, time.time() - sent[number] if number < len(sent) else 0)
    if slowest > 6:
        break
verdict(slowest > 5, f"an answer came {slowest:.1f} s after its command was sent: {dict(replies)}")
