"""A bulk load is paused while it sends its rows. `liana roll` must restart no node meanwhile."""

import signal
import time

from harness import verdict
from operator_tools import Nodes, background, tool, until

Nodes("abc", 1, "--shards", 12, followers=2).boot()
with open("rows.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{n % 5000},{n}\n" for n in range(1500000)))
time.sleep(5)
load = background("import.log", "import", "--bulk", "--links", "likes", "--inverse", "liked_by", "rows.csv")
assert until(lambda: "Sending" in load.log(), 60, 0.005), "set-up: " + load.log()
time.sleep(0.05)
load.send_signal(signal.SIGSTOP)
assert "Closing" not in load.log(), "set-up: the load was too fast"
time.sleep(1.5)
_, output = tool("roll", "--print", "--only", "c-follower-2", "--timeout", 5)
load.send_signal(signal.SIGCONT)
verdict(
    "Restarting" in output, f"the load exited with {load.wait(120)}; the roll said: {output.splitlines()[-1]}"
)
