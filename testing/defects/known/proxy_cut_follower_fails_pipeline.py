"""Clients of a proxy send large batches of uncached reads. Cutting one follower off must fail none."""

import collections
import random
import re
import threading
import time

from harness import PORT, TMP, C, enc, fault, ready, spawn, verdict

flags = ["--regions", "a", "--followers", 2, "--survive", "nothing", "--shards", 4, "--threads", 1]
memory = ["--follower-memory", "32MiB", "--leader-memory", "32MiB"]
assert ready(spawn(["dev", "--dir", f"{TMP}/dev", "--port", PORT, *flags, *memory], "dev.log")).ok
assert ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT}", "--port", PORT - 1], "proxy.log")).ok
errors = collections.Counter()


def read():
    socket = C(PORT - 1).s
    while True:
        first, replies = 10**16 + random.getrandbits(50), bytearray()
        batch = b"".join(b"*2\r\n$7\r\nOBJ.GET\r\n$17\r\n%d\r\n" % (first + i) for i in range(80_000))
        try:
            socket.sendall(batch + enc("ECHO", "the-end"))
            while not replies.endswith(b"the-end\r\n"):
                if not (more := socket.recv(1 << 20)):
                    return
                replies += more
        except OSError:
            return
        errors.update(re.findall(rb"(?m)^-([A-Z]+)", bytes(replies)))


for _ in range(4):
    threading.Thread(target=read, daemon=True).start()
time.sleep(3)
for _ in range(3):
    fault("isolate", "a-follower-2")
    time.sleep(5.5)
    fault("heal")
    time.sleep(4 + random.random())
verdict(errors, f"the reads had these errors: {dict(errors)}")
