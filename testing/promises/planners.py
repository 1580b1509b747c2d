"""The clients that send plans: among other reads, behind their own writes, and with each read option."""

import asyncio

from clients import HOT, LONG, ONE_WAY, TWO_WAY, Workload, items_of
from wire import code

# A hidden answer is rebuilt from the feed, which is slow for a very long list.
SHORTER = [item for item, length in LONG.items() if length < 1000]


class Planners(Workload):
    def query(self, item, single=False):
        """Also reads lists from their ends, and counts their new links."""
        query = super().query(item, single)
        if self.rng.random() < 0.5:
            return query
        if query[0] == "TIMERANGE":
            return ["SINCE", *item, query[4], query[5]]
        return ["REV" + query[0], *query[1:]] if query[0] in ("RANGE", "PAGE") else query

    def links_query(self, item):
        """A query that usually returns some links."""
        while (query := self.query(item))[0] in ("COUNT", "SINCE"):
            pass
        return query if self.rng.random() < 0.4 else ["RANGE", *item, 0, self.rng.choice([1, 3, 12, 40])]

    def steps(self, choose, may_hide):
        rng, steps, sources = self.rng, [], []

        def add(item):
            returns_links = item[0] not in ("OBJ", "COUNT", "SINCE")
            is_cheap = isinstance(item[1], str) or LONG.get(tuple(item[1:3]), 0) < 1000
            is_quiet = may_hide and returns_links and is_cheap and rng.random() < 0.3
            steps.append({"item": item, "quiet": is_quiet})
            sources.extend([len(steps)] * returns_links)

        chosen = [choose() for _ in range(3)]
        lists = [item for item in chosen if item[1]] + [(rng.choice(HOT), rng.choice(TWO_WAY))]
        add(self.links_query(rng.choice(lists)))
        for _ in range(rng.randrange(1, 7)):
            # Any list may grow past the 1,000 ids that a ref may have, unless its limit forbids that.
            source, type = rng.choice(sources), rng.choice([lists[0][1], *TWO_WAY, *ONE_WAY])
            first = steps[source - 1]["item"]
            is_few = not isinstance(first[1], str) and first[0] == "RANGE" and first[4] <= 40
            ref = f"@{source}" + ("" if is_few else f":{rng.choice([0, 0, 2])}:{rng.choice([0, 1, 5, 20])}")
            pattern = self.query((rng.choice(HOT), type))
            kinds = [
                self.query(rng.choice(chosen)),
                ["COUNT", *rng.choice(lists)],
                ["OBJ", ref],
                ["COUNT", ref, type],
                [pattern[0], ref, *pattern[2:]],
                ["RANGE", ref, type, 0, 5],
                ["LINK", *rng.choice([*lists, rng.choice(SHORTER)]), ref],
            ]
            merge = ["MERGE", ref, type, rng.choice([20, 2**63 - 1]), rng.choice(HOT), rng.choice([0, 3, 30])]
            add(rng.choice(kinds + [merge] * 2 * may_hide))
        return steps

    def ask(self, connection, choose, options=(), **more):
        return connection.plan(self.steps(choose, connection.about["via"] != "http"), options, **more)

    async def viewer(self, node, via, options=lambda: (), mean=0.1):
        """Mixes plans and other reads on one connection, which must never go back."""
        async for connection in self.connections(node, via, "planner"):
            while self.is_running and connection.is_open:
                futures = [self.ask(connection, self.any_item, options())]
                if via == "http":
                    await futures[0]
                    if not connection.is_open:
                        break
                futures.append(connection.read(self.queries(self.any_item), options()))
                await asyncio.wait(futures)
                await self.pause(mean)

    async def author(self, node, via):
        """Pipelines plans behind its writes, and then passes a write's token to another follower."""
        async for connection in self.connections(node, via, "planning author"):
            while self.is_running and connection.is_open:
                write = self.any_command(HOT)
                items = [item for w in write["ws"] for item in items_of(w)] or [(1, None)]

                def choose(items=items):
                    return self.rng.choice(items)

                written = connection.write(write)
                self.spawn(self.settle(node, write, written))
                await self.ask(connection, choose)
                if not code(reply := await written) and (
                    other := await self.shared(self.rng.choice(self.nodes))
                ):
                    await self.ask(other, choose, ["SESSION", reply[-1][2]], covers=[write["w"]])
                await self.pause(0.3)

    async def run(self):
        for index, node in enumerate(self.nodes):
            vias = ["resp", "tickets", "cluster"]
            self.spawn(self.viewer(node, vias[index % 3]))
            self.spawn(self.viewer(node, "http", mean=0.3))
            self.spawn(self.viewer(node, "tickets", self.strict_options, 0.3))
            self.spawn(self.author(node, vias[index % 2]))
        await self.finish()


def main(folder, seed, plan, stop):
    asyncio.run(Planners(folder, "planners", seed, plan, stop).run())
