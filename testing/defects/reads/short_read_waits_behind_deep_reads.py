"""A short read of a list that has lost 1,100 links in a row waited behind other clients' deep reads of
another list.

One client reads ten links at a time from an inbox, across 1,100 deleted ones. Sixteen others page deep
into a list of 400,000 links. With REVERSE=1, one `READ` of 1,000 reverse offsets takes their place.
CONTROL=1 deletes only 400 links.
"""

import random
import threading
import time

from harness import C, Err, enc, os, serve, timed, verdict

assert serve().ok
c, done, deleted = C(), [], 400 if os.environ.get("CONTROL") else 1100
c("LINK.DEFINE", "likes"), c("LINK.DEFINE", "inbox")
c.many(b"LINK.ADD 1 likes %d TIME %d\r\n" % (n, n) for n in range(400_000))
c.many(enc("LINK.ADD", 2, "inbox", n, "TIME", n) for n in range(12_000))
c.many(enc("LINK.DEL", 2, "inbox", n) for n in range(5000, 5000 + deleted))


def deep():
    return random.randrange(300_000, 400_000)


def crawl():
    crawler = C()
    if os.environ.get("REVERSE"):
        return crawler("READ", *[word for _ in range(1000) for word in ("REVRANGE", 1, "likes", deep(), 1)])
    while not done:
        crawler("LINK.RANGE", 1, "likes", deep(), 10)


def sample(id2):
    got, end = [], time.time() + 8
    while len(got) < 50 and time.time() < end:
        got.append(timed(c, "LINK.PAGE", 2, "inbox", 5000 + deleted + 3, id2 + len(got), 10))
    times = sorted(ms for _, ms in got)
    median, refused = times[len(times) // 2], sum(isinstance(r, Err) for r, _ in got)
    return median, f"median {median:.0f} ms, {refused} of {len(got)} refused"


for _ in range(1 if os.environ.get("REVERSE") else 16):
    threading.Thread(target=crawl, daemon=True).start()
time.sleep(1)
median, text = sample(0)
done.append(1)
verdict(
    median > 100,
    f"a page of ten links across {deleted} deleted ones, beside deep reads of another list: {text}",
)
