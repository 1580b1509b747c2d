"""One workload of taobench.sh. Usage: taobench.py WORKLOAD atomic|plain ADDRESS CLUSTER_FOLDER

Each value names the request that wrote it, and each reply has a version. So a read shows its write.
"""

import graphlib
import itertools
import multiprocessing
import os
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from probes import cpu_seconds, metrics, nodes_in
from resp import Connection, Refusal
from taobench_workload import EDGE_TYPES, Edge, Key, Read, Workload, Write, value_of

NAME, READS, ADDRESS, FOLDER = sys.argv[1:]
SERVERS = {path.parent.name: int(path.read_text()) for path in Path(FOLDER).glob("*/pid")}
ROWS = int(os.environ.get("ROWS", 100_000))
REQUESTS = int(os.environ.get("REQUESTS", 1_000_000))
CLIENTS = int(os.environ.get("CLIENTS", 8))
PIPELINE = 100
ON_TIME_SECONDS = 0.1
RENDERS_PER_SECOND = 500

Answered = tuple[Read | Write, Any]
# For each key, the tag of the write that gave it each version.
Versions = dict[Key, dict[int, int]]


def send(requests: Sequence[Read | Write]) -> list[Any]:
    db, replies = Connection(ADDRESS), []
    for start in range(0, len(requests), PIPELINE):
        replies += db.attempt([request.commands for request in requests[start : start + PIPELINE]])
    return replies


def send_from_all_clients(requests: Sequence[Read | Write]) -> list[Answered]:
    """No request should fail: each condition is about a new id, or about a row that nothing deletes."""
    shares = [requests[client::CLIENTS] for client in range(CLIENTS)]
    with multiprocessing.Pool(CLIENTS) as pool:
        answered = list(zip(itertools.chain(*shares), itertools.chain(*pool.map(send, shares)), strict=True))
    refusals = [reply for _, reply in answered if isinstance(reply, Refusal)]
    assert not refusals, f"{len(refusals)} requests failed, the first with {refusals[0]}"
    return answered


def versions_of(answered: Iterable[Answered]) -> Versions:
    versions: Versions = defaultdict(dict)
    for write, reply in answered:
        if isinstance(write, Write):
            for key, (_, version, _) in zip(
                write.keys, reply if len(write.keys) > 1 else [reply], strict=True
            ):
                assert key is None or versions[key].setdefault(version, write.tag) == write.tag
    return versions


def checked_versions(read: Read, reply: Any, versions: Versions) -> Iterator[tuple[Key, int]]:
    for key, (version, type_or_count, found) in zip(read.keys, reply, strict=True):
        value = value_of(versions[key][version])
        if isinstance(key, Edge):
            assert (type_or_count, found[0][0], found[0][2]) == (1, key.id2, value), (key, found)
        else:
            assert (type_or_count, found) == ("row", value), (key, found)
        yield key, version


def check_that_writes_have_one_order(versions: Versions) -> None:
    order: graphlib.TopologicalSorter[int] = graphlib.TopologicalSorter()
    for of_key in versions.values():
        for (_, earlier), (_, later) in itertools.pairwise(sorted(of_key.items())):
            if earlier != later:
                order.add(later, earlier)
    order.prepare()


def check_final_state(versions: Versions) -> None:
    keys = list(versions)
    reads = [Read.of(keys[start : start + 20], "FRESH") for start in range(0, len(keys), 20)]
    for read, reply in send_from_all_clients(reads):
        assert isinstance(read, Read)
        assert all(version == max(versions[key]) for key, version in checked_versions(read, reply, versions))


def count_fractured_reads(answered: Iterable[Answered], versions: Versions) -> int:
    """Checks every read, and counts those that have one write of a transaction and lack another."""
    written: dict[int, dict[Key, int]] = defaultdict(dict)
    for key, of_key in versions.items():
        for version, tag in sorted(of_key.items()):
            written[tag][key] = version
    fractured = 0
    for read, reply in answered:
        if isinstance(read, Read):
            seen = dict(checked_versions(read, reply, versions))
            siblings = (
                sibling
                for key, version in seen.items()
                for sibling in written[versions[key][version]].items()
            )
            fractured += any(seen.get(key, version) < version for key, version in siblings)
    return fractured


def time_renders(renders: list[Read], stop: Event, results: "Queue[list[tuple[Answered, float]]]") -> None:
    """Each is timed from when it was due, so a slow one counts against those behind it too."""
    timed: list[tuple[Answered, float]] = []
    db, began = Connection(ADDRESS), time.monotonic()
    for number, render in enumerate(itertools.cycle(renders)):
        due = began + number / RENDERS_PER_SECOND
        if stop.wait(max(0, due - time.monotonic())):
            break
        timed.append(((render, db.attempt([render.commands])[0]), time.monotonic() - due))
    results.put(timed)


def cpu_of(role: str) -> float:
    return sum(cpu_seconds(pid) for name, pid in SERVERS.items() if role in name)


def main() -> None:
    Connection(ADDRESS).pipeline([f"LINK.DEFINE {type}" for type in EDGE_TYPES])
    workload = Workload(NAME, ROWS, ["ATOMIC"] if READS == "atomic" else [])
    loading = workload.loading()
    loaded = send_from_all_clients(loading)
    # This fills the follower's cache, and no read after it can lack a row.
    check_final_state(versions_of(loaded))
    requests = [workload.request(len(loading) + number) for number in range(REQUESTS)]
    renders = [workload.read(["obj_read", "edge_read"] * 5) for _ in range(10_000)]
    stop = multiprocessing.Event()
    results: Queue[list[tuple[Answered, float]]] = multiprocessing.Queue()
    multiprocessing.Process(target=time_renders, args=(renders, stop, results), daemon=True).start()
    before, follower_before, began = cpu_of(""), cpu_of("follower"), time.monotonic()
    answered = send_from_all_clients(requests)
    cpu, took = cpu_of("") - before, time.monotonic() - began
    follower_cpu = cpu_of("follower") - follower_before
    stop.set()
    timed = results.get()
    on_time = sum(wait <= ON_TIME_SECONDS and not isinstance(reply, Refusal) for (_, reply), wait in timed)
    answered += [render for render, _ in timed if not isinstance(render[1], Refusal)]
    [follower] = [address for role, address in nodes_in(f"{FOLDER}/cluster.toml") if role == "follower"]
    repeats = metrics(follower)["liana_atomic_repeats_total"]
    versions = versions_of(loaded + answered)
    fractured = count_fractured_reads(answered, versions)
    check_that_writes_have_one_order(versions)
    check_final_state(versions)
    assert READS == "plain" or fractured == 0, f"{fractured} atomic reads had part of a transaction"
    several = sum(isinstance(request, Read) and len(request.keys) > 1 for request, _ in answered)
    title = f"{NAME.upper()}, {READS}"
    print(f"{title}: {REQUESTS} requests in {took:.1f} s, and no wrong answer")
    print(f"{title}: of {several} reads of several items, {fractured} had part of a transaction")
    print(f"{title}: {repeats:.0f} of them took a second pass")
    print(f"{title}: {100 * on_time / len(timed):.2f}% of {len(timed)} reads of ten items were on time")
    print(f"{title}: {REQUESTS / cpu:.0f} requests/s/core, and {follower_cpu:.2f} s of the follower's CPU")


if __name__ == "__main__":
    main()
