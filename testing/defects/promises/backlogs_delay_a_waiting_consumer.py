"""Several consumers read a shard's backlog of large changes. With no fault, a consumer that has caught up then waits behind them for new changes,
although 99% should reach it within a second. The same consumer without the others is the control.
"""

from cluster import *

start("--shards", 3)
healthy()
c = C()
shard, (id, _) = next(iter(ids_by_shard(c).items()))
for n in range(60):
    saved(c, "OBJ.PUT", id, "t", os.urandom(1 << 19))
stream, is_done = f"changes:{shard}", False


def read_backlog():
    consumer = C()
    while not is_done:
        consumer("XREAD", "COUNT", 2, "STREAMS", stream, 0)


def delays():
    consumer, position, found = C(), f"{saved(c, 'OBJ.PUT', id, 't', 'first')[1]}-0", []
    for n in range(10):
        version, acknowledged = saved(c, "OBJ.PUT", id, "t", n)[1], time.time()
        while not position.startswith(f"{version}-") and time.time() < acknowledged + 10:
            reply = consumer("XREAD", "BLOCK", 4000, "STREAMS", stream, position)
            position = reply[0][1][-1][0].decode() if isinstance(reply, list) else position
        found.append(time.time() - acknowledged)
    return found


assert max(control := delays()) < 1, f"the control failed: {control}"
others = [threading.Thread(target=read_backlog, daemon=True) for _ in range(64)]
for thread in others:
    thread.start()
time.sleep(2)
found, is_done = delays(), True
for thread in others:
    thread.join()
late = sum(delay > 1 for delay in found)
verdict(late, f"{late} of {len(found)} changes took over a second to reach the consumer, and the slowest {max(found):.1f} s")
