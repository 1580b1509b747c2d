"""What these scripts share: a `liana dev` of three or five regions, and a proxy."""

import json
import tomllib

from harness import PORT, TMP, dev, fault, os, ready, spawn

PROXY = PORT + 1100


def start(*flags, rtt=60):
    "Returns each follower's client port."
    json.dump([[0 if i == j else rtt for j in range(3)] for i in range(3)], open(f"{TMP}/rtt.json", "w"))
    os.environ["LIANA_SAVED_CACHE"] = TMP
    small = ("--threads", 1, "--follower-memory", "32MiB", "--leader-memory", "32MiB")
    cluster = ready(
        spawn(
            [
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
            ],
            "dev.log",
        ),
        120,
    )
    assert cluster.ok, cluster.log()
    return followers()


def followers():
    nodes = tomllib.load(open(f"{TMP}/dev/cluster.toml", "rb"))["node"]
    return {
        node["name"]: int(node["client"].rsplit(":", 1)[1]) for node in nodes if node["role"] == "follower"
    }


def proxy(port):
    process = ready(spawn(["proxy", "--connect", f"127.0.0.1:{port}", "--port", PROXY], "proxy.log"))
    assert process.ok, process.log()
    return process


def must(*words):
    status, out = fault(*words)
    assert status == 0, f"set-up: {words}: {out}"


def start_world():
    "The five default regions, with their realistic round trips. Returns each follower's client port."
    dev()
    return followers()
