"""Clients that wait for each answer, and whose writes show what a backup, a purge or a short feed has kept.

They run beside those of clients.py, or alone where the final feed cannot be read whole.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import subprocess

from clients import HOT, Workload, items_of
from editors import Editors
from everyday import Everyday
from load_readers import LoadReaders
from moments import Archivist
from transactions import Transactions
from wire import BROKEN, code, connect, now

FANS = range(400, 600)
FIRST_NEW_ID = 10**9


def position(text):
    version, _, count = text.partition("-")
    return int(version), int(count or 0)


class Steady(Workload, Everyday, Transactions, LoadReaders, Archivist, Editors):
    def __init__(self, folder, phase, plan, stop, cluster):
        super().__init__(folder, f"steady{phase}", plan["seed"], plan, stop)
        self.cluster, self.new_ids = cluster, itertools.count(FIRST_NEW_ID * (phase + 1))
        self.phase, self.editors = phase, itertools.count()

    async def insist(self, node, connection, write, attempts):
        """Sends a write, and then repeats it through any follower of the region until it is decided."""
        reply = await connection.write(write)
        for _ in range(attempts - 1):
            if code(reply) in (None, "CONFLICT"):
                break
            await asyncio.sleep(0.2)
            other = await self.shared(
                self.rng.choice([n for n in self.nodes if n["region"] == node["region"]])
            )
            reply = await other.write({**write, "session": ""}) if other else BROKEN
        return reply

    async def writer(self, node):
        async for connection in self.connections(node, "resp", "writer"):
            while self.is_running and connection.is_open:
                ws = [self.any_write(list(HOT), False) for _ in range(self.rng.choice([1, 1, 2, 5]))]
                if len(ws) > 1:
                    # Nothing overwrites these, so a backup shows which of them it holds.
                    ws += [self.put(next(self.new_ids)) for _ in range(3)]
                write = self.make(ws, len(ws) > 1)
                reply = await self.insist(node, connection, write, 3 if "once" in write else 1)
                if not code(reply) and self.rng.random() < 0.2:
                    self.spawn(self.look_back({"token": self.rng.choice(reply)[2], "writes": [write]}))
                await asyncio.sleep(0.05)

    async def bounded_reader(self, node):
        """Writes, and at once asks every follower for that item `UPTO` the write's version."""
        async for connection in self.connections(node, "resp", "writer"):
            while self.is_running and connection.is_open:
                w = self.any_write(HOT, False)
                reply = await connection.write(self.make([w], once=False))
                for other in [] if code(reply) else self.nodes:
                    if reader := await self.shared(other):
                        reader.read([self.query(items_of(w)[0])], ["UPTO", reply[0][1]])
                await self.pause(0.1)

    async def purger(self, node, rest_between=0):
        """Gives a new person 200 links, purges the person, and at once adds a few links again."""

        def link(person, fan):
            id, type, id2 = self.rng.choice([(person, "owns", fan), (fan, "owned_by", person)])
            return {
                "op": "link",
                "id": id,
                "type": type,
                "id2": id2,
                "time": self.rng.randrange(5),
                "data": self.tag() + ":",
            }

        async for connection in self.connections(node, "resp", "purger"):
            while self.is_running and connection.is_open:
                person = next(self.new_ids)
                purge = self.rng.choice([{"op": "del", "purge": True}, {"op": "clear", "type": "owns"}])
                for ws, attempts, rest in [
                    ([self.put(person), *(link(person, fan) for fan in FANS)], 100, self.rng.uniform(0, 0.5)),
                    ([purge | {"id": person}], 100, 0),
                    ([link(person, fan) for fan in self.rng.sample(FANS, 8)], 3, 0),
                ]:
                    write = self.make(ws, len(ws) > 1, once=True, person=person)
                    if code(await self.insist(node, connection, write, attempts)):
                        break
                    await asyncio.sleep(rest)
                await asyncio.sleep(rest_between)

    async def slow_purger(self, node):
        await self.purger(node, rest_between=30)

    async def token_keeper(self, node):
        """Keeps its first token for the whole run, and also offers altered copies of it."""
        token = None
        while self.is_running:
            await asyncio.sleep(0.03)
            if not (connection := await self.shared(self.rng.choice(self.nodes) if token else node)):
                continue
            if not token:
                write = self.make([self.put(id := next(self.new_ids))], session="")
                reply = await connection.write(write)
                token = None if code(reply) else reply[0][2]
                continue
            # The last character is spared, because some of its bits may be padding.
            at = self.rng.randrange(len(token) - 1)
            forged = token[:at] + ("B" if token[at] == "A" else "A") + token[at + 1 :]
            await asyncio.wait(
                [
                    connection.read([["OBJ", id]], ["SESSION", token], covers=[write["w"]]),
                    connection.raw("OBJ.GET", id, "SESSION", forged, k="bad input"),
                ]
            )

    async def watcher(self, _, longest_pause=0.1):
        """Follows every stream of the feed, through another follower each time."""
        positions = {f"changes:{shard}": "0" for shard in range(self.plan["shards"])}
        while self.is_running:
            await asyncio.sleep(self.rng.uniform(0, longest_pause))
            if not (connection := await connect(self.log, self.rng.choice(self.nodes), "resp", "watcher")):
                continue
            words = "XREAD", "COUNT", 500, "BLOCK", 200, "STREAMS", *positions, *positions.values()
            reply = await connection.raw(*words, after=dict(positions))
            for stream, entries in [] if code(reply) else reply or []:
                positions[stream] = entries[-1][0]
            for stream in positions if code(reply) == "TRIMMED" else ():
                if not code(info := await connection.raw("XINFO", "STREAM", stream)):
                    oldest = info[info.index("max-deleted-entry-id") + 1]
                    positions[stream] = max(positions[stream], oldest, key=position)
            connection.close()

    async def slow_watcher(self, node):
        """Stays near the end of a short retention, where a gap would appear."""
        await self.watcher(node, longest_pause=3)

    async def backup_taker(self, node, longest_pause=15):
        while self.is_running:
            name, began = self.tag(), now()
            words = (
                "backup",
                self.cluster.dev.with_name("backups") / name,
                "--connect",
                f"127.0.0.1:{node['client']}",
            )
            status, output = await asyncio.to_thread(self.cluster.run, *words)
            self.log.note(
                {
                    "k": "backup",
                    "name": name,
                    "t0": began,
                    "t1": now(),
                    "status": status,
                    "output": output[-600:],
                }
            )
            await asyncio.sleep(self.rng.uniform(longest_pause / 3, longest_pause))

    async def eager_backup_taker(self, node):
        await self.backup_taker(node, longest_pause=2)

    async def run_roles(self):
        for role, node in zip(self.plan["steady"], itertools.cycle(self.nodes)):
            self.spawn(getattr(self, role)(node))
        await self.finish()


@contextlib.contextmanager
def in_background(work):
    """Runs `work(stop)` in a process of its own, and stops it at the end of the `with` block."""
    stop = multiprocessing.Event()
    process = multiprocessing.get_context("fork").Process(target=work, args=(stop,), daemon=True)
    process.start()
    try:
        yield
    finally:
        stop.set()
        process.join(240)
        process.kill()
    assert process.exitcode == 0, "a client crashed or hung, so the history is incomplete"


def running(folder, plan, cluster, phase=0):
    return in_background(lambda stop: asyncio.run(Steady(folder, phase, plan, stop, cluster).run_roles()))


@contextlib.contextmanager
def renders(cluster, plan):
    """The feed benchmark is only load here. Its verdict is neither recorded nor trusted."""
    graph = ["--address", f"127.0.0.1:{cluster.port}", "--users", "300"]
    cluster.must("bench", "load", *graph)
    flags = ["--route", "--no-metrics", "--rate", "1000", "--seconds", str(plan["limit"])]
    with open(cluster.dev.with_name("bench.log"), "w") as log:
        bench = subprocess.Popen([cluster.program, "bench", "run", *graph, *flags], stdout=log, stderr=log)
    try:
        yield
        assert bench.poll() is None, "the benchmark ended early, so the faults had too little load"
    finally:
        bench.kill()
        bench.wait()
