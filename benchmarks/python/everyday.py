"""The trials of benchmarks/measure/everyday.sh. Each checks its answers, and runs three times."""

import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from statistics import median

import liana
from liana import query

PROGRAM, ADDRESS, *TRIALS = sys.argv[1:]
RACES = 200
CAP = 400

home = liana.Client(ADDRESS)
ADDRESSES = {node.region: node.address for node in home.topology() if node.address}
GRAPHS = [liana.Client(address) for address in ADDRESSES.values()]
threads = ThreadPoolExecutor(50)


def new_id() -> int:
    return random.getrandbits(60) + 2**60


def timed(work: Callable[..., object], *arguments: object) -> float:
    began = time.monotonic()
    work(*arguments)
    return time.monotonic() - began


def flood(
    address: str, count: int, command: Callable[[int], bytes], rate: float = 1e9, window: int = 6000
) -> None:
    """Pipelines inline commands, faster than a client library could. Every one must succeed."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port))) as connection:
        began, sent, answered = time.monotonic(), 0, 0
        while answered < count:
            due = min(count, answered + window, int((time.monotonic() - began) * rate) + 1)
            connection.settimeout(30)
            connection.sendall(b"".join(map(command, range(sent, due))))
            sent = due
            time.sleep(0.005)
            connection.settimeout(0.005)
            with suppress(TimeoutError):
                replies = connection.recv(1 << 22)
                # Only an error has a space, and only the start of a write's reply has an asterisk.
                assert replies and b" " not in replies, replies[max(replies.find(b" ") - 20, 0) :][:200]
                answered += replies.count(b"*")


@contextmanager
def renders(seconds: int) -> Iterator[None]:
    flags = f"--address {ADDRESS} --users 1000 --rate 500 --warm-up 0 --seconds {seconds}".split()
    with subprocess.Popen([PROGRAM, "bench", "run", *flags], stdout=subprocess.PIPE, text=True) as bench:
        yield
        row = next(
            line.split() for line in bench.communicate()[0].splitlines() if line.split()[:1] == ["all"]
        )
    print(f"  meanwhile {row[1]} renders/s, {row[2]} on time, p99 {row[5]} ms")


def idle() -> None:
    with renders(15):
        print("With no other load:")


def like() -> None:
    def tap(pair: tuple[int, int], tag: str) -> bool:
        return (
            random.choice(GRAPHS)
            .session()
            .add_link(pair[0], "admires", pair[1], data=tag, if_absent=True)
            .created
        )

    pairs = [(new_id(), new_id()) for _ in range(RACES)]
    taps = [[threads.submit(tap, pair, tag) for tag in "ab"] for pair in pairs]
    winners = ["".join(tag for tag, it in zip("ab", both, strict=True) if it.result()) for both in taps]
    links = home.session().read(*(query.link(a, "admires", b) for a, b in pairs), fresh=True)
    right = sum(link.data.decode() == winner for link, winner in zip(links, winners, strict=True) if link)
    print(f"Double taps with one winner, whose data stays: {right} of {RACES}")


def blocking() -> None:
    def follow(graph: liana.Client, a: int, b: int, delay: float = 0) -> None:
        time.sleep(delay)
        writes = graph.session().block()
        writes.check_link(a, "blocked_by", b, exists=False)
        writes.add_link(a, "admires", b)
        with suppress(liana.Conflict):
            writes.commit()

    def block(graph: liana.Client, a: int, b: int, delay: float) -> None:
        time.sleep(delay)
        writes = graph.session().block()
        writes.add_link(b, "blocks", a)
        writes.delete_link(a, "admires", b)
        writes.commit()

    pairs = [(random.choice(GRAPHS), new_id(), new_id()) for _ in range(RACES)]
    races = [
        threads.submit(act, random.choice(GRAPHS), a, b, random.uniform(0, 0.5))
        for _, a, b in pairs
        for act in (follow, block)
    ]
    for race in races:
        race.result()
    left = sum(
        map(bool, home.session().read(*(query.link(a, "admires", b) for _, a, b in pairs), fresh=True))
    )
    # The other direction is not blocked, and has the same shards for both kinds of follow.
    plain = median(threads.map(lambda it: timed(it[0].session().add_link, it[2], "admires", it[1]), pairs))
    checked = median(threads.map(lambda it: timed(follow, it[0], it[2], it[1]), pairs))
    print(f"Blocked followers left: {left} of {RACES}")
    print(f"  a follow takes {plain * 1000:.0f} ms, and {checked * 1000:.0f} ms with its check")


def counter() -> None:
    id, seconds, rate = home.session().new_id(), 10, int(os.environ.get("RATE", 50_000)) // len(ADDRESSES)
    command = b"LINK.INCR %d views 1 1\r\n" % id
    with renders(seconds):
        began, reads = time.monotonic(), []
        floods = [
            threads.submit(flood, address, seconds * rate, lambda _: command, rate)
            for address in ADDRESSES.values()
        ]
        while not all(it.done() for it in floods):
            reads.append(timed(random.choice(GRAPHS).session().get, query.link(id, "views", 1)))
            time.sleep(0.01)
        took, sent = time.monotonic() - began, sum(it.result() or seconds * rate for it in floods)
        total = home.session().get(query.link(id, "views", 1), fresh=True)
        assert total and total.time == sent, (total, sent)
        print(
            f"One counter: {sent:,} increments, offered over {seconds} s, were all counted after {took:.1f} s"
        )
        print(f"  its readers: median {median(reads) * 1000:.1f} ms, slowest {max(reads) * 1000:.0f} ms")


def deliver(readers: Sequence[int], keep: int | None) -> None:
    batch, post = home.session().batch(), new_id()
    for reader in readers:
        batch.add_link(reader, "inbox", post, keep=keep)
    assert all(isinstance(result, liana.Put) for result in batch.send())


def fanout() -> None:
    first = new_id()
    plain, capped = range(first, first + 1000), range(first + 1000, first + 2000)
    flood(ADDRESS, 2000 * CAP, lambda n: b"LINK.ADD %d inbox %d\r\n" % (first + n // CAP, n), window=20_000)
    times = [(timed(deliver, plain, None), timed(deliver, capped, CAP)) for _ in range(5)]
    list(threads.map(deliver, [capped] * 5, [CAP] * 5))
    assert {
        it.count for it in home.session().read(*(query.count(id, "inbox") for id in capped), fresh=True)
    } == {CAP}
    print("To 1,000 full inboxes, plain/capped ms:", *(f"{a * 1000:.0f}/{b * 1000:.0f}" for a, b in times))
    print(f"To 20,000 inboxes, in one batch: {timed(deliver, range(first - 20_000, first), CAP):.2f} s")


def hot_inbox() -> None:
    def add(id: int, option: bytes, start: int, count: int) -> float:
        return timed(flood, ADDRESS, count, lambda n: b"LINK.ADD %d inbox %d%s\r\n" % (id, start + n, option))

    plain = home.session().new_id()
    lists = [(plain, b""), (home.session().new_id(near=plain), b" KEEP %d" % CAP)]
    for start, count in (0, 1_000_000), (1_000_000, 1000):
        print(
            f"{count:,} adds to one list, plain/capped s:",
            "/".join(f"{add(*it, start, count):.3f}" for it in lists),
        )
    assert home.session().get(query.count(lists[1][0], "inbox"), fresh=True).count == CAP


def stories() -> None:
    """Loads a million stories that all expire within one minute, and watches a sample of them."""
    count, first, start = 1_000_000, new_id(), time.monotonic() + 70

    def deadline(n: int) -> float:
        return start + 60 * n / count

    flood(
        ADDRESS,
        count,
        lambda n: (
            b"OBJ.PUT %d story hello TTL %d\r\n" % (first + n, 1 + 1000 * (deadline(n) - time.monotonic()))
        ),
        window=20_000,
    )
    time.sleep(start - time.monotonic())
    late = []
    with renders(60):
        for n in range(0, count, 997):
            time.sleep(max(deadline(n) - time.monotonic(), 0))
            while home.session().get(query.obj(first + n)):
                time.sleep(0.02)
            late.append(time.monotonic() - deadline(n))
        home.session().purge_object(first)
        print(
            f"A million expiries in a minute: a sample was gone at most {max(late):.1f} s after its deadlines"
        )


home.define_link("admires", inverse="admired-by")
home.define_link("blocks", inverse="blocked_by")
home.define_link("views")
home.define_link("inbox")
for trial in TRIALS:
    for _ in range(int(os.environ.get("RUNS", 3))):
        globals()[trial]()
