"""Puts a `liana proxy` in each region. It is held to the same checks as a follower, and is never away."""

import contextlib
import os
import subprocess
from typing import Any

import faults

FIRST_PORT = 990


def start_one(
    cluster: Any, follower: dict[str, Any], node: dict[str, Any], *flags: Any
) -> subprocess.Popen[bytes]:
    command = [
        cluster.program,
        "proxy",
        "--connect",
        f"127.0.0.1:{follower['client']}",
        "--port",
        node["client"],
    ]
    if "LIANA_CA" in os.environ:
        identity = os.path.join(os.path.dirname(os.environ["LIANA_CA"]), f"{follower['name']}.node")
        command += ["--tls-cert", identity, "--tls-key", identity]
    return faults.start_server([*command, *flags], cluster.dev.parent / f"{node['name']}.log", {})


def start(cluster: Any, followers: list[dict[str, Any]], stack: contextlib.ExitStack) -> list[dict[str, Any]]:
    """Returns the proxies as nodes of the plan. HTTP and the cluster port are those of a follower."""
    nodes = []
    for index, region in enumerate(cluster.regions):
        name, port = f"{region}-proxy", cluster.port + FIRST_PORT + index
        follower = next(node for node in followers if node["region"] == region)
        nodes.append({"name": name, "region": region, "client": port, "follower": follower})
        stack.callback(faults.stop_server, start_one(cluster, follower, nodes[-1], "--threads", 2))
    return nodes
