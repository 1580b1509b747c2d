"""Five regions for together.py. `liana dev` runs four, and the measured nodes are our own children."""

import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from deep_cluster import copy_stopped

REGION = "virginia"
# A proxy keeps a connection to each follower of a cell. They are folded onto the few that are measured.
LISTED_FOLLOWERS = 28
# Each leader is a scale model of a store of 285 GB with 24 GiB of memory.
STORE_SCALE = 256
LEADER_MIB = 24576 // STORE_SCALE
LEADERS = [f"{REGION}-leader-{number}" for number in (1, 2)]


class Layout(NamedTuple):
    followers: int
    follower_mib: int
    workers: int
    leader_cores: int


def pin(pid: int, cpus: Iterable[int]) -> None:
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cpus)


def has_ended(pid: int) -> bool:
    """Whether every thread has exited, and so the ports are free. The parent may not have noticed yet."""
    with suppress(OSError):
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return all(thread.read_text().rsplit(") ", 1)[1].startswith("Z") for thread in threads)
    return False


class Cluster:
    def __init__(self, program: str, folder: Path, in_memory: Path, layout: Layout) -> None:
        self.program, self.folder, self.layout = program, folder, layout
        # Only the measured leaders are on the disk, since real regions do not share one.
        self.dev, self.measured = in_memory / "dev", folder / "measured"
        self.port = int(os.environ.get("PORT", "15000"))
        self.followers = [f"{REGION}-follower-{number + 1}" for number in range(layout.followers)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.groups: list[Path] = []
        cpus, servers = sorted(os.sched_getaffinity(0)), layout.followers + layout.leader_cores
        if len(cpus) < servers + 2:
            raise SystemExit(f"error: this needs {servers + 2} cores")
        self.follower_cpus, self.leader_cpus = cpus[: layout.followers], cpus[layout.followers : servers]
        self.other_cpus = cpus[servers:]
        self.folded = {
            "LD_PRELOAD": str(folder / "fold_ports.so"),
            "FOLD_FIRST": str(self.port),
            "FOLD_PORTS": str(LISTED_FOLLOWERS),
            "FOLD_ONTO": str(layout.followers),
        }

    def spawn(self, name: str, words: Sequence[object], variables: dict[str, str] | None = None) -> None:
        environment = (
            os.environ | {"LIANA_FEED_SIZE": "12MiB", "LIANA_SAVED_CACHE": "none"} | (variables or {})
        )
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                [*map(str, words)], env=environment, stdout=log, stderr=log
            )

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def await_ready(self, name: str) -> None:
        deadline = time.monotonic() + 120
        while not re.search(r"^ready| ready$", self.log(name), re.MULTILINE):
            if self.processes[name].poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"error: {name} did not become ready:\n{self.log(name)[-2000:]}")
            time.sleep(0.1)

    def stop(self, prefix: str, how: signal.Signals = signal.SIGTERM) -> None:
        ending = [self.processes.pop(name) for name in list(self.processes) if name.startswith(prefix)]
        for process in ending:
            process.send_signal(how)
        for process in ending:
            process.wait()

    def close(self) -> None:
        for prefix in ("load", "proxy", REGION, ""):
            self.stop(prefix)
        while self.groups:
            self.groups.pop().rmdir()

    def http_addresses(self) -> dict[str, str]:
        nodes = tomllib.loads((self.dev / "cluster.toml").read_text())["node"]
        return {node["name"]: node["http"] for node in nodes}

    def save(self, loaded: Path) -> None:
        """Moves the stopped cluster to a new folder."""
        loaded.mkdir()
        for name in LEADERS:
            (self.dev / name).unlink()
        shutil.move(self.measured, loaded)
        shutil.move(self.dev, loaded)

    def restore(self, loaded: Path) -> None:
        copy_stopped(loaded / self.measured.name, self.measured)
        shutil.copytree(loaded / self.dev.name, self.dev)

    def start(self) -> None:
        self.dev.mkdir(exist_ok=True)
        for name in LEADERS:
            (self.measured / name).mkdir(parents=True, exist_ok=True)
            (self.dev / name).symlink_to(self.measured / name)
        shape = ["--followers", LISTED_FOLLOWERS, "--region-copies", f"{REGION}=2", "--shards", 10]
        sizes = ["--threads", 1, "--follower-memory", "8MiB", "--leader-memory", "256MiB"]
        self.spawn("dev", [self.program, "dev", "--dir", self.dev, "--port", self.port, *shape, *sizes])
        self.await_ready("dev")
        pids = {file.parent.name: int(file.read_text()) for file in self.dev.glob("*/pid")}
        # The other regions take only writes, and two followers each are enough for those.
        spare = [it for it in pids if not it.startswith(REGION) and int(it.rsplit("-", 1)[1]) > 2]
        ending = [pids.pop(name) for name in (*spare, *LEADERS, *self.followers)]
        for pid in ending:
            os.kill(pid, signal.SIGTERM)
        while not all(map(has_ended, ending)):
            time.sleep(0.1)
        for pid in (*pids.values(), self.processes["dev"].pid):
            pin(pid, self.other_cpus)
        for name in LEADERS:
            sizes = ["--memory", f"{LEADER_MIB}MiB", "--threads", self.layout.workers]
            self.serve(name, self.confinement(name), [*sizes, "--store-scale", STORE_SCALE])
        for name in self.followers:
            memory = f"{(self.layout.follower_mib << 10) // len(self.followers)}KiB"
            self.serve(name, [], ["--memory", memory, "--threads", 1])
        for name in (*LEADERS, *self.followers):
            self.await_ready(name)

    def serve(self, name: str, prefix: list[object], flags: list[object]) -> None:
        cpus = self.leader_cpus if name in LEADERS else [self.follower_cpus[self.followers.index(name)]]
        where = ["--cluster", self.dev / "cluster.toml", "--node", name, "--data", self.dev / name / "data"]
        pinning = ["taskset", "-c", ",".join(map(str, cpus))]
        self.spawn(name, [*prefix, *pinning, self.program, "serve", *where, *flags])

    def confinement(self, name: str) -> list[object]:
        """The words that run a leader with too little memory to cache its store."""
        first_version = re.search(r":memory:(.*)", Path("/proc/self/cgroup").read_text())
        parent = Path(f"/sys/fs/cgroup/memory{first_version[1]}" if first_version else "/sys/fs/cgroup")
        group = parent / f"liana-{os.getpid()}-{name}"
        group.mkdir()
        self.groups.append(group)
        limit = group / ("memory.limit_in_bytes" if first_version else "memory.max")
        limit.write_text(f"{LEADER_MIB * 5 // 4 + 640}M")
        return ["sh", "-c", f'echo $$ >{group}/cgroup.procs && exec "$@"', "-"]

    def start_proxies(self, count: int) -> list[str]:
        self.stop("proxy")
        ports = [self.port + 900 + number for number in range(count)]
        for port in ports:
            words = [self.program, "proxy", "--connect", f"127.0.0.1:{self.port}", "--port", port]
            self.spawn(f"proxy-{port}", words, self.folded)
        for port in ports:
            self.await_ready(f"proxy-{port}")
            pin(self.processes[f"proxy-{port}"].pid, self.other_cpus)
        return [f"127.0.0.1:{port}" for port in ports]

    def tier(self, role: str) -> dict[str, int]:
        """The pids of the running leaders, followers or proxies, by name."""
        return {name: process.pid for name, process in self.processes.items() if role in name}
