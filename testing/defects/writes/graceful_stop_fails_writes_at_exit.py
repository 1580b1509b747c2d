"""On SIGTERM a leader hands its primaries over and finishes its writes. But a write that
its follower sends just before the leader exits ends in `UNKNOWN`.
It is a race, which shows on busy cores."""

import os
import signal
import threading
import time

from common import codes
from harness import PORT, C, dev, fault, liana, pid, verdict

REGIONS = ["virginia", "oregon", "frankfurt"]
dev("--regions", ",".join(REGIONS))
ports = {node[2].decode(): int(node[3].split(b":")[1]) for node in C()("TOPOLOGY") if node[3]}
replies: list[object] = []
stop = threading.Event()


def await_health() -> None:
    end = time.time() + 60
    while liana("status", "--connect", f"127.0.0.1:{PORT}")[0] != 0:
        assert time.time() < end, "the cluster is not healthy"
        time.sleep(0.2)


def write(region: str, id: int) -> None:
    c = C(ports[region], timeout=30)
    while not stop.wait(0.01):
        replies.append(c("OBJ.PUT", id := id + 1, "t", "x"))


await_health()
writers = [
    threading.Thread(target=write, args=(region, n * 10**6), daemon=True)
    for n, region in enumerate(REGIONS * 40)
]
[writer.start() for writer in writers]
time.sleep(3)
assert list(codes(replies[:])) == ["ok"], "writes fail before the restarts"
for region in REGIONS:
    leader = pid(f"{region}-leader-1")
    os.kill(leader, signal.SIGTERM)
    while os.path.exists(f"/proc/{leader}/exe"):
        time.sleep(0.2)
    time.sleep(0.3)
    fault("start", f"{region}-leader-1")
    await_health()
    time.sleep(5)
stop.set()
[writer.join() for writer in writers]
verdict(list(codes(replies)) != ["ok"], f"in three graceful restarts, single puts got {codes(replies)}")
