"""A follower gets SIGTERM while a client reads none of its replies. It waited five seconds for that client, and only then began
to exit, so it took more than the promised five seconds. Leaders that all stop at once, and cannot hand over, are timed too.
"""

from cluster import *


def time_to_exit(*nodes):
    processes, began = [*map(pid, nodes)], time.time()
    for process in processes:
        os.kill(process, signal.SIGTERM)
    while any(os.path.exists(f"/proc/{process}/cwd") for process in processes) and time.time() < began + 10:
        time.sleep(0.005)
    return time.time() - began


start(rtt=60)
healthy()
c = C()
saved(c, "OBJ.PUT", 1, "t", "x" * 500_000)
c.s.sendall(enc("OBJ.GET", 1) * 100)
time.sleep(1)
follower = time_to_exit("a-follower-1")
leaders = time_to_exit("a-leader-1", "b-leader-1", "c-leader-1")
verdict(max(follower, leaders) > 5, f"the follower took {follower:.2f} s to exit, and the leaders {leaders:.2f} s")
