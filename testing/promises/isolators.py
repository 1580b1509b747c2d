"""The clients that send isolated blocks, `ATOMIC` reads, replacements and scans, among the other clients."""

import asyncio

from clients import HOT, ONE_WAY, TWO_WAY, items_of
from planners import Planners
from wire import BROKEN, code, now

# Only isolated blocks write these, so a fault leaves many of them half-way.
CONTENDED = range(40, 46)
REPLACED = [(id, "hid") for id in range(50, 54)]
SCANNED = [("OBJ", "post"), ("OBJ", "user"), ("LINK", "hid"), ("LINK", "likes"), ("LINK", "liked_by")]


class Isolators(Planners):
    def contended_write(self):
        """There are so few of these objects and links that most blocks which overlap share two."""
        if self.rng.random() < 0.6:
            return self.object_write(self.rng.choice(CONTENDED[:4]))
        id, type, id2 = self.rng.choice(
            [(44, "likes", 45), (45, "liked_by", 44), (40, "friend", 44), (41, "saw", 42)]
        )
        return self.link_write(id, type, id2)

    def isolated_block(self, ids, **more):
        choose = self.contended_write if ids is CONTENDED else lambda: self.any_write(list(ids))
        ws = [choose() for _ in range(self.rng.randrange(2, 6))]
        if "id2" not in ws[0] and self.rng.random() < 0.2:
            ws[0]["ifv"] = self.versions.get(ws[0]["id"], 0)
        return self.make(ws, True, isolated=True, **more)

    def atomic_options(self):
        """`ATOMIC` comes last, since the other checks know an option by its place."""
        return [*(self.strict_options() if self.rng.random() < 0.2 else ()), "ATOMIC"]

    def ask_atomically(self, connection, items, options, **more):
        if self.rng.random() < 0.3:
            return self.ask(connection, lambda: self.rng.choice(items), options, **more)
        items = self.rng.sample(items, min(len(items), self.rng.choice([2, 4, 12])))
        return connection.read([self.query(item) for item in items * (3 - len(items[:2]))], options, **more)

    async def transactor(self, node, via, ids):
        """Pipelines isolated blocks, and reads their items at every follower while they are under way."""
        async for connection in self.connections(node, via, "transactor"):
            while self.is_running and connection.is_open:
                futures, items = [], []
                for _ in range(1 if via == "http" else self.rng.choice([1, 1, 1, 3])):
                    write = self.isolated_block(ids)
                    futures.append(connection.write(write))
                    self.spawn(self.settle(node, write, futures[-1]))
                    items += [item for w in write["ws"] for item in items_of(w)]
                for _ in range(8):
                    await asyncio.sleep(self.rng.uniform(0, 0.1))
                    if other := await self.shared(self.rng.choice(self.nodes)):
                        self.ask_atomically(other, items, ["ATOMIC"])
                await asyncio.wait(futures)
                reply, other = futures[-1].result(), await self.shared(self.rng.choice(self.nodes))
                if other and not code(reply):
                    options = ["SESSION", reply[-1][2], "ATOMIC"]
                    await self.ask_atomically(other, items, options, covers=[write["w"]])
                await self.pause(1)

    async def atomic_viewer(self, node, via):
        async for connection in self.connections(node, via, "atomic viewer"):
            while self.is_running and connection.is_open:
                ids = self.rng.choice([HOT, CONTENDED])
                items = [(id, type) for id in ids for type in (None, None, None, *TWO_WAY, *ONE_WAY)]
                await self.ask_atomically(connection, items, self.atomic_options())
                await self.pause(0.15)

    async def replacer(self, node):
        """Races other replacements and single writes of the same list, which anyone may then read."""
        rng = self.rng
        async for connection in self.connections(node, rng.choice(["resp", "tickets"]), "replacer"):
            while self.is_running and connection.is_open:
                (id, type), tag = rng.choice(REPLACED), self.tag()
                ends = rng.sample(range(200), rng.choice([1, 3, 10, 10, 150]))
                links = [[id2, rng.randrange(40), f"{tag}:{id2}"] for id2 in ends]
                w = {"op": "replace", "id": id, "type": type, "links": links}
                if rng.random() < 0.3:
                    w = {"op": "link", "id": id, "type": type, "id2": ends[0], "data": f"{tag}:"}
                future = connection.write(write := self.make([w]))
                self.spawn(self.settle(node, write, future))
                await connection.read([self.query((id, type))])
                await future
                if other := await self.shared(rng.choice(self.nodes)):
                    await other.read([self.query(rng.choice(REPLACED))])
                await self.pause(1.5)

    async def scan(self, kind, type, part):
        """Passes the cursor from follower to follower, and repeats a call that fails."""
        cursor, found, count = "0", [], self.rng.choice([30, 300, 10_000])
        while cursor is not None and self.is_running:
            connection = await self.shared(self.rng.choice(self.nodes))
            words = f"{kind}.SCAN", type, cursor, "COUNT", count, *part
            reply = await connection.raw(*words, k="scan call", is_summarised=True) if connection else BROKEN
            if not code(reply):
                cursor, found = reply[0], found + reply[1]
            await asyncio.sleep(0.2 if code(reply) else self.rng.uniform(0, 0.1))
        return found if cursor is None else None

    async def scanner(self):
        while self.is_running:
            (kind, type), parts, began = self.rng.choice(SCANNED), self.rng.choice([1, 1, 3]), now()
            words = [("PART", index, parts) if parts > 1 else () for index in range(parts)]
            found = await asyncio.gather(*(self.scan(kind, type, part) for part in words))
            if None not in found:
                about = {"kind": kind, "type": type, "t0": began, "t1": now()}
                self.log.note({"k": "scan", **about, "r": [item for part in found for item in part]})
            await self.pause(2)

    async def run(self):
        vias = ["resp", "tickets", "http", "cluster"]
        for index, node in enumerate(self.nodes):
            self.spawn(
                self.transactor(node, vias[index % 3], HOT if index % 3 == index // 3 % 3 else CONTENDED)
            )
            self.spawn(self.atomic_viewer(node, vias[index % 4]))
            self.spawn(self.replacer(node))
        self.spawn(self.scanner())
        await self.finish()


def main(folder, seed, plan, stop):
    asyncio.run(Isolators(folder, "isolators", seed, plan, stop).run())
