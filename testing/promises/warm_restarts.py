"""Episodes in which a follower is stopped, and finds a saved cache at its next start."""

import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from balancing import Balancing
from fleets import metric
from wire import now

FOLDER = "saved-caches"
WARM = ["warm_restart", "warm_restart_in_cut", "warm_restart_beside_old_disk", "older_cache", "damaged_cache"]


def episodes(rng: random.Random) -> list[str]:
    return rng.sample([*WARM * 2, "roll"], 2 * len(WARM) + 1)


class WarmRestarts(Balancing):
    def stop_follower(self, region: str | None = None) -> str:
        names = [node["name"] for node in self.plan["followers"] if region in (None, node["region"])]
        self.terminate(name := self.rng.choice([name for name in names if name in self.cluster.nodes]))
        return name

    def saved_files(self) -> list[Path]:
        files = [path for path in self.cluster.dev.with_name(FOLDER).rglob("*") if path.is_file()]
        assert files, "the follower saved nothing"
        return files

    def warm_restart(self) -> None:
        name = self.stop_follower()
        self.nap(0, 10)
        self.do("start", name)
        time.sleep(3)
        kept = metric(self.cluster.nodes[name], 'liana_saved_shards_total{outcome="kept"')
        self.log.note({"k": "warm start", "f": name, "t0": now(), "kept": kept})

    def long_stop(self) -> None:
        self.hold(name := self.stop_follower(), seconds=150)
        self.do("start", name)

    def warm_restart_in_cut(self) -> None:
        name = self.stop_follower(region := self.region())
        self.nap(0, 4)
        self.do("isolate", region)
        self.do("start", name)
        self.hold(cut=region)
        self.do("heal")

    def warm_restart_beside_old_disk(self) -> None:
        """The cache is newer than the replica that it came from."""
        leader = self.leader(region := self.region())
        self.do("pause", leader)
        shutil.copytree(data := self.data(leader), data.with_name("old"))
        self.do("resume", leader)
        self.nap(3, 6)
        name = self.stop_follower(region)
        self.do("kill", leader)
        shutil.rmtree(data)
        data.with_name("old").rename(data)
        for node in self.rng.sample([name, leader], 2):
            self.do("start", node)

    def older_cache(self) -> None:
        """The files of one stop are put back after a later kill."""
        name = self.stop_follower()
        files = {path: (path.read_bytes(), path.stat().st_mode) for path in self.saved_files()}
        self.do("start", name)
        self.nap(5, 15)
        self.do("kill", name)
        for path, (content, mode) in files.items():
            path.parent.mkdir(0o700, exist_ok=True)
            path.write_bytes(content)
            path.chmod(mode)
        self.do("start", name)

    def damaged_cache(self) -> None:
        name = self.stop_follower()
        for path in self.saved_files():
            content = bytearray(path.read_bytes())
            content[self.rng.randrange(len(content))] ^= 1
            path.write_bytes(content)
        self.do("start", name)

    def restart_gently(self, name: str) -> str:
        self.terminate(name)
        self.do("start", name)
        return name

    def roll(self) -> None:
        """Restarts each node as soon as `liana roll` prints its name."""
        command = [self.cluster.program, "roll", "--print", "--connect", f"127.0.0.1:{self.cluster.port}"]
        began, path = now(), self.cluster.dev.with_name("roll.log")
        with open(path, "w") as log, ThreadPoolExecutor() as pool:
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process:
                restarted = list(pool.map(self.restart_gently, map(str.strip, process.stdout)))
        outcome = {"status": process.returncode, "output": path.read_text()[-600:], "restarted": restarted}
        self.log.note({"k": "roll", "t0": began, "t1": now(), "nodes": self.cluster.names(), **outcome})
