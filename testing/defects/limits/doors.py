"""A `liana dev` of three regions, and proxies in its region `a`."""

import json
import tomllib

from harness import PORT, TMP, Err, fault, os, ready, spawn

CONTROL = bool(os.environ.get("CONTROL"))
PROXY = PORT + 1100
MAX = 2**63 - 1


def start(*flags, rtt=40, memory="64MiB", leader_memory="64MiB"):
    "Returns each node's table of the cluster file, by name, with `port` and `http_port` for a follower."
    json.dump([[0 if i == j else rtt for j in range(3)] for i in range(3)], open(f"{TMP}/rtt.json", "w"))
    os.environ["LIANA_SAVED_CACHE"] = TMP
    small = ("--threads", 1, "--follower-memory", memory, "--leader-memory", leader_memory)
    args = [
        "dev",
        "--dir",
        f"{TMP}/dev",
        "--port",
        PORT,
        "--regions",
        "a,b,c",
        "--rtt",
        f"{TMP}/rtt.json",
        *small,
        *flags,
    ]
    cluster = ready(spawn(args, "dev.log"), 120)
    assert cluster.ok, cluster.log()
    nodes = {it["name"]: it for it in tomllib.load(open(f"{TMP}/dev/cluster.toml", "rb"))["node"]}
    for it in nodes.values():
        it["http_port"] = int(it["http"].rsplit(":", 1)[1])
        if it["role"] == "follower":
            it["port"] = int(it["client"].rsplit(":", 1)[1])
    return nodes


def proxy(*ports, port=PROXY, flags=(), **kw):
    seeds = ",".join(f"127.0.0.1:{it}" for it in ports)
    process = ready(spawn(["proxy", "--connect", seeds, "--port", port, *flags], f"proxy-{port}.log", **kw))
    assert process.ok, process.log()
    return process


def must(*words):
    status, out = fault(*words)
    assert status == 0, f"set-up: {words}: {out}"


def errors_in(reply):
    if isinstance(reply, Err):
        return [reply]
    return [error for part in reply for error in errors_in(part)] if isinstance(reply, list) else []
