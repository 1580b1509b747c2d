"""Episodes in which leaders lose power, and with it all that they had not synced. They need root."""

import ctypes
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from balancing import Balancing
from wire import now

POWER = [
    *("power_cut_of_one", "power_cut_of_most", "power_cut_of_all", "power_cuts_while_starting"),
    *("power_cut_after_kills", "power_cut_while_moving", "power_cut_while_rebuilding"),
]
# `EXT4_IOC_SHUTDOWN`, and its flag for writing neither the journal nor any data first.
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
CLONE_NEWNS = 0x20000


def episodes(rng: random.Random) -> list[str]:
    return ["mount_disks", *rng.sample(POWER, len(POWER)), "power_cut_and_excuse"]


def must(*words: Any) -> None:
    subprocess.run(words, check=True)


def keep_mounts_private(folder: Path) -> dict[str, str]:
    """The mounts then end with this process and its children. Returns the nodes' environment."""
    assert not ctypes.CDLL(None).unshare(CLONE_NEWNS), "power cuts need root"
    must("mount", "--make-rprivate", "/")
    (proofs := folder / "proofs").mkdir()
    must("mount", "-t", "tmpfs", "proofs", proofs)
    return {"LIANA_PROOF": str(proofs)}


class Power(Balancing):
    def leaders(self) -> list[str]:
        return self.cluster.names(role="leader")

    def mount_disks(self) -> None:
        """Moves each leader's folder to an ext4 image of its own. Only its data is inside."""
        self.images = {}
        for name in self.leaders():
            folder, outside = self.cluster.dev / name, self.cluster.dev.with_name(name)
            image = self.images[name] = tempfile.NamedTemporaryFile(dir=outside.parent, suffix=".image")
            image.truncate(8 << 30)
            must("mkfs.ext4", "-q", "-b", "4096", image.name)
            self.do("kill", name)
            folder.rename(outside)
            folder.mkdir()
            must("mount", "-o", "loop", image.name, folder)
            shutil.move(outside / "data", folder)
            for file in outside.iterdir():
                (folder / file.name).symlink_to(file)
            must("sync", "--file-system", folder)
            self.do("start", name)
            self.wait_until_healthy()

    def cut_power(self, names: list[str]) -> None:
        self.step("power cut", *names)
        for pid in filter(None, [*map(self.cluster.pid, names)]):
            os.kill(pid, signal.SIGSTOP)
        for name in names:
            assert os.path.ismount(self.cluster.dev / name), "only a leader's own image may be shut down"
            root = os.open(self.cluster.dev / name, os.O_RDONLY)
            fcntl.ioctl(root, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(root)
        for name in names:
            self.do("kill", name)
            must("umount", self.cluster.dev / name)
            must("mount", "-o", "loop", self.images[name].name, self.cluster.dev / name)
        # A proof is kept in memory. Those of the other leaders are open.
        running = filter(None, map(self.cluster.pid, self.leaders()))
        kept = {os.path.realpath(file) for pid in running for file in Path(f"/proc/{pid}/fd").iterdir()}
        for proof in self.cluster.dev.with_name("proofs").glob("*/*"):
            if not proof.suffix and str(proof) not in kept:
                proof.unlink()

    def reboot(self, names: list[str]) -> None:
        self.cut_power(names)
        for name in self.rng.sample(names, len(names)):
            self.do("start", name)

    def power_cut_of_one(self) -> None:
        self.cut_power([name := self.leader()])
        self.hold(name)
        self.do("start", name)

    def power_cut_of_most(self) -> None:
        """The region that keeps its power is behind, so it cannot supply what the others have lost."""
        self.do("isolate", region := self.region())
        self.nap(5, 7)
        self.reboot([name for name in self.leaders() if name not in self.cluster.names(region)])
        self.do("heal")

    def power_cut_of_all(self) -> None:
        self.reboot(self.leaders())

    def power_cuts_while_starting(self) -> None:
        for _ in range(3):
            self.nap(0, 3)
            self.power_cut_of_all()

    def power_cut_after_kills(self) -> None:
        """A restarted process finds writes that only the page cache has, and must not count on them."""
        self.restart(*self.leaders())
        self.nap(0.5, 3)
        self.power_cut_of_all()

    def power_cut_while_moving(self) -> None:
        for words in (self.new_weight(), self.some_homes()):
            with self.beside(*words):
                self.nap(0.5, 4)
                self.power_cut_of_all()
            self.wait_until_healthy()
            self.tool("reconfigure", "resume")

    def power_cut_while_rebuilding(self) -> None:
        self.empty_disk()
        self.nap(0.5, 3)
        self.power_cut_of_all()

    def power_cut_and_excuse(self) -> None:
        """One leader stays down until it has been excused. It then returns after all, and is removed."""
        gone = self.leader()
        heard = self.tool("reconfigure", "excuse", gone)
        self.cut_power(self.leaders())
        for name in self.leaders():
            if name != gone:
                self.do("start", name)
        time.sleep(8)
        unheard, since = self.tool("reconfigure", "excuse", gone), now()
        self.hold(seconds=15)
        self.log.note({"k": "excuse", "t0": since, "t1": now(), "heard": heard, "unheard": unheard})
        self.tempt_the_excused(gone)
        self.tool("reconfigure", "remove", gone)
        self.reload(gone)

    def tempt_the_excused(self, gone: str) -> None:
        """Leaves its shards one intact voter, with which only the excused disk could make a majority."""
        voters = self.holders("voters")[:-1]
        other = self.rng.choice([name for names in voters if gone in names for name in names if name != gone])
        self.do("kill", other)
        since = now()
        self.do("start", gone)
        self.hold()
        # The controller may have moved some of the votes meanwhile.
        both = [shard for shard, names in enumerate(voters) if {gone, other} <= set(names)]
        until = now()
        self.do("start", other)
        time.sleep(5)
        later = self.holders("voters")
        shards = [shard for shard in both if later[shard] == voters[shard]]
        self.log.note({"k": "no intact majority", "t0": since, "t1": until, "shards": shards})
