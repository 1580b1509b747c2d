"""Episodes that use a continuous backup: undos beside faults, and restores after a kill, a gap or damage.

The cluster's clocks are right. Those of the undos, and of some backups and restores, are days off.
"""

import asyncio
import contextlib
import datetime
import functools
import itertools
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import steady
from drills import Drills
from editors import EDITORS, all_items, first_id
from faults import Faults, start_server
from machines import preloading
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
    "back_up_by_wrong_clocks",
    "change_parts",
    "lose_a_file",
    "race_purges",
]
FAULTS = ["kill_leader", "pause_leader", "cut_region", "kill_leaders_in_turn", "kill_all", "move_and_loss"]
# In seconds. Purged data may stay this much longer than the flags and a full backup take.
PRUNING = 600
# In seconds.
TTL = 30
# In seconds. It is more than the default of `--keep`, and than the editors' TTLs.
CLOCK_ERROR = 9 * 86400


def episodes(rng: random.Random) -> list[str]:
    return rng.sample(names := ARCHIVES + ["undo_beside_faults"] * 3, len(names))


class Archives(Drills):
    # A load makes requests fail by design.
    status = Faults.status
    phases = itertools.count(1)
    types = itertools.cycle([None, "loved_by", None, "draft"])
    clock_errors = itertools.cycle([CLOCK_ERROR, -CLOCK_ERROR, 0])

    @functools.cached_property
    def preloading(self) -> dict[str, str]:
        return preloading("clock", self.cluster.dev.parent)

    def clock(self, error: int) -> dict[str, str]:
        """The environment of a tool whose clock is off by so many seconds."""
        return self.preloading | {"TOOL_CLOCK": str(error)}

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
    def backing_up(self, *flags: str, parts: int = 1, clock_error: int = 0) -> Iterator[Path]:
        """Yields the first part's log."""
        followers = ",".join(f"127.0.0.1:{node['client']}" for node in self.plan["followers"])
        command = [self.cluster.program, "backup", self.place, "--continuous", "--connect", followers, *flags]
        clock, self.backups = self.clock(clock_error), []

        def start(part: int) -> None:
            log = self.place.with_suffix(f".{part}.log")
            self.backups.append(start_server([*command, "--part", f"{part}/{parts}"], log, clock))

        try:
            # No part is ready before all have begun.
            with ThreadPoolExecutor(parts) as pool:
                list(pool.map(start, range(1, parts + 1)))
            yield self.place.with_suffix(".1.log")
        finally:
            for process in self.backups:
                process.kill()
                process.wait()

    def back_up_briefly(self, **how: int) -> float:
        """Returns the time at which the backup was told to stop, which it must cover."""
        with self.backing_up(**how) as log:
            self.nap(3, 5)
            moment = now()
            for process in self.backups:
                process.terminate()
            assert not any(process.wait(30) for process in self.backups), log.read_text()
        return moment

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
            clock, nowhere = self.clock(next(self.clock_errors)), subprocess.DEVNULL
            with subprocess.Popen(command, stdout=nowhere, stderr=nowhere, env=os.environ | clock) as first:
                self.nap(0, 1)
                if self.rng.random() < 0.3:
                    first.kill()
                self.any_fault()
            status, output = self.cluster.run(*words, environment=clock)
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
            words = "restore", self.place, "--connect", f"127.0.0.1:{port}", "--until", until
            status, output = self.cluster.run(*words, environment=self.clock(CLOCK_ERROR))
            assert status == 0, output
            self.log.note({"k": "story's restore", "t0": began, "t1": (ended := now()), "moment": moment})
            while now() < ended + TTL:
                self.ask("restored story", [["OBJ.GET", id, "FRESH"]], [{"name": "restored", "client": port}])
                time.sleep(0.2)

    def files(self, folder: str) -> list[Path]:
        return [path for path in sorted((self.place / folder).rglob("*")) if path.is_file()]

    def damage_the_backup(self) -> None:
        with self.editing(), self.backing_up():
            time.sleep(6)
            moment, changes = now(), [path for path in self.files("changes") if not path.match("full-*")]
            time.sleep(LONGEST_LAG)
        # A full backup's marks have no byte to harm, and a restore does not need them.
        full = [path for path in self.files("full") if path.name != "COMPLETE"]
        needed = self.rng.sample(full, 6) + [path for path in changes if path.exists()][-3:]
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
            # A chain's end is replaced in every round.
            segments = [path for path in self.files("changes") if path.suffix != ".end"]
            began, old = now(), self.files("full") + segments
            self.kill_leader()
            while any(map(Path.exists, old)) and now() < began + keep + 2 * every + PRUNING:
                time.sleep(1)
            ended = now()
        self.log.note({"k": "pruned", "t0": began, "left": [str(path) for path in old if path.exists()]})
        self.restore("covered", max(began, ended - keep + 1))

    def restore_each_and_the_latest(self, moments: list[float]) -> None:
        for moment in moments:
            self.restore("covered", moment)
        self.restore("covered", None, between=[moments[-1], now()])

    def back_up_by_wrong_clocks(self) -> None:
        with self.editing():
            moments = [self.back_up_briefly(clock_error=error) for error in (0, CLOCK_ERROR, -CLOCK_ERROR)]
        self.restore_each_and_the_latest(moments)

    def change_parts(self) -> None:
        first, second = self.rng.sample([1, 2, 3], 2)
        with self.editing():
            moments = [self.back_up_briefly(parts=parts) for parts in (first, second, first)]
        self.restore_each_and_the_latest(moments)

    def lose_a_file(self) -> None:
        """A backup that is started again covers the time from its `ready` on, whatever the place has lost."""
        moments = []
        with self.editing():
            for folder in ("changes", "full"):
                self.place = self.place.with_name(f"place-{self.phase}-{folder}")
                self.back_up_briefly()
                self.rng.choice(self.files(folder)).unlink()
                moments.append((self.place, self.back_up_briefly()))
        for place, moment in moments:
            self.place = place
            self.restore_each_and_the_latest([moment])

    async def join_and_purge(self, group: int, users: range) -> float:
        """Blocks in every region create a user and add it to the group. Returns when the group was purged."""
        writers = [await connect(self.log, node, "resp", "operator") for node in self.plan["followers"]]
        purger, replies = writers.pop(self.rng.randrange(len(writers))), []
        for user, writer in zip(users, itertools.cycle(writers)):
            block = [["MULTI"], ["OBJ.PUT", user, "user", ""], ["LINK.ADD", user, "loves", group], ["EXEC"]]
            replies.append(writer.send({"k": "join", "words": block, "user": user}, block, "raw"))
            if user == users[len(users) // 2]:
                purged = now()
                words = self.rng.choice([["LINK.CLEAR", group, "loved_by"], ["OBJ.PURGE", group]])
                replies.append(purger.raw(*words, k="group's purge", group=group))
            await asyncio.sleep(0.005)
        await asyncio.wait(replies)
        for connection in [purger, *writers]:
            connection.close()
        return purged

    def race_purges(self) -> None:
        """Each moment falls within a purge, while the inverses of some adds are on their way to it."""

        async def read(port: int, kind: str, group: int, **about: Any) -> None:
            connection = await connect(self.log, {"name": kind, "client": port}, "resp", "operator")
            items = [["RANGE", group, "loved_by", 0, 1000], *(["OBJ", user] for user in users[group])]
            await connection.read(items, ["FRESH"], k=kind, group=group, **about)
            connection.close()

        users = {
            group: range(group + 1, group + 400) for group in (first_id(self.phase, n) for n in range(4))
        }
        with self.backing_up():
            purged = {group: asyncio.run(self.join_and_purge(group, users[group])) for group in users}
            time.sleep(LONGEST_LAG)
        for group in users:
            asyncio.run(read(self.cluster.port, "live group", group))
            for moment in (purged[group] + self.rng.uniform(delay, 2 * delay) for delay in (0.03, 0.1, 0.2)):
                with empty_server(self.cluster) as port:
                    until = self.time_of(moment)
                    self.cluster.must(
                        "restore", self.place, "--connect", f"127.0.0.1:{port}", "--until", until
                    )
                    asyncio.run(read(port, "restored group", group, moment=moment))
