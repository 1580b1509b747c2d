"""A bulk load that fits is abandoned if the first follower of --connect is down at a check of the room,
although the second one serves and the first is back before staging ends. Cause: staging.rs calls
room::check, whose discover_nodes asks only the first follower, once. Needs a mount namespace. CONTROL=1
kills nothing. DISK=MiB for each leader, MB=rows, DOWN=seconds, AT=seconds into staging.
"""

import atexit
import base64
import json
import os
import subprocess
import threading
import time

from harness import PORT, TMP, C, fault, ready, spawn, verdict
from nodes import until


def E(k, d):
    return float(os.environ.get(k, d))


for n in ("a-leader-1", "b-leader-1"):
    os.makedirs(f"dev/{n}")
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={int(E('DISK', 500))}m", "tmpfs", f"dev/{n}"], check=True
    )
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/dev/{n}"])
json.dump([[0, 100], [100, 0]], open("rtt.json", "w"))
assert ready(
    spawn(
        [
            "dev",
            "--dir",
            "dev",
            "--port",
            PORT,
            "--regions",
            "a,b",
            "--survive",
            "nothing",
            "--rtt",
            "rtt.json",
            "--shards",
            4,
            "--threads",
            1,
            "--follower-memory",
            "32MiB",
            "--leader-memory",
            "32MiB",
        ],
        "dev.log",
    )
).ok
fs = ",".join(n[3].decode() for n in C()("TOPOLOGY") if n[1] == b"follower" and n[2] == b"a")
with open("rows.csv", "w") as f:
    f.write("id,data\n")
    f.writelines(
        f"{1000 + i},{base64.b64encode(os.urandom(750)).decode()}\n" for i in range(int(E("MB", 120) * 1000))
    )
p = spawn(["import", "--bulk", "--objects", "doc", "rows.csv", "--in-flight", 1, "--connect", fs], "i.log")
until("staging", lambda: "Sending" in p.log() or p.poll() is not None, 100, 0.01)
t = time.time()
closing = []


def watch():
    while p.poll() is None and "Closing" not in p.log() and "Abandoning" not in p.log():
        time.sleep(0.05)
    closing.append(time.time() - t)


threading.Thread(target=watch).start()
if not os.environ.get("CONTROL"):
    time.sleep(E("AT", 14))
    fault("kill", "a-follower-1")
    time.sleep(E("DOWN", 8))
    fault("start", "a-follower-1")
p.wait(200)
time.sleep(0.2)
verdict(
    p.returncode, f"exit {p.returncode}, staging ended after {closing[0]:.1f} s: {p.log().splitlines()[-1]}"
)
