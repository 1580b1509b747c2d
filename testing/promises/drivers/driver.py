"""Makes the calls that libraries.py sends, with the Python client."""

import asyncio
import json
import os
import sys

import liana
import liana.asyncio
from liana import query


def query_of(item):
    kind, id, type, *rest = *item, *[None] * (len(item) == 2)
    id, a = int(id), [int(number) for number in rest]
    return {
        "OBJ": lambda: query.obj(id),
        "COUNT": lambda: query.count(id, type),
        "RANGE": lambda: query.newest(id, type, a[1], offset=a[0]),
        "TIMERANGE": lambda: query.between(id, type, a[2], high=a[0], low=a[1]),
        "PAGE": lambda: query.page(id, type, a[2], after=liana.Link(a[1], a[0], b"")),
    }[kind]()


def answer_of(value):
    if isinstance(value, liana.Object):
        return [value.version, value.type, value.data.decode()]
    links = [[[link.id2, link.time, link.data.decode()] for link in value.links]] if isinstance(value, liana.Links) else []
    return value and [value.version, value.count, *links]


def submit(writer, w):
    id, id2, time, condition, near = (int(w[key]) if key in w else None for key in ("id", "id2", "time", "ifv", "near"))
    once = w.get("once")
    return {
        "add": lambda: writer.add_object(w["type"], w["data"], home=w.get("home"), near=near, once=once),
        "put": lambda: writer.put_object(id, w["type"], w["data"], if_version=condition, once=once),
        "update": lambda: writer.update_object(id, w["data"], if_version=condition, once=once),
        "merge": lambda: writer.merge_object(id, w["data"], if_version=condition, once=once),
        "del": lambda: writer.delete_object(id, if_version=condition, once=once),
        "link": lambda: writer.add_link(id, w["type"], id2, time=time, data=w["data"], once=once),
        "unlink": lambda: writer.delete_link(id, w["type"], id2, once=once),
        "retype": lambda: writer.retype_link(id, w["type"], id2, w["to"], once=once),
    }[w["op"]]()


def outcome_of(value):
    if isinstance(value, BaseException):
        return {"e": f"{getattr(value, 'code', '') or type(value).__name__} {value}", "once": getattr(value, "once", None)}
    return [int(next(getattr(value, name) for name in ("id", "created", "found") if hasattr(value, name))), value.version]


async def answer(client, call):
    session = client.session(call.get("token"))
    if call["call"] == "read":
        values = await session.read(*map(query_of, call["items"]), fresh=call["fresh"], max_age_ms=call["max_age"] and int(call["max_age"]))
        return [*map(answer_of, values)], None
    if call["call"] == "plan":
        source = query_of(call["source"])
        page, *steps = await session.plan(source, liana.each(source).obj(), liana.each(source).count(call["type"]))
        return [answer_of(page), *([[id, answer_of(it)] for id, it in step.items()] for step in steps)], None
    if call["call"] == "changes":
        feed = await client.changes(call["cursor"], start="beginning", page_size=100)
        changes = [await anext(feed) for _ in range(int(call["count"]))]
        return [[c.op, c.id, c.type, c.version, c.id2, c.time, None if c.data is None else c.data.decode()] for c in changes], feed.cursor
    if call["call"] == "each":
        values = await asyncio.gather(*(submit(session, w) for w in call["ws"]), return_exceptions=True)
    else:
        collector = session.block() if call["call"] == "block" else session.batch()
        for w in call["ws"]:
            submit(collector, w)
        values = await (collector.commit(once=call.get("once")) if call["call"] == "block" else collector.send())
    return [*map(outcome_of, values)], session.token


async def reply(client, call):
    try:
        result, token = await answer(client, call)
    except Exception as error:
        result, token = outcome_of(error), None
    print(json.dumps([call["n"], result, token]), flush=True)


async def main():
    keys = {"password": os.environ["LIANA_PASSWORD"], "ssl": True, "ssl_ca_certs": os.environ["LIANA_CA"]} if "LIANA_CA" in os.environ else {}
    client, lines = liana.asyncio.Client(sys.argv[1], **keys), asyncio.StreamReader(2**24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        while line := await lines.readline():
            tasks.create_task(reply(client, json.loads(line)))
        os._exit(0)


asyncio.run(main())
