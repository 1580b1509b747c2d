"""`liana import --bulk` and `--replace-lists` date links by the clock of the machine that they run on.

Promise: one wrong clock sets the time of no link.

Trigger: the command's clock is a day ahead. With CONTROL=1 it is right. The test in
cli/tests/processes/clocks.rs moves the follower's clock too.
"""

import os
import time

from harness import PORT, serve, verdict
from nodes import clock_ahead, connect, run, saved

assert serve().ok
environment = clock_ahead(0 if os.environ.get("CONTROL") else 86400)
open("links.csv", "w").write("id1,id2\n1,2\n")
leads = {}
for name, flags in (("plain", []), ("bulk", ["--bulk"]), ("replace", ["--replace-lists"])):
    run("import", *flags, "--links", name, "--no-inverse", "links.csv", *connect(PORT), env=environment)
    leads[name] = round(saved(PORT, "LINK.RANGE", 1, name, 0, 1, "FRESH")[2][0][1] / 1000 - time.time())
verdict(max(leads.values()) > 60, f"the links' times are so many seconds ahead: {leads}")
