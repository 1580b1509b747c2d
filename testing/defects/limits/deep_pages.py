"""Floods a leader with deep pages. `got` has each wait and error, by whether the priority was 99."""

import collections
import os
import random
import re
import selectors
import socket
import time

from harness import PORT, C, dev

dev("--regions", "a", "--survive", "nothing", "--shards", 4)
c = C()
c("LINK.DEFINE", "l")
c.many((b"LINK.ADD %d l %d TIME %d\r\n" % (i % 8, i, i) for i in range(240000)), 5000)
time.sleep(2)
[c("LINK.RANGE", i, "l", 0, 1000) for i in range(8)]
RATE, SECS, N = 100 if os.environ.get("CONTROL") else 2000, 12, 400
sel, socks = selectors.DefaultSelector(), [socket.create_connection(("127.0.0.1", PORT)) for _ in range(N)]
for n, s in enumerate(socks):
    s.setsockopt(6, socket.TCP_NODELAY, 1)
    sel.register(s, 1, (n, collections.deque(), bytearray()))
began, sent, got = time.time(), 0, {True: [], False: []}
while (now := time.time() - began) < SECS + 5:
    while sent < min(now, SECS) * RATE:
        n = sent % N
        socks[n].sendall(
            b"LINK.RANGE %d l %d 1 PRIORITY %d\r\n"
            % (random.randrange(8), random.randrange(12000, 29000), 99 if n % 10 == 0 else n % 90)
        )
        sel.get_key(socks[n]).data[1].append(now)
        sent += 1
    for key, _ in sel.select(0.001):
        n, times, buf = key.data
        buf += key.fileobj.recv(1 << 16)
        while m := re.match(
            rb"-(\w+)[^\r]*\r\n|\*3\r\n:\d+\r\n:\d+\r\n\*1\r\n\*3\r\n:\d+\r\n:\d+\r\n\$0\r\n\r\n",
            bytes(buf[:400]),
        ):
            del buf[: m.end()]
            if (at := times.popleft()) > 4:
                got[n % 10 == 0].append((time.time() - began - at, m[1]))
for top, rs in got.items():
    waits = sorted(w for w, _ in rs)
    print(
        "priority 99:" if top else "the others:",
        dict(collections.Counter(e for _, e in rs)),
        f"median {waits[len(waits) // 2] * 1000:.0f} ms",
    )
