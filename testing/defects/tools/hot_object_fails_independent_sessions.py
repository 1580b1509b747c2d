"""The Python client sends all sessions' writes on one connection, where a merge must wait for
another shard's block that names its object. So users who pipeline nothing fail with no fault,
at 30 writes a second to one object in a distant region."""

import asyncio
import collections
import importlib

from clienttools import ADDRESS, client
from harness import C, Err, dev, verdict

RATE = 30
Client = importlib.import_module("liana.asyncio").Client
dev("--regions", "virginia,oregon,frankfurt,singapore,sao-paulo")
c = C()
post = next(id for id in range(400) if c("LOCATE", id)[1] == b"singapore")
assert not isinstance(c("LINK.DEFINE", "on", "INVERSE", "comments"), Err)
assert not isinstance(c("OBJ.PUT", post, "post", "{}"), Err)
outcomes: collections.Counter[str] = collections.Counter()


async def user(number: int, graph: Client) -> None:
    await asyncio.sleep(number / RATE)
    session = graph.session()
    try:
        if number % 2:
            block = session.block()
            block.put_object(10**6 + number, "comment", "text")
            block.add_link(10**6 + number, "on", post)
            block.put_object(post, "post", f'{{"last":{number}}}')
            await block.commit()
        else:
            await session.merge_object(post, '{"seen":true}')
        outcomes["ok"] += 1
    except client.LianaError as error:
        outcomes[type(error).__name__] += 1


async def main() -> None:
    async with Client(ADDRESS) as graph:
        await asyncio.gather(*(user(number, graph) for number in range(10 * RATE)))


asyncio.run(main())
verdict(list(outcomes) != ["ok"], f"{RATE} independent writes a second got {dict(outcomes)}")
