"""Each follower that `liana roll` restarts dies two seconds after it is ready, as with a bad release. The
roll must fail before any region is left without a follower.
"""

import signal
import subprocess
import threading
import time

from harness import BIN, PORT, Err, verdict
from operator_tools import Nodes, ask, until

cluster = Nodes("abc", 1, "--shards", 6, followers=2).boot()
time.sleep(5)


def die_when_ready(name, process):
    until(lambda: not isinstance(ask(cluster.port[name], "OBJ.GET", 1), Err), 40)
    time.sleep(2)
    process.kill()


words = f"roll --print --role follower --timeout 15 --connect 127.0.0.1:{PORT}".split()
roll, restarted = subprocess.Popen([BIN, *words], stdout=subprocess.PIPE, text=True), 0
for name in map(str.strip, roll.stdout):
    cluster.signal(signal.SIGTERM, name)
    cluster.running[name].wait(20)
    threading.Thread(target=die_when_ready, args=(name, cluster.start(name)), daemon=True).start()
    restarted += 1
assert restarted, "set-up: the roll restarted nothing"
time.sleep(3)
bare = [it for it in "abc" if all(ask(cluster.port[f"{it}-follower-{n}"], "PING") != "PONG" for n in (1, 2))]
verdict(
    bare or roll.wait() == 0, f"it restarted {restarted}, and exited with {roll.wait()}; left bare: {bare}"
)
