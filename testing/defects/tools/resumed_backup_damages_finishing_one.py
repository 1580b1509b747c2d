"""Two processes finish one full backup at the same moment. Both exit with 0, and the place then fails
`--verify` and refuses a restore.

Promise (BK-2, BK-6): a backup "never overwrites a finished or running backup", and "two processes that
save the same shards do no harm". A second continuous process takes up the other's running backup in the
same way as `--resume` does here.

Trigger: the store is slow to answer three requests, so that the first process writes its manifest just
after the second has found none. No request fails. The control holds no request up."""

import os
import re
import time

from harness import PORT, C, enc, liana, serve, spawn, verdict
from store_rig import delaying_proxy, minio

store, connect = minio(), ("--connect", f"127.0.0.1:{PORT}")
assert serve().ok
C().many(enc("OBJ.PUT", i, "user", "x" * 200) for i in range(1500))


def wait_for(condition, seconds=20):
    end = time.time() + seconds
    while not condition() and time.time() < end:
        time.sleep(0.01)
    return condition()


def delay(method, path):
    if method == "PUT" and "/resume-" in path:
        seen.setdefault("folder", re.search(r"full/[^/]+/", path)[0])
    if not os.environ.get("CONTROL") and seen.get("folder", "?none") in path:
        if method == "PUT" and path.endswith("manifest.json"):
            wait_for(lambda: "delete" in seen)
        elif method == "POST" and "COMPLETE" in path:
            seen["delete"] = True
            wait_for(lambda: "checksums" in seen)
        elif method == "PUT" and path.endswith("SHA256SUMS"):
            seen["checksums"] = True
            wait_for(lambda: second.poll() is not None)


delaying_proxy(delay)
for attempt in range(2):
    seen, place = {}, f"s3://backups/{attempt}"
    command = ["backup", place, "--rate", "64KiB", "--threads", 1, *connect]
    first = spawn(command, "first.log")
    assert wait_for(seen.copy), first.log()
    time.sleep(0.3)
    second = spawn([*command, "--resume"], "second.log")
    exits = first.wait(90), second.wait(90)
    rc, out = liana("backup", place, "--verify")
    if rc or any(exits):
        verdict(True, f"the backups exit with {exits}, and --verify says: {out.splitlines()[-1]}")
verdict(False, "both backups succeed, and the place is intact")
