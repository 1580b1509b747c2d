"""Three regions of two leaders, which go back to old machines and are recovered while one leader stays
down."""

import glob
import json
import os
import shutil
import signal
import time
import tomllib

from harness import PORT, kill
from nodes import connect, healthy, node, run, saved


class Cluster:
    def __init__(self):
        words = []
        for number, region in enumerate("abc"):
            for place, role in enumerate(("follower", "leader", "leader")):
                words += [f"--{role}", f"{region}=127.0.0.1:{PORT + 30 * number + 10 * place}"]
        with open("rtt.json", "w") as file:
            json.dump([[2 * (a != b) for a in "abc"] for b in "abc"], file)
        run("init", *words, "--insecure", "--rtt", "rtt.json", "--shards", 6)
        with open("cluster.toml", "rb") as file:
            names = [it["name"] for it in tomllib.load(file)["node"]]
        self.running = {name: node(name, "cluster.toml") for name in names}
        run("bootstrap", "--cluster", "cluster.toml")
        healthy(PORT)
        saved(PORT, "LINK.DEFINE", "likes", "INVERSE", "liked_by")

    def start(self, name):
        self.running[name] = node(name, "cluster.toml")

    def copy_machines(self):
        time.sleep(1)
        for process in self.running.values():
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(".", "old", ignore=shutil.ignore_patterns("old"))
        for process in self.running.values():
            process.send_signal(signal.SIGCONT)
        healthy(PORT)

    def raise_epoch(self, changes):
        for number in range(changes):
            run("reconfigure", "repair-after", f"{1000 + number}s", *connect(PORT))

    def recover_without(self, absent):
        for process in self.running.values():
            kill(process)
        for name in self.running.keys() - {absent}:
            shutil.rmtree(name)
            shutil.copytree(f"old/{name}", name)
            for record in glob.glob(f"cluster.toml.{name}.*"):
                os.remove(record)
            for record in glob.glob(f"old/cluster.toml.{name}.*"):
                shutil.copy(record, ".")
            self.start(name)
        time.sleep(5)
        run("recover", "--restored", "--all", "--accept-loss", "--ignore-unreachable", *connect(PORT))
