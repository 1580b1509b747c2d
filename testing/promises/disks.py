"""Episodes in which one leader's disk fails, hangs or is damaged. The other voters are a majority, so every promise still holds."""

import contextlib
import errno
import struct
import time

from faults import HOLD
from machines import Machines
from wire import now

DISKS = ["failing_syncs", "failing_writes", "full_disk", "failing_reads", "hanging_disk", "hanging_reads", "failing_disk_and_restart", "failing_disk_and_loss", "damaged_disk"]
READS, WRITES, SYNCS = 1, 2, 4
HANG = 0


class Disks(Machines):
    @contextlib.contextmanager
    def broken_disk(self, node, calls, error):
        with open(self.cluster.dev.parent / "disks" / node, "r+b", buffering=0) as file:
            self.step("disk", node, calls, error)
            file.write(struct.pack("3i", calls, error, 0))
            yield
            file.seek(0)
            file.write(struct.pack("i", 0))
            _, hits = struct.unpack("2i", file.read(8))
        self.step("disk repaired", node, hits)
        self.episode |= {"healed": now(), "disk_hits": hits}

    def lose_disk(self, calls, error, node=None):
        with self.broken_disk(node := node or self.leader(), calls, error):
            self.hold(node, seconds=self.rng.choice([HOLD + 3, 25]))

    def leader_with_tables(self):
        """A restart moves the memtables into tables and empties the caches, so the leader must then read its disk."""
        self.do("kill", node := self.leader())
        self.do("start", node)
        self.wait_until_healthy()
        return node

    def failing_syncs(self):
        self.lose_disk(SYNCS, errno.EIO)

    def failing_writes(self):
        self.lose_disk(WRITES | SYNCS, errno.EIO)

    def full_disk(self):
        self.lose_disk(WRITES, errno.ENOSPC)

    def failing_reads(self):
        self.lose_disk(READS, errno.EIO, self.leader_with_tables())

    def hanging_disk(self):
        self.lose_disk(READS | WRITES | SYNCS, HANG)

    def hanging_reads(self):
        self.lose_disk(READS, HANG, self.leader_with_tables())

    def failing_disk_and_restart(self):
        """The leader dies before its disk works again."""
        with self.broken_disk(node := self.leader(), self.rng.choice([SYNCS, WRITES | SYNCS]), self.rng.choice([errno.EIO, HANG])):
            self.hold(node)
            self.do("kill", node)
        self.do("start", node)

    def failing_disk_and_loss(self):
        """A second voter is lost meanwhile, and is still away when the disk works again."""
        node, other = self.rng.sample(self.cluster.names(role="leader"), 2)
        with self.broken_disk(node, self.rng.choice([SYNCS, WRITES | SYNCS]), self.rng.choice([errno.EIO, HANG])):
            self.nap(0, 4)
            self.do("kill", other)
            self.nap(3, 6)
        time.sleep(HOLD)
        self.do("start", other)

    def damaged_disk(self):
        self.do("kill", node := self.leader())
        files = [path for path in sorted((self.cluster.dev / node / "data").rglob("*")) if path.is_file() and path.stat().st_size > 1000]
        for path in self.rng.sample(files, min(3, len(files))):
            with open(path, "r+b") as file:
                file.seek(self.rng.randrange(path.stat().st_size - 8))
                file.write(self.rng.randbytes(8))
            self.step("damage", node, path.name)
        self.do("start", node)
