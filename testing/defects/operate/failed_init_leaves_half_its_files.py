"""`liana init` is given a host that no certificate can name. It must leave no file behind."""

import os

from harness import TMP, liana, verdict

nodes = "--leader", "a=db1.example", "--follower", "a=zürich.example"
status, _ = liana("init", "--survive", "nothing", *nodes, cwd=TMP)
assert status, "set-up: the host was accepted"
verdict(os.listdir(TMP), f"it exited with {status}, and left {sorted(os.listdir(TMP))}")
