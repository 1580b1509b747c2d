"""One workload of taobench.sh. Usage: taobench.py WORKLOAD ADDRESS PID...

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
from typing import Any

from probes import cpu_seconds
from resp import Connection, Refusal
from taobench_workload import EDGE_TYPES, Edge, Key, Read, Workload, Write, value_of

NAME, ADDRESS, *SERVERS = sys.argv[1:]
ROWS = int(os.environ.get("ROWS", 100_000))
REQUESTS = int(os.environ.get("REQUESTS", 1_000_000))
CLIENTS = int(os.environ.get("CLIENTS", 8))
PIPELINE = 100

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


def main() -> None:
    Connection(ADDRESS).pipeline([f"LINK.DEFINE {type}" for type in EDGE_TYPES])
    workload = Workload(NAME, ROWS)
    loading = workload.loading()
    loaded = send_from_all_clients(loading)
    # This fills the follower's cache, and no read after it can lack a row.
    check_final_state(versions_of(loaded))
    requests = [workload.request(len(loading) + number) for number in range(REQUESTS)]
    before, began = sum(map(cpu_seconds, SERVERS)), time.monotonic()
    answered = send_from_all_clients(requests)
    cpu, took = sum(map(cpu_seconds, SERVERS)) - before, time.monotonic() - began
    versions = versions_of(loaded + answered)
    fractured = count_fractured_reads(answered, versions)
    check_that_writes_have_one_order(versions)
    check_final_state(versions)
    several = sum(isinstance(request, Read) and len(request.keys) > 1 for request in requests)
    print(f"{NAME.upper()}: {REQUESTS} requests in {took:.1f} s, and no wrong answer")
    print(f"{NAME.upper()}: {fractured} of {several} reads of several items had part of a transaction")
    print(f"{NAME.upper()}: {REQUESTS / cpu:.0f} requests/s/core")


if __name__ == "__main__":
    main()
