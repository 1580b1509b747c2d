#!/usr/bin/env python3
"""The share of renders that are late while busy hosts starve several nodes of a region.

The region has 8 leaders and 12 followers of one thread each, and two copies. Every node loses some of its
time, and a *starved* node loses most of it. The clients and the proxies lose none. Each run has a new
cluster, and its number seeds the victims and their stops. Every answer is checked.

    ROWS      which nodes are starved                                             none both
                none       the control
                followers  five followers
                copies     two leaders that share shards
                both       all of those
              Four more rows have no noise, and give each leader one core:
                hot        one leader; one post is offered LIKES a second, 200,000 by default
                apart      the same, with four leaders and two copies
                lost       one leader; one of four followers dies for 15 s, and returns
                rolled     the same, but `liana roll` restarts all four. Give it a LENGTH of about 90
    SHAPES    `proxy` for plain Redis clients of `liana proxy`,                   proxy rust
              and `rust` for the Rust client
    EARLIER   another `liana`, whose runs alternate with this build's. It brings its own proxy and Rust client
    BUILDS    any of `earlier`, `present`, `paused`, which is this build with its balancing paused,
              and `cold`, which is this build without saved caches
    RUNS      how many, or a range such as 2-3                                    3
    RATE      renders/s; `lost` and `rolled` offer 70% of the highest             6000
    LENGTH    seconds, counted from the moment at which the starving begins       45
    USERS     the graph's size                                                    40000
    KEEP      a folder, to keep each run's logs and report in
    PORT      the first of a thousand ports                                       16000
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

from fleet_cost import quantile_ms, stolen_seconds
from noisy_cluster import Cluster, Layout, pinned
from noisy_hosts import ORDINARY, STARVED, noise

QUIET_ROWS = ("hot", "apart", "lost", "rolled")
ROWS = ("none", "followers", "copies", "both", *QUIET_ROWS)
# An application host is one proxy, or one thread with a Rust client.
RENDERS_PER_HOST = 1500
# The load begins this long after the load generator has begun to connect.
CONNECTING_SECONDS = 3
WARM_UP_SECONDS = 6
# The renders before and after this second are also counted apart, since taking work from a node takes time.
ONSET_SECONDS = 20
LOST_SECONDS = 15
# The usual hit rate is measured for this long before a roll.
USUAL_SECONDS = 5
FOUR_FOLLOWERS = Layout(leaders=1, followers=4, copies=1, shards=4)
MOST_LATE_IN_CONTROL = 0.0005

LIANA = os.environ.get("LIANA", f"{os.environ.get('CARGO_TARGET_DIR', 'target')}/release/liana")
PROGRAMS = {"earlier": os.environ.get("EARLIER", ""), "present": LIANA, "paused": LIANA, "cold": LIANA}
GRAPH = ["--users", os.environ.get("USERS", "40000")]
RATE, SECONDS = int(os.environ.get("RATE", "6000")), int(os.environ.get("LENGTH", "45"))
CPUS = sorted(os.sched_getaffinity(0))
CLIENT_CPUS = CPUS[-(len(CPUS) + 1) // 3 :]
SERVER_CPUS = CPUS[: -len(CLIENT_CPUS)]


class Trial(NamedTuple):
    row: str
    shape: str
    run: int
    build: str


def late(seconds: list[dict[str, int]]) -> float:
    return 1 - sum(it["on_time"] for it in seconds) / sum(it["renders"] for it in seconds) if seconds else 0


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def new_cluster(trial: Trial, layout: Layout) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        cluster = Cluster(PROGRAMS[trial.build], Path(folder), int(os.environ.get("PORT", "16000")), layout)
        cluster.cpus = dict.fromkeys(cluster.http, SERVER_CPUS)
        cluster.saved_cache = "none" if trial.build == "cold" else memory
        if trial.row in QUIET_ROWS:
            if len(SERVER_CPUS) <= layout.leaders:
                sys.exit(f"error: the row {trial.row} needs more cores")
            cluster.cpus = dict.fromkeys(cluster.followers, SERVER_CPUS[layout.leaders :])
            cluster.cpus |= {leader: [SERVER_CPUS[at]] for at, leader in enumerate(cluster.leaders)}
        try:
            cluster.start_all()
            if trial.build == "paused":
                cluster.call("reconfigure", "balancing", "off", "--connect", cluster.address)
            cluster.call("bench", "load", "--address", cluster.address, *GRAPH)
            yield cluster
        finally:
            cluster.kill(*cluster.processes)
            if keep := os.environ.get("KEEP"):
                kept = Path(keep, "-".join(map(str, trial)))
                shutil.copytree(folder, kept, ignore=shutil.ignore_patterns("*-*[0-9]"), dirs_exist_ok=True)


@contextmanager
def renders(cluster: Cluster, shape: str, rate: int = RATE, seconds: int = SECONDS) -> Iterator[int]:
    """Gives the Unix time at which the renders begin to count. Their report goes to the cluster's folder."""
    hosts = min(len(CLIENT_CPUS), -(-rate // RENDERS_PER_HOST))
    if shape == "proxy":
        proxies = [cluster.start_proxy(number, CLIENT_CPUS) for number in range(hosts)]
        command = [LIANA, "bench", "fleet", "--proxy", ",".join(proxies)]
    else:
        command = [cluster.liana, "bench", "fleet", "--rust-client"]
    start = int(time.time()) + 1
    command += ["--address", cluster.address, *GRAPH, f"--threads={hosts}", f"--rate={rate}"]
    command += [f"--start-at={start}", f"--warm-up={WARM_UP_SECONDS}", f"--seconds={seconds}"]
    command += [f"--json={cluster.folder}/report.json"]
    generator = subprocess.Popen(pinned(CLIENT_CPUS, *command), stdout=subprocess.DEVNULL)
    try:
        yield start + CONNECTING_SECONDS + WARM_UP_SECONDS
        if generator.wait() != 0:
            sys.exit("error: the load generator failed, or an answer was wrong")
    finally:
        generator.kill()
        generator.wait()
        cluster.kill(*(name for name in cluster.processes if name not in cluster.http))


def victims_of(trial: Trial, cluster: Cluster) -> list[str]:
    rng = random.Random(trial.run)
    followers, first = rng.sample(cluster.followers, 5), rng.choice(cluster.leaders)
    held = {leader: cluster.shards_of(leader) for leader in cluster.leaders}
    partner = max((len(held[it] & held[first]), it) for it in cluster.leaders if it != first)[1]
    copies = [first, partner]
    return {"none": [], "followers": followers, "copies": copies, "both": followers + copies}[trial.row]


def report_of(cluster: Cluster) -> Any:
    return json.loads((cluster.folder / "report.json").read_text())


def starve(trial: Trial) -> tuple[Any, str]:
    with new_cluster(trial, Layout(leaders=8, followers=12, copies=2, shards=32)) as cluster:
        victims = victims_of(trial, cluster)
        guests = [(cluster.processes[it], STARVED if it in victims else ORDINARY) for it in cluster.http]
        with renders(cluster, trial.shape) as start:
            with noise([(process, ORDINARY) for process, _ in guests], -trial.run):
                sleep_until(start)
            with noise(guests, trial.run):
                sleep_until(start + SECONDS)
        return report_of(cluster), ""


def like_one_post(trial: Trial) -> tuple[Any, str]:
    alone = Layout(leaders=1, followers=2, copies=1, shards=4)
    apart = Layout(leaders=4, followers=2, copies=2, shards=16)
    with new_cluster(trial, alone if trial.row == "hot" else apart) as cluster:
        post = [LIANA, "bench", "celebrity", "--address", cluster.address, "--liked=100"]
        subprocess.run([*post, "--load"], check=True, stdout=subprocess.DEVNULL)
        post += ["--renders=100", f"--likes={os.environ.get('LIKES', '200000')}", f"--seconds={SECONDS}"]
        with renders(cluster, trial.shape) as start:
            sleep_until(start)
            said = subprocess.check_output(pinned(CLIENT_CPUS, *post, "--no-metrics"), text=True)
        return report_of(cluster), re.findall(r"likes: +(\d+)/s", said)[0] + " likes/s saved, "


@cache
def highest_rate(shape: str) -> int:
    """The rate rises by a quarter at a time, for as long as this build is 99.9% on time."""
    with new_cluster(Trial("lost", shape, 0, "present"), FOUR_FOLLOWERS) as cluster:
        passed, rate = 0, RENDERS_PER_HOST * len(CLIENT_CPUS)
        while True:
            with renders(cluster, shape, rate, 3):
                pass
            if late(report_of(cluster)["regions"]["r"]["seconds"]) > 0.001:
                return passed or sys.exit(f"error: even {rate} renders/s were late")
            passed, rate = rate, rate * 5 // 4


def high_rate(shape: str) -> int:
    return RATE if "RATE" in os.environ else highest_rate(shape) * 70 // 100


def roll_followers(trial: Trial) -> tuple[Any, str]:
    rate = high_rate(trial.shape)
    with new_cluster(trial, FOUR_FOLLOWERS) as cluster:
        with renders(cluster, trial.shape, rate) as start:
            sleep_until(start)
            began = cluster.reads()
            sleep_until(start + USUAL_SECONDS)
            before = cluster.reads()
            command = [LIANA, "roll", "--print", "--role=follower", "--connect", cluster.address]
            with (cluster.folder / "roll.log").open("w") as log:
                with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as roll:
                    for line in roll.stdout or []:
                        cluster.restart(line.strip())
            took, after = time.time() - start - USUAL_SECONDS, cluster.reads()
            if roll.returncode != 0 or took + USUAL_SECONDS > SECONDS:
                sys.exit(f"error: the roll has failed, or its {took:.0f} s need a greater LENGTH")
        usual, rolling = (part["hit"] / part.total() for part in (before - began, after - before))
        # The quiet seconds after the roll would dilute its lateness.
        report = report_of(cluster)
        del report["regions"]["r"]["seconds"][USUAL_SECONDS + int(took) + 1 :]
        del report["regions"]["r"]["seconds"][:USUAL_SECONDS]
        return (
            report,
            f"{rate} renders/s, hits {usual:.2%} before and {rolling:.2%} in {took:.0f} s of rolling, ",
        )


def lose_follower(trial: Trial) -> tuple[Any, str]:
    rate = high_rate(trial.shape)
    with new_cluster(trial, FOUR_FOLLOWERS) as cluster:
        victim = random.Random(trial.run).choice(cluster.followers[1:])
        with renders(cluster, trial.shape, rate) as start:
            sleep_until(start + ONSET_SECONDS - LOST_SECONDS)
            cluster.kill(victim)
            sleep_until(start + ONSET_SECONDS)
            cluster.start(victim)
        return report_of(cluster), f"{rate} renders/s, "


def measure(trial: Trial) -> list[float]:
    """Prints one line, and returns the shares that were late: in all, during the onset, and after it."""
    began, stolen = time.monotonic(), stolen_seconds()
    faults = {"hot": like_one_post, "apart": like_one_post, "lost": lose_follower, "rolled": roll_followers}
    report, remark = faults.get(trial.row, starve)(trial)
    stats, servers = report["regions"]["r"], [it for it in report["servers"].values() if it]
    seconds = stats["seconds"]
    shares = [late(part) for part in (seconds, seconds[:ONSET_SECONDS], seconds[ONSET_SECONDS:])]
    hits, misses = (sum(server[kind] for server in servers) for kind in ("hits", "misses"))
    print(
        f"{trial.row} {trial.shape} {trial.build} {trial.run}:",
        *(f"{share:.3%}" for share in shares),
        f"late, {stats['failed']} failed,",
        f"p50 {quantile_ms(stats['latency'], 0.5):.0f} p99 {quantile_ms(stats['latency'], 0.99):.0f} ms,",
        f"{remark}misses {misses / max(1, hits + misses):.0%},",
        f"steal {(stolen_seconds() - stolen) / (time.monotonic() - began):.0%}",
        flush=True,
    )
    return shares


def chosen(variable: str, default: str, known: tuple[str, ...]) -> list[str]:
    words = os.environ.get(variable, default).split()
    if not words or not set(words) <= set(known):
        sys.exit(f"error: {variable} may hold {', '.join(known)}")
    return words


def main() -> None:
    if not SERVER_CPUS:
        sys.exit("error: this needs several cores")
    builds = tuple(build for build, program in PROGRAMS.items() if program)
    first, _, last = os.environ.get("RUNS", "3").rpartition("-")
    trials = product(
        chosen("ROWS", "none both", ROWS),
        chosen("SHAPES", "proxy rust", ("proxy", "rust")),
        range(int(first or 1), int(last) + 1),
        chosen("BUILDS", " ".join(builds[:-2]), builds),
    )
    print(f"Late in the whole run, in its first {ONSET_SECONDS} s, and after them:")
    worst: dict[tuple[str, str, str], list[float]] = {}
    for trial in map(Trial._make, trials):
        key, shares = (trial.row, trial.shape, trial.build), measure(trial)
        worst[key] = [max(pair) for pair in zip(shares, worst.get(key, shares), strict=True)]
    print("The worst runs:")
    for key, shares in worst.items():
        print(" ".join(key) + ":", *(f"{share:.3%}" for share in shares))
    if any(row == "none" and shares[0] > MOST_LATE_IN_CONTROL for (row, _, _), shares in worst.items()):
        sys.exit("error: the control was late too, so this machine is too busy to tell")


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    main()
