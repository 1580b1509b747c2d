"""Three regions of separate processes, in which a follower starts again as a new pod does."""

import json
import os
import shutil
import signal

from harness import PORT
from nodes import healthy, node, run, stop

CONTROL = bool(os.environ.get("CONTROL"))
FOLLOWER, OTHER_PORT = "a-follower-1", PORT + 20
os.environ["LIANA_SAVED_CACHE"] = "none"
running = {}


def start(*flags):
    "The follower of region a is on PORT, and that of region b on OTHER_PORT."
    json.dump([[2 * (x != y) for x in "abc"] for y in "abc"], open("rtt.json", "w"))
    places = []
    for number, region in enumerate("abc"):
        places += ["--follower", f"{region}=127.0.0.1:{PORT + 20 * number}"]
        places += ["--leader", f"{region}=127.0.0.1:{PORT + 20 * number + 10}"]
    run("init", *places, "--insecure", "--rtt", "rtt.json", *flags)
    for name in (f"{region}-{role}-1" for region in "abc" for role in ("leader", "follower")):
        running[name] = node(name, "cluster.toml")
    run("bootstrap", "--cluster", "cluster.toml")
    healthy(PORT)


def replace_follower(file="cluster.toml", keeps_folder=False, pauses_leaders=False):
    stop(running[FOLLOWER])
    if not keeps_folder:
        shutil.rmtree(FOLLOWER)
    if pauses_leaders:
        signal_leaders(signal.SIGSTOP)
    running[FOLLOWER] = node(FOLLOWER, file)


def signal_leaders(number):
    for region in "abc":
        running[f"{region}-leader-1"].send_signal(number)
