"""Clients that race to like, block, count and fill a capped list. They retry until a write is decided."""

import asyncio
from typing import Any

from wire import BROKEN, code, now

FIRST_PAIR = 10**12
COUNTER, KEEP = 900, 100
# In seconds.
TTL, LONGER_TTL = 2, 8
# One block writes to all four: every vote, the newest votes, every vote by `NX`, and their number.
TALLY = [["RANGE", id, "saw", 0, 10_000] for id in (901, 902, 903, 904)]


class Everyday:
    """Roles for `Steady`."""

    async def decide(self, node, what, *commands, **about):
        first = [*commands[0], "ONCE", self.tag(), "SESSION", ""]
        sent = [["MULTI"], first, *commands[1:], ["EXEC"]] if len(commands) > 1 else [first]
        return await self.persist(node, what, sent, **about)

    async def persist(self, node, what, commands, **about):
        began, reply = now(), BROKEN
        shape = "items" if commands[0][0] == "READ" else "raw"
        while code(reply) not in (None, "CONFLICT", "ERR", "EXECABORT") and now() < began + 200:
            nearby = self.rng.choice([n for n in self.nodes if n["region"] == node["region"]])
            if connection := await self.shared(nearby):
                reply = await connection.send({"k": "attempt", "words": commands}, commands, shape)
                reply = reply if code(reply) else next(filter(code, reply), reply)
            await asyncio.sleep(0.2 if code(reply) else 0)
        self.log.note({"k": what, "t0": began, "t1": now(), "r": reply, **about})
        return reply

    async def races(self, node, offset):
        """Yields a pair of ids each second, to all regions at about one time. Then reads their links."""
        pairs = []
        while self.is_running:
            second = int(now()) + 1
            await asyncio.sleep(second - now() + self.rng.uniform(0, 0.2))
            pairs.append((FIRST_PAIR + 4 * second + offset, FIRST_PAIR + 4 * second + offset + 1))
            yield pairs[-1]
        await asyncio.sleep(5)
        items = [word for a, b in pairs for word in ("LINK", a, "likes", b, "LINK", b, "liked_by", a)]
        await self.persist(node, "after the races", [["READ", *items[-4000:], "FRESH"]], pairs=pairs[-500:])

    async def liker(self, node):
        async for a, b in self.races(node, 0):
            tag = self.tag()
            await self.decide(node, "like", ["LINK.ADD", a, "likes", b, "NX", "DATA", tag], id=a, tag=tag)

    async def guarded_follower(self, node):
        async for a, b in self.races(node, 2):
            await self.decide(
                node,
                "guarded follow",
                ["LINK.CHECK", a, "loved_by", b, "ABSENT"],
                ["LINK.ADD", a, "likes", b],
                id=a,
            )

    async def blocker(self, node):
        async for a, b in self.races(node, 2):
            await self.decide(
                node, "blocking", ["LINK.ADD", b, "loves", a], ["LINK.DEL", a, "likes", b], id=a
            )

    async def storyteller(self, node):
        while self.is_running:
            id, began = next(self.new_ids), now()
            await self.decide(
                node,
                "story",
                ["LINK.ADD", id, "friend", id + 10**8],
                ["OBJ.PUT", id, "story", "", "TTL", TTL * 1000],
            )
            written, last_seen, gone, reply = now(), began, None, [True, None]
            while (reply[0] or reply[1][1]) and now() < began + 90:
                asked = now()
                answer = await self.persist(
                    node, "look", [["READ", "OBJ", id, "COUNT", id + 10**8, "friend", "FRESH"]]
                )
                if not code(answer):
                    reply = answer
                    last_seen, gone = (asked, None) if reply[0] else (last_seen, gone or now())
                await asyncio.sleep(0.05)
            self.log.note(
                {
                    "k": "expiry",
                    "t0": began,
                    "t1": now(),
                    "written": written,
                    "last seen": last_seen,
                    "gone": gone,
                    "r": reply,
                }
            )

    async def reviser(self, node: dict[str, Any]) -> None:
        """Writes to a story before its time is up, and watches it and its link until long after."""
        while self.is_running:
            id, began = next(self.new_ids), now()
            story = ["OBJ.PUT", id, "story", "{}"]
            await self.decide(node, "story", [*story, "TTL", LONGER_TTL * 1000], ["LINK.ADD", id, "saw", 1])
            written = now()
            await asyncio.sleep(self.rng.uniform(0, LONGER_TTL - 0.3))
            cancelling = [story, [*story, "TTL", 10**8], ["OBJ.DEL", id]]
            words = self.rng.choice([*cancelling, ["OBJ.UPDATE", id, "{}"], ["OBJ.MERGE", id, "{}"]])
            await self.decide(
                node,
                "revision",
                words,
                id=id,
                began=began,
                written=written,
                cancels=words in cancelling,
                words=words,
            )
            await asyncio.sleep(written + LONGER_TTL + 5.1 - now())
            await self.persist(node, "revised", [["READ", "OBJ", id, "COUNT", id, "saw", "FRESH"]], id=id)

    async def bookkeeper(self, node: dict[str, Any]) -> None:
        """Mixes all the conditional writes on a list of its own, so each result can be foretold."""
        rng = self.rng

        def any_write(is_in_block: bool) -> list[Any]:
            link = [id, "saw", rng.randrange(40)]
            add = ["LINK.ADD", *link, "TIME", rng.randrange(9), "DATA", self.tag()]
            delta = rng.choice([0, 1, -1, 5, -5, 2**63 - 1, -(2**63)])
            if is_in_block and rng.random() < 0.05:
                return ["LINK.CHECK", *link, rng.choice(["EXISTS", "ABSENT"])]
            if rng.random() < 0.03:
                return [*add, *rng.choice([[], ["NX"]]), "KEEP", rng.randrange(1, 20)]
            return rng.choice([add, [*add, "NX"], ["LINK.INCR", *link, delta]] * 2 + [["LINK.DEL", *link]])

        id = next(self.new_ids)
        while self.is_running:
            count = rng.choice([1, 1, 3, 20])
            commands = [any_write(count > 1) for _ in range(count)]
            await self.decide(node, "entry", *commands, id=id, words=commands)
            await self.persist(node, "entry", [["LINK.RANGE", id, "saw", 0, 100, "FRESH"]], id=id)

    async def counter(self, node):
        while self.is_running:
            await self.decide(node, "increment", ["LINK.INCR", COUNTER, "saw", 1, 1])

    async def voter(self, node):
        every, newest, once, number = (query[1] for query in TALLY)
        while self.is_running:
            vote = ["saw", next(self.new_ids), "TIME", int(now()) + self.rng.randrange(20)]
            writes = [
                ["LINK.ADD", every, *vote],
                ["LINK.ADD", newest, *vote, "KEEP", KEEP],
                ["LINK.ADD", once, *vote, "NX"],
                ["LINK.INCR", number, "saw", 1, 1],
            ]
            await self.decide(node, "vote", *self.rng.sample(writes, len(writes)))
            await self.persist(node, "capped count", [["LINK.COUNT", newest, "saw"]])
        await asyncio.sleep(5)
        await self.persist(node, "tally", [["READ", *(word for query in TALLY for word in query), "FRESH"]])
