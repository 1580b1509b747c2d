"""Keeps a continuous backup running through kills of its own, and notes moments to restore."""

import asyncio
import datetime
import subprocess
from typing import Any

from wire import now

PLACE = "continuous"
# In seconds. With no fault, a change is saved within this time.
LONGEST_LAG = 10


class Archivist:
    """A role for `Steady`."""

    def start_backup(self) -> subprocess.Popen[bytes]:
        followers = ",".join(f"127.0.0.1:{node['client']}" for node in self.rng.sample(self.nodes, 3))
        place = self.cluster.dev.with_name("backups") / PLACE
        with open(self.cluster.dev.with_name("backup.log"), "a") as log:
            words = ["backup", place, "--continuous", "--full-every", "1m", "--connect", followers]
            return subprocess.Popen([self.cluster.program, *words], stdout=log, stderr=log)

    def note_moment(self) -> None:
        """The checks take it for a backup that began and ended at once."""
        moment = now()
        until = datetime.datetime.fromtimestamp(self.plan["epoch"] + moment, datetime.UTC).isoformat()
        self.log.note({"k": "backup", "name": until, "until": until, "t0": moment, "t1": moment, "status": 0})

    async def archivist(self, _: dict[str, Any]) -> None:
        process, log = self.start_backup(), self.cluster.dev.with_name("backup.log")
        try:
            while self.is_running:
                await asyncio.sleep(self.rng.uniform(0, 2))
                if any(line.startswith("ready") for line in log.read_text().splitlines()):
                    self.note_moment()
                    if self.rng.random() < 0.05:
                        process.kill()
                if process.poll() is not None:
                    process = self.start_backup()
            await asyncio.sleep(LONGEST_LAG)
        finally:
            process.kill()
            process.wait()
