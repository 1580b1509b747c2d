#!/usr/bin/env python3
"""Measures and prints what a render costs in `make bench-fleet`.

fleet_cost.py watch DEV_FOLDER REGION FOLLOWERS UNIX_TIME SECONDS [PROXY_PID...]
    prints, as JSON, what the region's processes use for each second of that period
fleet_cost.py header
fleet_cost.py row BUILD SHAPE FOLLOWER_CORES USAGE REPORT
    prints one line of the table, from that JSON and the load generator's report
"""

import json
import os
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Each column's two lines of heading, and its width.
COLUMNS = [
    ("", "build", 7),
    ("", "shape", 7),
    ("fol-", "lowers", 6),
    ("ren-", "ders/s", 6),
    ("µs:", "servers", 7),
    ("fol-", "lowers", 6),
    ("", "leader", 6),
    ("prox-", "ies", 5),
    ("cli-", "ents", 5),
    ("renders", "/s/core", 7),
    ("", "on time", 8),
    ("p50", "ms", 5),
    ("p99", "ms", 5),
    ("", "hits", 5),
    ("pack-", "ets", 5),
    ("", "busy", 4),
    ("", "steal", 5),
]


def cpu_seconds(pids: list[int]) -> float:
    # The fields utime and stime of proc(5), counted from the end of the command's name.
    times = (Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13] for pid in pids)
    return sum(int(user) + int(kernel) for user, kernel in times) / TICKS_PER_SECOND


def stolen_seconds() -> float:
    """The time that the host has given to other machines, averaged over the cores."""
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND / (os.cpu_count() or 1)


def packets(ports: list[str]) -> int:
    """The TCP segments that the open connections to these ports have carried, in both directions."""
    wanted = " or ".join(f"sport = :{port}" for port in ports)
    listing = subprocess.check_output(["ss", "-tinH", "state", "established", f"( {wanted} )"], text=True)
    return sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", listing)))


def watch(folder: str, region: str, count: str, start: str, seconds: str, *proxies: str) -> str:
    nodes = tomllib.loads(Path(folder, "cluster.toml").read_text())["node"]
    here = [node for node in nodes if node["region"] == region]
    followers = [node for node in here if node["role"] == "follower"][: int(count)]
    leaders = [node for node in here if node["role"] == "leader"]
    ports = [node[port].rsplit(":", 1)[1] for node in followers for port in ("client", "cluster_client")]
    tiers = {
        tier: [int(Path(folder, node["name"], "pid").read_text()) for node in members]
        for tier, members in (("followers", followers), ("leaders", leaders))
    } | {"proxies": [int(pid) for pid in proxies]}

    def sample(moment: float) -> dict[str, float]:
        time.sleep(max(0, moment - time.time()))
        counters = {tier: cpu_seconds(pids) for tier, pids in tiers.items()}
        return counters | {"time": time.time(), "steal": stolen_seconds(), "packets": packets(ports)}

    # Listing the sockets takes a while, and must end before the load does.
    before, after = sample(int(start)), sample(int(start) + int(seconds) - 1)
    rates = {name: (after[name] - before[name]) / (after["time"] - before["time"]) for name in before}
    return json.dumps(rates | {"count": int(count), "region": region})


def quantile_ms(histogram: list[list[int]], share: float) -> float:
    rest = share * sum(count for _, count in histogram)
    return next(micros for micros, count in histogram if (rest := rest - count) <= 0) / 1000


def line(cells: list[str]) -> str:
    return " ".join(cell.rjust(width) for cell, (_, _, width) in zip(cells, COLUMNS, strict=True))


def header() -> str:
    return line([first for first, _, _ in COLUMNS]) + "\n" + line([second for _, second, _ in COLUMNS])


def row(build: str, shape: str, follower_cores: str, usage_file: str, report_file: str) -> str:
    usage, report = (json.loads(Path(file).read_text()) for file in (usage_file, report_file))
    for region, stats in report["regions"].items():
        if sum(count for _, count in stats["write_latency"]) < 0.999 * stats["writes"]:
            sys.exit(
                f"error: over 0.1% of the writes in {region} failed, so the servers did less than the job"
            )
    stats = report["regions"][usage["region"]]
    offered = sum(second["renders"] for second in stats["seconds"])
    # A plan's ref may be empty, so a render is counted for every ten items that were really read.
    reads = sum(stats["reads"])
    rate = reads / 10 / report["seconds"]
    if any(
        abs(count / reads - share) > 0.01
        for count, share in zip(stats["reads"], report["workload"]["mix"], strict=True)
    ):
        sys.exit("error: the mix of reads is more than 1% from the workload's")
    servers = usage["followers"] + usage["leaders"]
    clients = stats["load_generator_cpu_seconds"] / report["seconds"]
    costs = (servers, usage["followers"], usage["leaders"], usage["proxies"], clients)
    hits, misses = (sum(server[kind] for server in report["servers"].values()) for kind in ("hits", "misses"))
    return line(
        [build, shape, str(usage["count"]), f"{rate:.0f}"]
        + [f"{cores / rate * 1e6:.1f}" if cores else "-" for cores in costs]
        + [f"{rate / servers:.0f}", f"{sum(second['on_time'] for second in stats['seconds']) / offered:.3%}"]
        + [f"{quantile_ms(stats['latency'], share):.1f}" for share in (0.5, 0.99)]
        + [f"{hits / (hits + misses):.1%}", f"{usage['packets'] / rate:.2f}"]
        + [f"{usage['followers'] / int(follower_cores):.0%}", f"{usage['steal']:.1%}"]
    )


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["watch", *arguments]:
            print(watch(*arguments))
        case ["header"]:
            print(header())
        case ["row", *arguments]:
            print(row(*arguments))
        case _:
            sys.exit(__doc__)
