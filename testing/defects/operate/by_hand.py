"""A cluster whose nodes are started by hand."""

import json
import os
import time
import tomllib

from harness import PORT, C, Err, enc, liana
from nodes import connect, healthy, kill, node, run


class Cluster:
    def __init__(self, leaders, *flags):
        words = []
        for number, (region, count) in enumerate(leaders.items()):
            for place, role in enumerate(["follower"] + ["leader"] * count):
                words += [f"--{role}", f"{region}=127.0.0.1:{PORT + 50 * number + 10 * place}"]
        json.dump([[2 * (a != b) for a in leaders] for b in leaders], open("rtt.json", "w"))
        run("init", *words, "--insecure", "--rtt", "rtt.json", *flags)
        self.running = {}
        self.start(*[it["name"] for it in tomllib.load(open("cluster.toml", "rb"))["node"]])
        run("bootstrap", "--cluster", "cluster.toml")
        healthy(PORT, 90)
        c = C()
        self.ids = dict(sorted((c("LOCATE", i)[0], i) for i in range(1, 400)))

    def start(self, *names):
        for name in names:
            self.running[name] = node(name, "cluster.toml")

    def kill(self, *names):
        for name in names:
            kill(self.running.pop(name))

    def refusing(self, value="x"):
        "The shards that do not take a write."
        c = C()
        c.s.sendall(b"".join(enc("OBJ.PUT", i, "t", value) for i in self.ids.values()))
        return {shard for shard in self.ids if isinstance(c.read(), Err)}

    def still_refusing(self, secs):
        end = time.time() + secs
        while (shards := self.refusing()) and time.time() < end:
            time.sleep(0.5)
        return shards


def show(title):
    if os.environ.get("VERBOSE"):
        print("==", title, liana("status", *connect(PORT))[1], sep="\n", flush=True)
