"""A region has two copies, and both of its leaders get SIGTERM at once, as when its machines are shut down. They do not hand their primaries to another region,
so writes fail for longer than after SIGKILL, and each takes more than the promised five seconds to exit.
"""

from cluster import *

start("--copies", 2, rtt=80)
healthy()
ids = [id for id, home in ids_by_shard(C()).values() if home == "c"]
leaders, writes, exits = [pid(f"c-leader-{n}") for n in (1, 2)], [], {}
time.sleep(3)
began = time.time()
for leader in leaders:
    os.kill(leader, signal.SIGTERM)
while (age := time.time() - began) < 8:
    writes.append((age, c := C()))
    c.s.sendall(enc("OBJ.PUT", ids[len(writes) % len(ids)], "t", "data"))
    for leader in leaders:
        if not os.path.exists(f"/proc/{leader}/cwd"):
            exits.setdefault(leader, age)
    time.sleep(0.02)
failed = [(age, reply) for age, c in writes if isinstance(reply := c.read(), Err)]
slowest = max(exits.get(leader, 8) for leader in leaders)
verdict(slowest > 5, f"the leaders took up to {slowest:.2f} s to exit, and {len(failed)} of {len(writes)} writes failed" + (f", until {failed[-1][0]:.1f} s: {failed[0][1]}" if failed else ""))
