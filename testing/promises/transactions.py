"""Clients whose isolated blocks race to move money, paint, fill a group, go off duty and like a post."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any

from wire import code, connect, now

Node = dict[str, Any]

# An absent account has this much.
OPENING_BALANCE = 100
ACCOUNTS = range(910, 916)
BALANCES = [["OBJ", id] for id in ACCOUNTS]
FIRST_RACE, IDS_PER_RACE = 3 * 10**12, 8
GROUP_LIMIT = 3
RACES = ["paint", "join", "duty", "post", "line"]


def balance(reply: Any) -> int:
    return int(reply[2]) if reply else OPENING_BALANCE


def race_ids(race: str, second: int) -> range:
    first = FIRST_RACE + (second * len(RACES) + RACES.index(race)) * IDS_PER_RACE
    return range(first, first + IDS_PER_RACE)


def is_isolated_line(ids: range) -> bool:
    """In the other heats, the blocks are plain until they join a line."""
    return ids[0] // (2 * len(RACES) * IDS_PER_RACE) % 2 == 0


class Transactions:
    """Roles for `Steady`, beside those of `Everyday`, which retry until a write is decided."""

    is_running: bool
    rng: Any
    tag: Any
    new_ids: Any
    decide: Any
    persist: Any
    shared: Any
    nodes: list[Node]
    log: Any

    async def read_fresh(self, node: Node, what: str, items: list[list[Any]], **about: Any) -> Any:
        words = ["READ", *(word for item in items for word in item), "FRESH"]
        return await self.persist(node, what, [words], **about)

    async def banker(self, node: Node) -> None:
        while self.is_running:
            pair, amount = self.rng.sample(ACCOUNTS, 2), self.rng.randrange(1, 10)
            if not code(found := await self.read_fresh(node, "look", [["OBJ", id] for id in pair])):
                writes = [
                    ["OBJ.PUT", id, "account", balance(it) + change, "IFVERSION", it[0] if it else 0]
                    for id, it, change in zip(pair, found, (-amount, amount), strict=True)
                ]
                await self.decide(node, "transfer", *writes, pair=pair, amount=amount)
            await asyncio.sleep(self.rng.uniform(0, 0.8))
        await asyncio.sleep(5)
        await self.read_fresh(node, "balances", BALANCES)

    async def auditor(self, node: Node) -> None:
        """The read is no snapshot, but a block of checks that passes shows that it was one."""
        while self.is_running:
            if not code(found := await self.read_fresh(node, "look", BALANCES)):
                versions = zip(ACCOUNTS, found, strict=True)
                checks = [["OBJ.CHECK", id, "VERSION", it[0] if it else 0] for id, it in versions]
                await self.decide(node, "audit", *checks, balances=[balance(it) for it in found])
            await asyncio.sleep(0.1)

    async def heats(self, node: Node, race: str, items: Any) -> AsyncIterator[range]:
        """Yields new ids every other second, to all regions at about one time. Then reads their `items`."""
        played = []
        while self.is_running:
            second = int(now()) // 2 * 2 + 2
            await asyncio.sleep(second - now() + self.rng.uniform(0, 0.1))
            played.append(race_ids(race, second))
            yield played[-1]
        await asyncio.sleep(10)
        for ids in played:
            await self.read_fresh(node, f"after {race}", items(ids), id=ids[0])

    @staticmethod
    def painted(ids: range) -> list[list[Any]]:
        sides = [["LINK", ids[4], "likes", ids[5]], ["LINK", ids[5], "liked_by", ids[4]]]
        return [["OBJ", id] for id in ids[:4]] + sides

    async def painter(self, node: Node) -> None:
        """Gives four objects, and a link with an inverse, a colour of its own."""
        async for ids in self.heats(node, "paint", self.painted):
            colour = self.tag()
            writes = [["OBJ.PUT", id, "wall", colour] for id in ids[:4]]
            writes.append(["LINK.ADD", ids[4], "likes", ids[5], "DATA", colour, "ISOLATED"])
            await self.decide(node, "paint", *self.rng.sample(writes, len(writes)), id=ids[0])

    async def joiner(self, node: Node) -> None:
        async for ids in self.heats(node, "join", lambda ids: [["RANGE", ids[0], "liked_by", 0, 100]]):
            person = next(self.new_ids)
            join = ["LINK.ADD", ids[0], "liked_by", person, "LIMIT", GROUP_LIMIT]
            others = [["OBJ.PUT", person, "person", "joined"]] * self.rng.randrange(2)
            await self.decide(node, "join", join, *others, id=ids[0], person=person)

    async def doctor(self, node: Node) -> None:
        """One of two goes off duty unless the other has. If both do, that is write skew."""
        async for ids in self.heats(node, "duty", lambda ids: [["OBJ", id] for id in ids[:2]]):
            me, other = self.rng.sample(ids[:2], 2)
            writes = [["OBJ.CHECK", other, "ABSENT"], ["OBJ.PUT", me, "leave", ""]]
            await self.decide(node, "duty", *writes, id=ids[0])

    @staticmethod
    def likes_of(ids: range) -> list[list[Any]]:
        return [["COUNT", ids[0], "liked_by"], *(["COUNT", fan, "likes"] for fan in ids[1:])]

    async def poster(self, node: Node) -> None:
        async for ids in self.heats(node, "post", self.likes_of):
            await self.decide(node, "post", ["OBJ.PUT", ids[0], "post", ""])
            await asyncio.sleep(self.rng.uniform(0.2, 0.8))
            await self.decide(node, "post purge", ["OBJ.PURGE", ids[0]], id=ids[0])

    async def fan(self, node: Node) -> None:
        async for ids in self.heats(node, "post", self.likes_of):
            await asyncio.sleep(self.rng.uniform(0.1, 0.8))
            like = ["LINK.ADD", self.rng.choice(ids[1:]), "likes", ids[0]]
            await self.decide(node, "checked like", ["OBJ.CHECK", ids[0], "EXISTS"], like, id=ids[0])

    @staticmethod
    def follows_of(ids: range) -> list[list[Any]]:
        return [["RANGE", ids[0], "likes", 0, 1000], ["LINK", ids[1], "saw", 1]]

    async def collector(self, node: Node) -> None:
        """Pipelines up to fifty checked follows that raise one counter, so that they form a line.

        Some checks never hold. Blocks with a key are repeated until they are decided.
        """
        async for ids in self.heats(node, "line", self.follows_of):
            if not (connection := await connect(self.log, node, "resp", "collector")):
                continue
            blocks, has_keys = {}, self.rng.random() < 0.5
            for _ in range(self.rng.choice([3, 10, 20, 50])):
                other, state = next(self.new_ids), self.rng.choice(["ABSENT"] * 9 + ["EXISTS"])
                options = ["ONCE", self.tag()] * has_keys + ["ISOLATED"] * is_isolated_line(ids)
                blocks[other] = [
                    ["MULTI"],
                    ["LINK.CHECK", ids[0], "loved_by", other, state, *options],
                    ["LINK.ADD", ids[0], "likes", other],
                    ["LINK.INCR", ids[1], "saw", 1, 1],
                    ["EXEC"],
                ]
            began = now()
            sent = [connection.send({"k": "attempt", "words": it}, it, "raw") for it in blocks.values()]
            first = await asyncio.gather(*sent)
            last = []
            connection.close()
            for commands, reply in zip(blocks.values(), first, strict=True):
                is_repeated = has_keys and code(reply) in ("UNKNOWN", "BROKEN")
                last.append(await self.persist(node, "repeat", commands) if is_repeated else reply)
            doomed = [other for other, commands in blocks.items() if "EXISTS" in commands[1]]
            about = {"id": ids[0], "others": list(blocks), "doomed": doomed, "first": first, "r": last}
            self.log.note({"k": "line", "f": node["name"], "t0": began, "t1": now(), **about})
            await asyncio.sleep(self.rng.uniform(0, 4))

    async def spectator(self, _: Node) -> None:
        """Reads the walls and the lines of the latest heats with `ATOMIC`, at any follower."""
        while self.is_running:
            await asyncio.sleep(0.05)
            second = int(now()) // 2 * 2 - self.rng.choice([0, 0, 0, 2, 4])
            walls, line = race_ids("paint", second), race_ids("line", second)
            if connection := await self.shared(self.rng.choice(self.nodes)):
                reads = [connection.read(self.painted(walls), ["ATOMIC"], k="atomic paint")]
                if is_isolated_line(line):
                    items = [["COUNT", line[0], "likes"], ["LINK", line[1], "saw", 1]]
                    reads.append(connection.read(items, ["ATOMIC"], k="atomic line"))
                await asyncio.wait(reads)
