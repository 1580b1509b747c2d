"""One leader and its followers, for deep.py, and the counters that the kernel and the leader keep."""

import os
import re
import shutil
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path

from probes import cpu_seconds, metrics, proc_field, sum_of

LEADER = "local-leader-1"
THREADS = {"rocksdb:high": "flush", "read": "read"}


class Cluster:
    def __init__(self, follower_program: str, leader_program: str, folder: Path) -> None:
        self.follower_program, self.leader_program, self.folder = follower_program, leader_program, folder
        self.file = folder / "cluster.toml"
        self.port = int(os.environ.get("PORT", "8000"))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create(self, followers: int, shards: int) -> None:
        self.folder.mkdir()
        nodes = [f"--follower=local=127.0.0.1:{self.port + 2 * number}" for number in range(followers)]
        nodes.append(f"--leader=local=127.0.0.1:{self.port + 800}")
        self.command("init", "--insecure", "--survive", "nothing", "--shards", str(shards), *nodes)

    def command(self, *words: str) -> None:
        subprocess.run(
            [self.follower_program, *words, "--cluster", self.file], check=True, stdout=subprocess.DEVNULL
        )

    def nodes(self) -> dict[str, str]:
        """Each node's name and HTTP address."""
        return {node["name"]: node["http"] for node in tomllib.loads(self.file.read_text())["node"]}

    def start(self, leader_flags: list[str], is_new: bool = False) -> float:
        """Starts every node, and returns the seconds until the leader was ready."""
        began = time.monotonic()
        for name in self.nodes():
            program = self.leader_program if name == LEADER else self.follower_program
            flags = leader_flags if name == LEADER else ["--threads", "1", "--memory", "16MiB"]
            where = ["--cluster", str(self.file), "--node", name, "--data", str(self.folder / name)]
            with (self.folder / f"{name}.log").open("w") as log:
                self.processes[name] = subprocess.Popen(
                    [program, "serve", *where, *flags], stdout=log, stderr=log
                )
        if is_new:
            self.command("bootstrap")
        self.await_ready(LEADER)
        seconds = time.monotonic() - began
        for name in self.processes:
            self.await_ready(name)
        return seconds

    def await_ready(self, name: str) -> None:
        deadline = time.monotonic() + 600
        while not re.search(r" ready$", log := (self.folder / f"{name}.log").read_text(), re.MULTILINE):
            if self.processes[name].poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"{name} did not become ready. It said:\n{log}")
            time.sleep(0.02)

    def kill(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        self.processes.clear()

    def file_sizes(self) -> dict[str, int]:
        """The size of each of the leader's files, by its path."""
        sizes = {}
        for folder, _, names in os.walk(self.folder / LEADER):
            for path in (os.path.join(folder, name) for name in names if name != "reserve"):
                with suppress(FileNotFoundError):
                    sizes[path] = os.stat(path).st_size
        return sizes

    def is_tiered(self) -> bool:
        options = max((self.folder / LEADER / "store").glob("OPTIONS-*[0-9]")).read_text()
        return "StyleUniversal" in options.split('[CFOptions "default"]')[1].split("[TableOptions")[0]

    def metric(self, name: str) -> int:
        return int(sum_of(metrics(self.nodes()[LEADER]), name))

    def peak_memory(self) -> int:
        return int(proc_field(f"/proc/{self.processes[LEADER].pid}/status", "VmHWM")) << 10

    def counters(self) -> Counter[str]:
        """The leader's microseconds of CPU and bytes of disk so far."""
        pid = self.processes[LEADER].pid
        counts = Counter(
            {
                "cpu": int(cpu_seconds(pid) * 1e6),
                "written": proc_field(f"/proc/{pid}/io", "write_bytes"),
                "read": proc_field(f"/proc/{pid}/io", "read_bytes"),
                "stalls": self.metric("liana_store_write_stalls_total"),
                "fills": self.metric("liana_fills_total"),
            }
        )
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                name = (thread / "comm").read_text().strip()
                if name != "rocksdb:low":
                    kind = THREADS.get(name, "rest")
                    counts[f"cpu {kind}"] += int((thread / "schedstat").read_text().split()[0]) // 1000
                    counts[f"written {kind}"] += proc_field(thread / "io", "write_bytes")
        # A large compaction has threads of its own, whose counters are left only in the process's totals.
        for total in ("cpu", "written"):
            others = sum(counts[f"{total} {kind}"] for kind in [*THREADS.values(), "rest"])
            counts[f"{total} compaction"] = counts[total] - others
        return counts


def copy_stopped(source: Path, destination: Path) -> None:
    """Tables never change, so the copy shares them. Both folders must be on one file system."""

    def copy(old: str, new: str) -> None:
        if old.endswith(".sst"):
            os.link(old, new)
        elif os.path.isfile(old):
            shutil.copy2(old, new)

    shutil.copytree(source, destination, copy_function=copy)
