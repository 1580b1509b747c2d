"""Clients that race to like, block, count and fill a capped list. They retry until a write is decided."""

import asyncio

from wire import BROKEN, code, now

FIRST_PAIR = 10**12
COUNTER, KEEP = 900, 100
# In seconds.
TTL = 2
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
