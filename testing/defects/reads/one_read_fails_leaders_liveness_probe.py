"""One READ by a user with the `read` role makes a healthy leader fail /health, the liveness probe on which
the chart restarts it.

Promises: a connection that asks for too much harms only itself; /health fails only if the event loop or
the disk hangs (monitoring.md). Trigger: no fault. The READ of
read_of_reverse_offsets_blocks_long_reads.py. The control uses RANGE. Cause: `run_read`
(server/node/src/leader/disk_threads.rs) shows a whole batch to the watchdog as one operation of the
disk, and a job has no deadline.
"""

import collections
import time

from harness import PORT, https, login, os, secure, verdict

LINKS, ITEM = 1_000_000, "RANGE" if os.environ.get("CONTROL") else "REVRANGE"
os.environ["LIANA_SAVED_CACHE"] = os.environ["LIANA_PROOF"] = "none"
passwords, _, _ = secure()
client = login(passwords["admin"])
assert client("LINK.DEFINE", "likes") == "OK"
client.many(b"LINK.ADD 1 likes %d TIME %d\r\n" % (n, n) for n in range(LINKS))
time.sleep(3)
assert https("GET", "/health", port=PORT + 3)[0] == 200
reader = login(passwords["read"])
reader("READ", *(word for at in range(0, LINKS, LINKS // 1000) for word in (ITEM, 1, "likes", at, 1)))
reader.f.close(), reader.s.close()
codes = [time.sleep(1) or https("GET", "/health", port=PORT + 3)[0] for _ in range(60)]
assert login(passwords["write"])("OBJ.PUT", 2, "t", "x")[0] == 1, "set-up: the leader is really ill"
verdict(
    503 in codes,
    f"the leader's /health answered {dict(collections.Counter(codes))} in the minute after one READ",
)
