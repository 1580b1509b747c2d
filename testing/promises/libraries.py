"""Liana's own clients, for Python, TypeScript and Rust. Each runs in a driver, a process that makes one call for each line of JSON.

What a client returns is recorded as a connection's replies are, so the same checks judge it.
"""

import asyncio
import contextlib
import itertools
import json
import sys
from pathlib import Path

from clients import HOT, TWO_WAY, Workload, items_of
from load_readers import SIDE, counts, latest
from wire import code, now

LANGUAGES = ["python", "typescript", "rust"]
LARGEST = 2**63 - 1
# No double holds these ids.
LARGE_IDS = range(LARGEST - 3, LARGEST + 1)
GIVE_UP = 90


def command_of(language, program):
    here = Path(__file__).resolve().with_name("drivers")
    return {"python": [sys.executable, "-B", here / "driver.py"], "typescript": ["node", here / "driver.mjs"], "rust": [Path(program).parent / "examples/recorded"]}[language]


def spelled(value):
    """JavaScript would round a large number, so every number is sent as a string."""
    if isinstance(value, dict):
        return {key: spelled(inner) for key, inner in value.items()}
    return [*map(spelled, value)] if isinstance(value, list) else str(value) if type(value) is int else value


class Driver:
    def __init__(self, language, region, process):
        self.about = {"c": f"{language} in {region}", "f": None, "region": region, "via": language, "role": "library"}
        self.process, self.waiting, self.count = process, {}, itertools.count()

    async def listen(self):
        while line := await self.process.stdout.readline():
            number, *reply = json.loads(line)
            if not (future := self.waiting.pop(int(number))).done():
                future.set_result(reply)

    async def call(self, call, **arguments):
        """Returns the result, the session's token or the feed's cursor, and the fields that every event has."""
        number, began = next(self.count), now()
        future = self.waiting[number] = asyncio.get_running_loop().create_future()
        self.process.stdin.write(json.dumps(spelled({"n": number, "call": call, **arguments})).encode() + b"\n")
        try:
            result, token = await asyncio.wait_for(future, GIVE_UP)
        except TimeoutError:
            result, token = {"e": "SILENT the call never returned"}, None
        return result, token, {**self.about, "n": number, "t0": began, "t1": now()}


class Libraries(Workload):
    def large_write(self, may_refuse=True):
        w = self.any_write(LARGE_IDS, may_refuse)
        return w | ({"time": LARGEST - w["time"]} if "time" in w else {})

    def any_writes(self, call):
        rng = self.rng
        if call == "block":
            return self.any_command(rng.choice([HOT, LARGE_IDS]))["ws"]
        add = lambda: {"op": "add", "type": "post", "data": json.dumps({"tag": self.tag()}), **rng.choice([{}, {"near": rng.choice(HOT)}])}
        if call == "batch":
            return [add(), *map(self.object_write, rng.sample(HOT, 3)), self.link_write(rng.choice(HOT), "likes", rng.choice(LARGE_IDS))]
        id = rng.choice(HOT)
        conditional = lambda: self.object_write(id) | {"ifv": self.versions.get(id, 0)}
        return [rng.choice([add, self.large_write, conditional, *[lambda: self.object_write(id)] * 2])() for _ in range(rng.randrange(1, 4))]

    async def write(self, driver, session, call, writes, **more):
        """Records each write, or the block, and repeats it with the error's key if its outcome is unknown."""
        ws = [w | ({"once": more["once"]} if "once" in more and call != "block" else {}) for write in writes for w in write["ws"]]
        result, token, about = await driver.call(call, token=session["token"], ws=ws, **more)
        outcomes = [result] * len(writes) if code(result) else [result] if call == "block" else [r if code(r) else [r] for r in result]
        session["token"] = token or session["token"]
        for index, (write, outcome) in enumerate(zip(writes, outcomes, strict=True)):
            # Only a session's writes have an order, so each write of a batch counts as a connection of its own.
            order = {"c": f"{about['c']} {about['n']} {index * (call == 'batch')}", "n": index}
            self.log.note({**about, **order, "k": "write", **write, "session": "", "r": outcome if code(outcome) else [[*r, token] for r in outcome]})
            if not code(outcome):
                session["writes"].append(write)
                self.versions[write["ws"][0].get("id")] = outcome[0][1]
        for write, outcome in zip(writes, outcomes):
            if code(outcome) == "UNKNOWN" and "once" not in more and self.is_running:
                await self.write(driver, session, "block" if write["block"] else "each", [write], once=outcome["once"])

    async def read(self, driver, choose, options=(), token="", **more):
        # A client returns one link without its list's version, so that answer could not be judged.
        items = [["COUNT", *item[1:3]] if item[0] == "LINK" else item for item in self.queries(choose)]
        max_age = options[1] if options and options[0] == "MAXAGE" else None
        result, _, about = await driver.call("read", items=items, token=token, fresh="FRESH" in options, max_age=max_age)
        self.log.note({**about, "k": "read", "items": items, "opts": ["SESSION", token] if token else list(options), **more, "r": result})

    async def author(self, driver, drivers):
        """Writes with a session, and reads that back with its cookie, in any client and any region."""
        rng, session = self.rng, {"token": "", "writes": []}
        while self.is_running:
            ws = self.any_writes(call := rng.choice(["each", "each", "block", "batch"]))
            await self.write(driver, session, call, [self.make(ws, True, False)] if call == "block" else [self.make([w], once=False) for w in ws])
            writes = session["writes"][-5:]
            if items := [item for write in writes for w in write["ws"] for item in items_of(w)]:
                for reader in [driver, *rng.sample(drivers, 2)]:
                    self.spawn(self.read(reader, lambda items=items: rng.choice(items), token=session["token"], covers=[write["w"] for write in writes]))
            await self.pause(0.15)

    async def viewer(self, driver):
        while self.is_running:
            await self.read(driver, self.any_item, self.strict_options() if self.rng.random() < 0.1 else ())
            await self.pause(0.1)

    async def planner(self, driver):
        """A plan goes to one follower, and the client's other reads of the same items go to theirs."""
        while self.is_running:
            source, type = ["RANGE", self.rng.choice(HOT), self.rng.choice(TWO_WAY), 0, 10], self.rng.choice(TWO_WAY)
            result, _, about = await driver.call("plan", source=source, type=type)
            steps = [{"item": item, "quiet": False} for item in (source, ["OBJ", "@1"], ["COUNT", "@1", type])]
            self.log.note({**about, "k": "planned", "steps": steps, "opts": [], "r": result})
            await self.pause(0.1)

    async def load_viewer(self, driver):
        """A client may go back to before a load once a read has failed, so it then counts as a new connection."""
        failures = 0
        while self.is_running:
            number = latest.value
            items = self.rng.sample(counts(number, self.rng.choice([12, SIDE])), 12)
            result, _, about = await driver.call("read", items=items, token="", fresh=False, max_age=None)
            self.log.note({**about, "c": f"{about['c']} {failures}", "k": "load read", "load": number, "items": items, "opts": [], "r": result})
            failures += bool(code(result))
            await asyncio.sleep(0.02)

    async def relay(self, drivers):
        """Follows the whole feed, and hands its cursor from one client and region to another."""
        cursor = None
        while True:
            result, after, about = await self.rng.choice(drivers).call("changes", cursor=cursor, count=self.rng.randrange(1, 1500))
            self.log.note({**about, "k": "changes", "r": result})
            cursor = after or cursor
            await asyncio.sleep(0.3)

    async def run(self):
        drivers, regions = [], self.rng.sample(self.plan["regions"], len(self.plan["regions"]))[:3]
        for region, language in itertools.product(regions, LANGUAGES):
            address = next(f"127.0.0.1:{node['client']}" for node in self.nodes if node["region"] == region)
            process = await asyncio.create_subprocess_exec(*command_of(language, self.plan["program"]), address, stdin=-1, stdout=-1, limit=2**28)
            drivers.append(Driver(language, region, process))
        endless = [asyncio.ensure_future(task) for task in (self.watch_own_delays(), self.relay(drivers), *(driver.listen() for driver in drivers))]
        for driver in drivers:
            if "load_reader" in (self.plan["steady"] or ()):
                self.spawn(self.load_viewer(driver))
                continue
            for client in (self.author(driver, drivers), self.viewer(driver), self.viewer(driver), self.planner(driver)):
                self.spawn(client)
        while self.tasks:
            await asyncio.wait(list(self.tasks))
        for task in endless:
            if not task.cancel():
                self.log.note({"k": "recorder error", "text": f"a driver or the feed's consumer ended early: {task.exception()!r}"})
        for driver in drivers:
            with contextlib.suppress(ProcessLookupError):
                driver.process.kill()
            await driver.process.wait()
        self.log.file.close()


def main(folder, seed, plan, stop):
    asyncio.run(Libraries(folder, "libraries", seed, plan, stop).run())
