"""A `liana dev` cluster or a standalone server, driven only by documented commands."""

import contextlib
import os
import subprocess
import time

from .recorder import now
from .resp import Connection


@contextlib.contextmanager
def serving(command, log, environment=None):
    """Runs a server from its `ready` line to the end of the `with` block."""
    with open(log, "w") as output:
        process = subprocess.Popen(
            map(str, command), stdout=output, stderr=output, env=os.environ | (environment or {})
        )
    try:
        while not any(line.startswith("ready") for line in log.read_text().splitlines()):
            if process.poll() is not None:
                raise RuntimeError(f"the server did not start: {log.read_text()}")
            time.sleep(0.1)
        yield
    finally:
        process.terminate()
        process.wait()


class Cluster:
    def __init__(self, program, folder, port):
        self.program, self.folder, self.port = program, folder, port
        self.dev = folder / "dev"
        self.address = f"127.0.0.1:{port}"
        nodes, info = Connection(port).send([["TOPOLOGY"], ["INFO"]])
        self.region_of = {node[0]: node[2] for node in nodes}
        self.regions = sorted(set(self.region_of.values()))
        self.leaders = [node[0] for node in nodes if node[1] == "leader"]
        self.ports = {node[0]: int(node[3].split(":")[1]) for node in nodes if node[1] == "follower"}
        self.followers = list(self.ports)
        shards = next(line for line in info.split() if line.startswith("shards:")).split(":")[1]
        self.streams = [f"changes:{shard}" for shard in range(int(shards))]

    def nodes_of(self, target):
        return [node for node, region in self.region_of.items() if target in (node, region)]

    def followers_beside(self, follower):
        return [other for other in self.followers if self.region_of[other] == self.region_of[follower]]

    def run(self, *words, timeout=180):
        command = [self.program, *map(str, words)]
        environment = os.environ | {"LIANA_CONNECT": self.address}
        return subprocess.run(
            command,
            env=environment,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout,
        )

    def fault(self, *words):
        self.run("fault", "--dir", self.dev, *words).check_returncode()

    def retry(self, seconds, *words):
        """Runs a command until it succeeds or the time is up, and returns its last result."""
        deadline = now() + seconds
        while (result := self.run(*words)).returncode and now() < deadline:
            time.sleep(0.3)
        return result
