"""A cluster made by `liana init`, with each node a process on loopback."""

import atexit
import binascii
import json
import time
import urllib.request

from harness import PORT, TMP, C, enc, liana, spawn


def until(seconds, condition):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.3)
    return result


def slot(id):
    return binascii.crc_hqx(b"%d" % id, 0) % 16384


def pipeline(client, commands):
    client.s.sendall(b"".join(enc(*words) for words in commands))
    return [client.read() for _ in commands]


class Region:
    "One region, `virginia`, whose nodes have not been started."

    def __init__(self, leaders, followers, shards, *flags, seats=0):
        self.ports, self.processes, places = {}, {}, []
        for kind, count in (("leader", leaders), ("follower", followers), ("seat", seats)):
            for number in range(1, count + 1):
                places += [f"--{kind}", f"virginia=127.0.0.1:{self.port(f'virginia-{kind}-{number}')}"]
        status, out = liana("init", "--insecure", "--shards", shards, *flags, *places, cwd=TMP)
        assert status == 0, out

    def boot(self):
        self.start(*self.names("leader"), *self.names("follower"))
        assert until(60, lambda: liana("bootstrap", "--cluster", "cluster.toml", cwd=TMP)[0] == 0), (
            "no bootstrap"
        )
        assert until(90, self.is_healthy), "the new cluster is not healthy"
        return self

    def port(self, name):
        return self.ports.setdefault(name, PORT + 5 * len(self.ports))

    def names(self, kind):
        return [name for name in self.ports if kind in name]

    def start(self, *names, file="cluster.toml"):
        for name in names:
            place = ["--cluster", file, "--node", name, "--data", name]
            self.processes[name] = spawn(
                ["serve", *place, "--memory", "32MiB", "--threads", 1], f"{name}.log", cwd=TMP
            )
            atexit.register(self.processes[name].kill)

    def admin(self, *args):
        return liana(*args, "--connect", f"127.0.0.1:{self.ports['virginia-follower-1']}", cwd=TMP)

    def addition(self, name):
        "The words of the command that adds a node."
        addresses = [
            "--address",
            f"127.0.0.1:{self.port(name)}",
            "--http",
            f"127.0.0.1:{self.port(name) + 1}",
        ]
        return ["reconfigure", "add", name, "--role", name.split("-")[1], "--region", "virginia", *addresses]

    def add(self, name, *flags):
        status, out = self.admin(*self.addition(name), "--no-wait", *flags)
        assert status == 0, out
        self.start(name, file=f"{name}.toml")

    def is_healthy(self):
        return self.admin("status")[0] == 0

    def client(self, name="virginia-follower-1"):
        return C(self.ports[name], timeout=60)

    def config(self):
        return json.loads(self.client()("CONFIG.GET"))

    def metric(self, name, prefix):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = (
            opener.open(f"http://127.0.0.1:{self.ports[name] + 1}/metrics", timeout=10)
            .read()
            .decode()
            .splitlines()
        )
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def owners(self):
        "The follower that owns each slot."
        ranges = sorted(self.client()("CLUSTER", "SLOTS", "virginia"))
        return [owner[2].decode() for first, last, owner in ranges for _ in range(first, last + 1)]
