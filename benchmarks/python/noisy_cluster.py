"""One region whose nodes are connected directly, and are this program's own children, for noisy.py."""

import json
import os
import re
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

CACHE_KIB = 40800


class Layout(NamedTuple):
    leaders: int
    followers: int
    copies: int
    shards: int


def pinned(cpus: Iterable[int], *words: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, words)]


class Cluster:
    def __init__(self, liana: str, folder: Path, port: int, layout: Layout) -> None:
        self.liana, self.folder, self.port, self.layout = liana, folder, port, layout
        self.file, self.address = folder / "cluster.toml", f"127.0.0.1:{port}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cpus: dict[str, list[int]] = {}
        self.saved_cache = "none"
        self.reads_of_stopped: Counter[str] = Counter()
        flags = [f"--follower=r=127.0.0.1:{port + 10 * at}" for at in range(layout.followers)]
        # A shard's copies must be on different hosts, which are told apart by their addresses.
        flags += [f"--leader=r=127.0.0.{2 + at}:{port + 500 + 10 * at}" for at in range(layout.leaders)]
        flags += [f"--copies={layout.copies}", f"--shards={layout.shards}", "--survive=nothing"]
        self.call("init", "--insecure", "--cluster", self.file, *flags)
        nodes = tomllib.loads(self.file.read_text())["node"]
        self.http: dict[str, str] = {node["name"]: node["http"] for node in nodes}
        self.leaders: list[str] = [node["name"] for node in nodes if node["role"] == "leader"]
        self.followers: list[str] = [node["name"] for node in nodes if node["role"] == "follower"]

    def call(self, *words: object) -> None:
        subprocess.run([self.liana, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def spawn(self, name: str, *words: object) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            command = pinned(self.cpus[name], self.liana, *words)
            # An earlier build would refuse the flag.
            environment = {**os.environ, "LIANA_SAVED_CACHE": self.saved_cache}
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def start(self, name: str) -> None:
        memory_kib = 12 << 10 if name in self.leaders else CACHE_KIB // len(self.followers)
        where = ["--cluster", self.file, "--node", name, "--data", self.folder / name, "--proof", self.folder]
        self.spawn(name, "serve", "--insecure", *where, "--memory", f"{memory_kib}KiB", "--threads", 1)

    def start_all(self) -> None:
        for name in self.http:
            self.start(name)
        subprocess.run(
            [self.liana, "bootstrap", "--cluster", self.file],
            check=True,
            stdout=subprocess.DEVNULL,
            timeout=60,
        )
        for name in self.http:
            self.await_ready(name)

    def start_proxy(self, number: int, cpus: list[int]) -> str:
        name, port = f"proxy-{number}", self.port + 900 + number
        self.cpus[name] = cpus
        self.spawn(name, "proxy", "--connect", self.address, "--port", port)
        self.await_ready(name)
        return f"127.0.0.1:{port}"

    def await_ready(self, name: str) -> None:
        deadline = time.monotonic() + 120
        while not any(
            line.startswith("ready") or line.endswith(" ready")
            for line in (self.folder / f"{name}.log").read_text().splitlines()
        ):
            if self.processes[name].poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"error: {name} is not ready:\n{(self.folder / f'{name}.log').read_text()}")
            time.sleep(0.05)

    def get(self, name: str, path: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.http[name]}{path}", timeout=10) as reply:
            return str(reply.read(), "utf-8")

    def shards_of(self, leader: str) -> set[int]:
        return {replica["shard"] for replica in json.loads(self.get(leader, "/v1/report"))[0]["replicas"]}

    def reads_of(self, follower: str) -> Counter[str]:
        found = re.findall(
            r'^liana_reads_total\{result="(\w+)"\} (\d+)', self.get(follower, "/metrics"), re.M
        )
        return Counter({result: int(count) for result, count in found})

    def reads(self) -> Counter[str]:
        """All hits and misses so far, including those of the processes that have been restarted."""
        return sum(map(self.reads_of, self.followers), self.reads_of_stopped)

    def restart(self, follower: str) -> None:
        self.reads_of_stopped = self.reads_of_stopped + self.reads_of(follower)
        self.processes[follower].terminate()
        self.processes[follower].wait()
        self.start(follower)

    def kill(self, *names: str) -> None:
        for process in [self.processes.pop(name) for name in names]:
            process.kill()
            process.wait()
