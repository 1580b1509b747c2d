"""Restores some of a run's backups into standalone servers, and records what each holds."""

import asyncio
import contextlib
import shutil

from faults import start_server, stop_server
from moments import PLACE
from wire import Log, code, connect, load


async def read_restored(log, port, name, queries, token):
    connection = await connect(log, {"name": "restored", "client": port}, "resp", "restored")
    for start in range(0, len(queries), 200):
        await connection.read(queries[start : start + 200], k="restored", backup=name)
    # The restored server is another cluster, so it must refuse the first one's token.
    await connection.raw("OBJ.GET", 1, "SESSION", token, k="bad input")
    connection.close()


@contextlib.contextmanager
def empty_server(cluster):
    """Yields the port of a new standalone server."""
    port, folder = cluster.port + 980, cluster.dev.parent
    ports = ["--port", port, "--http-port", port + 1, "--cluster-port", port + 2, "--peer-port", port + 3]
    command = [cluster.program, "serve", "--data", folder / "restored", "--memory", "128MiB", "--threads", 1]
    server = start_server(command + ports, folder / "restored.log", {})
    try:
        yield port
    finally:
        stop_server(server)
    shutil.rmtree(folder / "restored")


def record(cluster, history, queries, most):
    events = load(history, "steady*")
    backups = [event for event in events if event["k"] == "backup" and not event["status"]]
    token = next(event["r"][0][2] for event in events if event["k"] == "write" and not code(event["r"]))
    log, folder = Log(history / "restored.jsonl"), history.parent
    for backup in backups[:: -(len(backups) // -most) or 1]:
        name = backup["name"]
        place, *moment = (PLACE, "--until", backup["until"]) if "until" in backup else (name,)
        with empty_server(cluster) as port:
            cluster.must("restore", "--connect", f"127.0.0.1:{port}", folder / "backups" / place, *moment)
            asyncio.run(read_restored(log, port, name, queries, token))
    log.file.close()
