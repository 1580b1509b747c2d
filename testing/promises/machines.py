"""Episodes in which a machine comes back when it should not, or has the wrong time."""

import contextlib
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from faults import HOLD, Faults
from wire import now

RETURNS = ["two_processes_of_one_name", "removed_leader_returns", "removed_follower_returns", "old_disk_after_change_of_voters"]
CLOCKS = ["wrong_leader_clock", "wrong_follower_clock", "wrong_clock_and_loss", "wrong_clock_in_long_cut"]


def preloading(name, folder):
    """The environment in which an episode can control each node's `clock` or `disk`. It takes a C compiler."""
    (controls := folder / f"{name}s").mkdir()
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name(f"{name}.c"), "-ldl", "-o", folder / f"{name}.so"], check=True)
    return {"LD_PRELOAD": str(folder / f"{name}.so"), controls.name.upper(): str(controls)}


class Machines(Faults):
    def step(self, *words):
        """Records a fault that `liana fault` does not inject."""
        self.episode.setdefault("start", now())
        self.episode["steps"].append([round(now(), 3), *words])

    def give_address(self, name, address, http, *more):
        region, file = self.cluster.nodes[name]["region"], self.cluster.dev / f"{name}.toml"
        file.unlink(missing_ok=True)
        where = ["--address", address, "--http", http, *more]
        assert not self.tool("reconfigure", "add", name, "--role", "leader", "--region", region, *where, "--write", file, "--no-wait"), self.episode["tools"]
        return file

    @contextlib.contextmanager
    def second_process(self, name):
        cluster, node = self.cluster, self.cluster.nodes[name]
        address = f"127.0.0.1:{cluster.port + 990}"
        file = self.give_address(name, address, f"127.0.0.1:{cluster.port + 991}", "--listen", address)
        (folder := cluster.dev / f"{name}-second").mkdir(exist_ok=True)
        file = shutil.move(file, folder / "cluster.toml")
        with open(folder / "log", "a") as log:
            words = ["serve", "--cluster", file, "--node", name, "--data", folder / "data", "--threads", "1", "--memory", "8MiB"]
            process = subprocess.Popen([cluster.program, *words], stdout=log, stderr=log)
        try:
            assert not self.tool("reconfigure", "resume"), self.episode["tools"]
            self.wait_until_healthy()
            assert process.poll() is None, (folder / "log").read_text()
            yield process
            self.wait_until_healthy()
            self.give_address(name, node["peer"], node["http"], "--listen", node["peer_listen"])
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(folder / "data", ignore_errors=True)

    def wait_until_healthy(self):
        deadline = now() + 40
        while self.status()[0] and now() < deadline:
            time.sleep(0.5)

    def two_processes_of_one_name(self):
        """A leader hangs, and is started elsewhere with an empty disk. It wakes, and each process has one other voter to itself in turn."""
        region, one, other = self.rng.sample(self.cluster.regions, 3)
        self.do("pause", name := self.leader(region))
        time.sleep(5)
        with self.second_process(name) as second:
            second.send_signal(signal.SIGSTOP)
            self.do("pause", one)
            self.do("resume", name)
            self.hold(seconds=12)
            self.do("pause", name)
            self.do("pause", other)
            self.do("resume", one)
            second.send_signal(signal.SIGCONT)
            self.hold(seconds=12)
            self.do("resume", other)
            self.do("kill", name)
        self.do("start", self.swap_disk(False, [name]))

    def removed_leader_returns(self):
        """It is replaced while it is cut off, and is never stopped."""
        self.do("isolate", old := self.leader())
        time.sleep(5)
        self.do("add", self.cluster.nodes[old]["region"], "leader", "--replace", old)
        self.tool("reconfigure", "resume")
        self.do("heal")
        self.reload(old)

    def removed_follower_returns(self):
        """Its clients stay, so it must be current or gone five seconds after the heal."""
        names = self.cluster.names(self.cluster.regions[0], "follower")
        if len(names) < 2:
            return self.calm()
        self.do("isolate", name := names[1])
        time.sleep(5)
        removed = now()
        self.tool("reconfigure", "remove", name)
        self.do("heal")
        # It need not answer from then on, as after SIGTERM. What it does answer is judged like any other answer.
        self.log.note({"k": "away", "f": name, "t0": removed, "t1": 2**53, "how": "kill"})
        self.reload(name)

    def old_disk_after_change_of_voters(self):
        """A leader comes back, while its region is cut off, with its disk from before the voters changed."""
        node = self.leader()
        data, region = self.cluster.dev / node / "data", self.cluster.nodes[node]["region"]
        self.do("pause", node)
        shutil.copytree(data, data.with_name("old"))
        self.do("resume", node)
        self.wait_until_healthy()
        self.change_survive() if len(self.cluster.names(region, "leader")) > 2 else self.replace_leader([n for n in self.cluster.names(role="leader") if n != node])
        self.wait_until_healthy()
        self.do("kill", node)
        shutil.rmtree(data)
        data.with_name("old").rename(data)
        self.do("isolate", region)
        self.do("start", node)
        self.hold()
        self.do("heal")

    @contextlib.contextmanager
    def wrong_clock(self, node, seconds=None):
        def set_error(seconds):
            self.step("clock", node, seconds)
            with open(self.cluster.dev.parent / "clocks" / node, "r+b") as file:
                file.write(struct.pack("q", seconds))

        set_error(seconds or self.rng.choice([-1, 1]) * self.rng.choice([30, 3600, 86_400 * 30]))
        yield
        set_error(0)
        self.episode["healed"] = now()

    def wrong_leader_clock(self):
        with self.wrong_clock(node := self.leader()):
            self.hold(node, seconds=HOLD + 3)

    def wrong_follower_clock(self):
        with self.wrong_clock(node := self.follower(self.region())):
            self.hold(node, seconds=HOLD + 3)

    def wrong_clock_and_loss(self):
        """The leader with the wrong clock restarts, and then takes over from another."""
        node, other = self.rng.sample(self.cluster.names(role="leader"), 2)
        with self.wrong_clock(node):
            self.do("kill", node)
            self.do("start", node)
            time.sleep(HOLD)
            self.lose("kill", other)

    def wrong_clock_in_long_cut(self):
        """The cut outlasts the minute for which a node remembers its peers' clocks."""
        with self.wrong_clock(node := self.follower(self.region()), -3600):
            time.sleep(5)
            self.do("isolate", node)
            self.hold(node, seconds=70)
            self.do("heal")
