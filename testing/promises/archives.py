"""Episodes that use a continuous backup: undos beside faults, and restores after a kill, a gap or damage."""

import asyncio
import contextlib
import datetime
import itertools
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import steady
from drills import Drills
from editors import EDITORS, all_items, first_id
from faults import Faults, start_server
from moments import LONGEST_LAG
from restores import empty_server
from wire import connect, now

ARCHIVES = [
    "undo_beside_faults",
    "restore_the_latest",
    "restore_around_a_gap",
    "damage_the_backup",
    "outlive_keep",
    "restore_a_story",
]
FAULTS = ["kill_leader", "pause_leader", "cut_region", "kill_leaders_in_turn", "kill_all", "move_and_loss"]
# In seconds. Purged data may stay this much longer than the flags and a full backup take.
PRUNING = 600
# In seconds.
TTL = 30


def episodes(rng: random.Random) -> list[str]:
    return rng.sample(names := ARCHIVES + ["undo_beside_faults"] * 3, len(names))


class Archives(Drills):
    # A load makes requests fail by design.
    status = Faults.status
    phases = itertools.count(1)
    types = itertools.cycle([None, "loved_by", None, "draft"])

    def rest(self) -> int:
        return 0

    def time_of(self, moment: float) -> str:
        return datetime.datetime.fromtimestamp(self.plan["epoch"] + moment, datetime.UTC).isoformat()

    def play(self, name: str) -> None:
        """Each episode has its own items, and its own place."""
        self.phase = next(self.phases)
        self.place = self.cluster.dev.with_name(f"place-{self.phase}")
        super().play(name)

    @contextlib.contextmanager
    def backing_up(self, *flags: str) -> Iterator[Path]:
        followers = ",".join(f"127.0.0.1:{node['client']}" for node in self.plan["followers"])
        command = [self.cluster.program, "backup", self.place, "--continuous", "--connect", followers, *flags]
        process = start_server(command, log := self.place.with_suffix(".log"), {})
        try:
            yield log
        finally:
            process.kill()
            process.wait()

    @contextlib.contextmanager
    def editing(self) -> Iterator[None]:
        plan = self.plan | {"steady": ["editor"] * EDITORS}
        with steady.running(self.history, plan, self.cluster, self.phase):
            time.sleep(3)
            yield

    def read_edits(self, port: int, kind: str, **about: Any) -> None:
        async def read() -> None:
            connection = await connect(self.log, {"name": kind, "client": port}, "resp", "operator")
            # A server whose restore was refused has no types.
            for words in (["loves", "INVERSE", "loved_by"], ["hid"], ["saw"]) if about.get("status") else ():
                await connection.raw("LINK.DEFINE", *words)
            for editor in range(EDITORS):
                first = first_id(self.phase, editor)
                await connection.read(all_items(first), ["FRESH"], k=kind, editor=first, **about)
            connection.close()

        asyncio.run(read())

    def any_fault(self) -> None:
        getattr(self, self.rng.choice(FAULTS))()
        self.wait_until_healthy()

    def undo_beside_faults(self) -> None:
        """The window's ends fall in or near a fault. The editors go on while the undo meets another."""
        with self.editing(), self.backing_up("--full-every", "20s"):
            began = now()
            time.sleep(2)
            self.any_fault()
            middle, type = (began + now()) / 2, next(self.types)
            window = self.rng.uniform(began, middle - 1), self.rng.uniform(middle + 1, now())
            time.sleep(LONGEST_LAG)
            words = ["undo", self.place, "--from", self.time_of(window[0]), "--to", self.time_of(window[1])]
            words += ["--type", type] if type else []
            follower, undone = f"127.0.0.1:{self.rng.choice(self.plan['followers'])['client']}", now()
            command = [self.cluster.program, *words, "--connect", follower]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
                self.nap(0, 1)
                if self.rng.random() < 0.3:
                    first.kill()
                self.any_fault()
            status, output = self.cluster.run(*words)
        time.sleep(3)
        listed = [line.split(": ")[1] for line in output.splitlines() if line.startswith("Written since")]
        about = {"window": window, "type": type, "phase": self.phase}
        outcome = {"status": status, "listed": listed, "output": output[-400:]}
        self.log.note({"k": "undo", "t0": undone, **about, **outcome})
        self.read_edits(self.cluster.port, "undone", **about)

    def restore(self, why: str, moment: float | None, place: Path | None = None, **about: Any) -> None:
        with empty_server(self.cluster) as port:
            until = ["--until", self.time_of(moment)] if moment else []
            words = "restore", place or self.place, "--connect", f"127.0.0.1:{port}", *until
            status, output = self.cluster.run(*words)
            about = {"between": [moment, moment], "status": status, "output": output[-400:]} | about
            self.read_edits(port, "restored edits", why=why, **about)

    def restore_the_latest(self) -> None:
        time.sleep(5)
        with self.editing():
            early = now()
            with self.backing_up():
                self.nap(LONGEST_LAG + 3, LONGEST_LAG + 8)
                killed = now()
            time.sleep(2)
        self.restore("covered", None, between=[killed - LONGEST_LAG, killed])
        for moment in (early - 1, killed + 1):
            self.restore("not covered", moment)

    def restore_around_a_gap(self) -> None:
        """A bulk load trims the changes that were made while the backup was down."""
        (file := self.cluster.dev / "saw.csv").write_text(f"id1,id2\n{first_id(self.phase, EDITORS)},1\n")
        with self.editing():
            with self.backing_up():
                before = now()
                time.sleep(LONGEST_LAG)
            time.sleep(2)
            inside = now()
            self.step("load")
            self.cluster.must("import", "--bulk", "--links", "saw", file)
            self.episode["healed"] = now()
            with self.backing_up() as log:
                time.sleep(LONGEST_LAG)
                after = now()
                time.sleep(LONGEST_LAG)
        self.log.note({"k": "gap", "t0": inside, "output": log.read_text()})
        for why, moment in [("covered", before), ("not covered", inside), ("covered", after)]:
            self.restore(why, moment)

    def restore_a_story(self) -> None:
        """At the moment that is restored, a third of its time has passed. The restore comes later."""
        id = first_id(self.phase, 0)
        with self.backing_up():
            self.ask("story", [["OBJ.PUT", id, "story", "", "TTL", TTL * 1000]], self.plan["followers"][:1])
            time.sleep(TTL / 3)
            moment = now()
            time.sleep(LONGEST_LAG)
        with empty_server(self.cluster) as port:
            began, until = now(), self.time_of(moment)
            self.cluster.must("restore", self.place, "--connect", f"127.0.0.1:{port}", "--until", until)
            self.log.note({"k": "story's restore", "t0": began, "t1": (ended := now()), "moment": moment})
            while now() < ended + TTL:
                self.ask("restored story", [["OBJ.GET", id, "FRESH"]], [{"name": "restored", "client": port}])
                time.sleep(0.2)

    def files(self, folder: str) -> list[Path]:
        return [path for path in sorted((self.place / folder).rglob("*")) if path.is_file()]

    def damage_the_backup(self) -> None:
        with self.editing(), self.backing_up():
            time.sleep(6)
            moment, changes = now(), self.files("changes")
            time.sleep(LONGEST_LAG)
        needed = self.rng.sample(self.files("full"), 6) + [path for path in changes if path.exists()][-3:]
        for path, harm in zip(needed, itertools.cycle(["flip", "cut", "remove"])):
            copy = Path(shutil.copytree(self.place, self.place.with_name("damaged")))
            victim, data = copy / path.relative_to(self.place), bytearray(path.read_bytes())
            data[at := self.rng.randrange(len(data))] ^= 1
            victim.unlink() if harm == "remove" else victim.write_bytes(data if harm == "flip" else data[:at])
            verified = self.cluster.run("backup", copy, "--verify")[0]
            self.restore("damaged", moment, copy, verified=verified, harm=f"{harm} {victim} at {at}")
            shutil.rmtree(copy)

    def outlive_keep(self) -> None:
        """Every file from before some time must go, and a time within `--keep` must still be restored."""
        keep, every = 30, 10
        with self.editing(), self.backing_up("--keep", f"{keep}s", "--full-every", f"{every}s"):
            began, old = now(), self.files("full") + self.files("changes")
            self.kill_leader()
            while any(map(Path.exists, old)) and now() < began + keep + 2 * every + PRUNING:
                time.sleep(1)
            ended = now()
        self.log.note({"k": "pruned", "t0": began, "left": [str(path) for path in old if path.exists()]})
        self.restore("covered", max(began, ended - keep + 1))
