"""A standalone server that is stopped straight after a change of its config starts with the HTTP port of
its former process in that config. It serves, but `liana status` says that no node answers. The previous
release does the same.

Promise: monitoring.md, the status exits with 0 if the cluster is healthy. Cause: the config is saved
only after the command has its answer, and not on SIGTERM (lifecycle.rs). serve/standalone.rs puts the
new addresses into the older saved config, which the catalog's then replaces. Trigger: default flags;
`liana reconfigure ...` and then SIGTERM at once. It is a race, so this tries 12 times. CONTROL=1 waits
a second.
"""

import os
import re
import time

from harness import PORT, liana, ready, spawn, verdict
from nodes import ask, connect, run, saved


def up():
    return ready(spawn(["serve", "--data", "data", "--port", PORT], "serve.log"))


p = up()
for attempt in range(12):
    run("reconfigure", "repair-after", f"{attempt + 1}m", *connect(PORT))
    time.sleep(bool(os.environ.get("CONTROL")))
    p.terminate(), p.wait()
    p = up()
    saved(PORT, "OBJ.PUT", 1, "t", "x")
    time.sleep(2)
    rc, out = liana("status", *connect(PORT))
    if rc and "this node has new addresses" in p.log():
        print(
            out,
            re.search("^ready.*", p.log(), re.M)[0],
            ask(PORT, "TOPOLOGY")[0],
            liana("upgrade", "status", *connect(PORT)),
            sep="\n",
        )
        verdict(True, f"at attempt {attempt + 1}, the status of a server that takes writes exits with {rc}")
verdict(False, "the status passed after 12 restarts")
