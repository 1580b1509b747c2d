"""One region is down, which the cluster survives. Another region's leader is paused for 8 s, and
resumed. Nothing was rebooted, and two of three voters run on intact disks, but no write succeeds until
the lost region returns. CONTROL=1 kills that leader for those 8 s instead, which is the harder fault.
"""

import os
import time

from harness import TMP, C, Err, dev, enc, fault, verdict

dev("--regions", "a,b,c", "--shards", 6)
ports = {n[2].decode(): int(n[3].split(b":")[1]) for n in C()("TOPOLOGY") if n[3]}


def refused(region, *command):
    c = C(ports[region])
    c.s.sendall(b"".join(enc(command[0], i, *command[1:]) for i in range(1, 25)))
    return [r for r in (c.read() for _ in range(24)) if isinstance(r, Err)]


assert not refused("b", "OBJ.PUT", "o", "1")
assert fault("kill", os.environ.get("LOST", "c"))[0] == 0
time.sleep(5)
assert not refused("b", "OBJ.PUT", "o", "2")
stop, go = ("kill", "start") if os.environ.get("CONTROL") else ("pause", "resume")
assert fault(stop, "a-leader-1")[0] == 0
time.sleep(float(os.environ.get("PAUSE", 8)))
assert fault(go, "a-leader-1")[0] == 0
began = time.time()
time.sleep(3)
while (errors := refused("b", "OBJ.PUT", "o", "3")) and time.time() < began + 30:
    time.sleep(0.2)
print(*[line for line in open(f"{TMP}/dev/a-leader-1/log") if "snapshot" in line][:1])
verdict(
    errors,
    f"{time.time() - began:.0f} s after the {go}, {len(errors)} of 24 writes are refused, "
    f"and {len(refused('a', 'OBJ.GET'))} reads in a {errors[:1]}",
)
