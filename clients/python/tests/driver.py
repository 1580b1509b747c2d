"""The Python client's driver for the scripted cases. clients/cases/README.md describes its input and output.

Its second argument is `blocking`, `gevent` or `asyncio`.
"""

import asyncio
import dataclasses
import inspect
import json
import sys

import liana
import liana.asyncio

TEXTS = {"type", "new_type", "inverse", "data", "home", "once", "space", "key", "cursor"}


def arguments(fields, **names):
    """Renames some fields, and gives the others their types."""
    fields = {name: it if name in TEXTS or isinstance(it, bool) else int(it) for name, it in fields.items()}
    if "timeout_ms" in fields:
        fields["timeout"] = fields.pop("timeout_ms") / 1000
    return {names.get(name, name): value for name, value in fields.items()}


def write(writer, call, **fields):
    names = {"id": "id1"} if "link" in call else {"data": "patch"} if call == "merge_object" else {}
    if call == "replace_links":
        links = [(int(it["id2"]), int(it["time"]), it["data"]) for it in fields.pop("links")]
        return writer.replace_links(links=links, **arguments(fields, **names))
    return getattr(writer, call)(**arguments(fields, **names))


def query(query, **fields):
    fields = arguments(fields, **({} if query == "obj" else {"id": "id1"}))
    return getattr(liana.query, query)(**positioned(fields))


def plan(steps):
    made = []
    for fields in steps:
        fields = {name: it for name, it in fields.items() if name != "quiet"}
        made.append(step(made, **fields) if "each" in fields else query(**fields))
    return [it for it, fields in zip(made, steps, strict=True) if "quiet" not in fields]


def step(earlier, query, each, skip=0, take=None, **fields):
    ids = liana.each(earlier[int(each) - 1], take and int(take), offset=int(skip))
    return getattr(ids, query)(**positioned(arguments(fields, id="id1")))


def positioned(fields):
    if "time" in fields and "id2" in fields:
        fields["after"] = liana.Link(fields.pop("id2"), fields.pop("time"), b"")
    return fields


async def settled(value):
    if inspect.isasyncgen(value):
        return [item async for item in value]
    return await value if inspect.isawaitable(value) else value


async def run(graph, session, call, queries=(), writes=(), steps=(), **fields):
    match call:
        case "define_link" | "link_types":
            return await settled(getattr(graph, call)(**arguments(fields)))
        case "scan_objects" | "scan_links":
            pages = list(await settled(getattr(graph, call)(**arguments(fields))))
            cursors = [page.cursor for page in pages] or [None]
            return [[item for page in pages for item in page.items], cursors[0], cursors[-1]]
        case "key_id":
            return liana.key_id(**fields)
        case "links":
            return list(await settled(session.links(**arguments(fields, id="id1"))))
        case "read":
            return await settled(session.read(*[query(**each) for each in queries], **arguments(fields)))
        case "plan":
            answers = await settled(session.plan(*plan(steps), **arguments(fields)))
            return [list(it.items()) if isinstance(it, dict) else it for it in answers]
        case "cursor":
            return (await settled(graph.changes(**arguments(fields)))).cursor
        case "changes":
            feed, changes = await settled(graph.changes(fields["cursor"])), []
            while len(changes) < int(fields["count"]):
                changes += [change[:4] for change in await settled(feed.poll())]
            return changes
        case "transaction" | "block" | "batch":
            collector = getattr(session, call)()
            for each in writes:
                write(collector, **each)
            send = collector.send if call == "batch" else collector.commit
            return list(map(result, await settled(send(**arguments(fields)))))
    return result(await settled(write(session, call, **fields)))


def result(value):
    return [value, 0] if type(value) is int else value


def plain(value):
    if isinstance(value, liana.LianaError):
        code = "TIMEOUT" if isinstance(value, liana.TimedOut) else value.code
        return {"error": code, "once": getattr(value, "once", None)}
    return value.decode() if isinstance(value, bytes) else dataclasses.astuple(value)


async def main(address, mode):
    graph = (liana.asyncio if mode == "asyncio" else liana).Client(address)
    for line in sys.stdin:
        call = json.loads(line)
        session = graph.session(call.pop("token"))
        try:
            reply = {"value": await run(graph, session, **call), "token": session.token}
        except liana.LianaError as error:
            reply = error
        print(json.dumps(reply, default=plain), flush=True)


if sys.argv[2] == "gevent":
    from gevent import monkey

    monkey.patch_all()
asyncio.run(main(*sys.argv[1:]))
