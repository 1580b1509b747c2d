"""The trials of transactions.sh. Usage: transactions.py CLUSTER_FILE [TRIAL...]"""

import itertools
import math
import multiprocessing
import os
import random
import sys
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from resp import Connection, Refusal, block, new_id, new_id_on

SHARDS = 20
LENGTH = float(os.environ.get("LENGTH", 30))
CLIENTS_PER_REGION = 10
LIKES_PER_SECOND = int(os.environ.get("LIKES", 2000))
PASSING_ERRORS = ("UNAVAILABLE", "UNKNOWN", "OVERLOADED")

T = TypeVar("T")
Kinds = dict[str, Callable[[], list[str]]]


def from_every_region(followers: list[str], client: Callable[[Connection], T]) -> list[T]:
    connections = [Connection(address) for address in followers * CLIENTS_PER_REGION]
    with ThreadPoolExecutor(len(connections)) as pool:
        return list(pool.map(client, connections))


def time_each_kind(followers: list[str], kinds: Kinds) -> None:
    """Any error ends the measurement."""

    def client(db: Connection) -> list[tuple[str, float]]:
        times, end = [], time.monotonic() + LENGTH
        while time.monotonic() < end:
            kind = random.choice(list(kinds))
            commands, began = kinds[kind](), time.monotonic()
            assert db.pipeline(commands)[-1][-1][0] == 1
            times.append((kind, 1000 * (time.monotonic() - began)))
        return times

    by_kind = defaultdict(list)
    for times in from_every_region(followers, client):
        for kind, took in times:
            by_kind[kind].append(took)
    for kind in kinds:
        ranked = sorted(by_kind[kind])
        p50, p99, mean = ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100], sum(ranked) / len(ranked)
        print(f"{kind}: mean {mean:.0f} ms, p50 {p50:.0f}, p99 {p99:.0f}, in {len(ranked)} blocks")


def waits(followers: list[str]) -> None:
    """The ids are random, so they lie in every region."""

    def objects_on(count: int, option: str) -> list[str]:
        shards = random.sample(range(SHARDS), count)
        first, second = new_id_on(shards[0], SHARDS), new_id_on(shards[-1], SHARDS)
        return block(f"OBJ.PUT {first} post a ONCE {new_id()} {option}", f"OBJ.PUT {second} post b")

    def pair(option: str) -> list[str]:
        one, other = new_id(), new_id()
        return block(f"LINK.CHECK {one} blocks {other} ABSENT {option}", f"LINK.ADD {one} follows {other}")

    kinds: Kinds = {
        "two shards, plain": lambda: objects_on(2, ""),
        "two shards, isolated": lambda: objects_on(2, "ISOLATED"),
        "one shard, plain": lambda: objects_on(1, ""),
        "one shard, isolated": lambda: objects_on(1, "ISOLATED"),
        "one pair, plain": lambda: pair(""),
        "one pair, isolated": lambda: pair("ISOLATED"),
    }
    time_each_kind(followers, kinds)


def busy_list(followers: list[str]) -> None:
    """The lists are all on one shard, so only the contention differs."""
    busy = new_id_on(0, SHARDS)

    def comment_on(post: int) -> list[str]:
        comment = new_id()
        return block(f"OBJ.PUT {comment} comment hi ISOLATED", f"LINK.ADD {post} comments {comment}")

    kinds: Kinds = {
        "a link to a list of its own": lambda: comment_on(new_id_on(0, SHARDS)),
        "a link to one busy list": lambda: comment_on(busy),
    }
    time_each_kind(followers, kinds)


def follows(followers: list[str]) -> None:
    for has_keys, address in itertools.product([False, True], followers):
        db, fan = Connection(address), new_id()
        blocks = [
            block(
                f"LINK.CHECK {fan} blocked_by {star} ABSENT" + f" ONCE {star}" * has_keys,
                f"LINK.ADD {fan} follows {star}",
                f"LINK.INCR {fan} tally 0 1",
            )
            for star in [new_id() for _ in range(50)]
        ]
        began = time.monotonic()
        made = sum(not isinstance(reply, Refusal) for reply in db.attempt(blocks))
        took = time.monotonic() - began
        counted = db.pipeline([f"LINK.GET {fan} tally 0 FRESH"])[0][2][0][1]
        name = "fifty pipelined follows" + " with ONCE" * has_keys
        print(f"{name}: {made} made and {counted} counted, in {took:.1f} s")


def decided(db: Connection, commands: list[str]) -> tuple[Any, int]:
    """Retries a block until it is made or refused. Returns the reply and the number of attempts."""
    attempts = 1
    while isinstance(reply := db.attempt([commands])[0], Refusal) and reply.code in PASSING_ERRORS:
        attempts += 1
    return reply, attempts


def transfers(followers: list[str]) -> None:
    """Each client moves 1 between two shards whose homes differ, once by increments and once by versions."""
    db = Connection(followers[0])
    payer, payee = new_id_on(0, SHARDS), new_id_on(SHARDS // 2 + 1, SHARDS)
    db.pipeline(
        [f"OBJ.PUT {payer} account 1000", f"OBJ.PUT {payee} account 0", f"LINK.INCR {payer} tally 0 1000"]
    )

    def by_increments(db: Connection) -> int:
        writes = f"LINK.INCR {payer} tally 0 -1 ISOLATED ONCE {new_id()}", f"LINK.INCR {payee} tally 0 1"
        reply, attempts = decided(db, block(*writes))
        assert reply[0][0] + reply[1][0] == 1000, reply
        return attempts

    def by_versions(db: Connection) -> int:
        attempts = 0
        while True:
            (version, _, has), (other_version, _, other_has) = db.pipeline(
                [f"READ OBJ {payer} OBJ {payee} FRESH"]
            )[0]
            pay = f"OBJ.UPDATE {payer} {int(has) - 1} IFVERSION {version} ISOLATED ONCE {new_id()}"
            receive = f"OBJ.UPDATE {payee} {int(other_has) + 1} IFVERSION {other_version}"
            reply, more = decided(db, block(pay, receive))
            attempts += more
            if not isinstance(reply, Refusal):
                return attempts
            assert reply.code == "CONFLICT", reply

    for name, transfer in ("increments", by_increments), ("versions", by_versions):
        began = time.monotonic()
        attempts = from_every_region(followers, transfer)
        took = time.monotonic() - began
        print(
            f"{len(attempts)} transfers by {name}: all made in {took:.1f} s, in up to {max(attempts)} tries"
        )
    left, received, counter = db.pipeline([f"READ OBJ {payer} OBJ {payee} LINK {payee} tally 0 FRESH"])[0]
    assert 1000 - int(left[2]) == int(received[2]) == counter[2][0][1] == len(attempts)


def paced(period: float) -> Iterator[float]:
    """Yields the time at which each turn was due, and waits for it if it is still to come."""
    due = time.monotonic() + random.uniform(0, period)
    end = time.monotonic() + LENGTH
    while max(due, time.monotonic()) < end:
        time.sleep(max(0, due - time.monotonic()))
        yield due
        due += period


def like(address: str, post: int, fans: range, likes_per_second: float) -> int:
    """Each connection sends ten likes every other second. Returns how many were made."""

    def client(db: Connection) -> int:
        db.pipeline(["CLIENT UNORDERED"])
        made = 0
        for _ in paced(2):
            likes = [
                block(f"OBJ.CHECK {post} EXISTS ONCE {new_id()}", f"LINK.ADD {next(ids)} likes {post}")
                for _ in range(10)
            ]
            made += sum(not isinstance(reply, Refusal) for reply in db.attempt(likes))
        return made

    ids, connections = iter(fans), [Connection(address) for _ in range(int(likes_per_second / 5))]
    with ThreadPoolExecutor(len(connections)) as pool:
        return sum(pool.map(client, connections))


def read_post(
    address: str, post: int, fans: range, likes_per_second: float, option: str
) -> list[tuple[float, bool, bool]]:
    """Returns each read's wait, whether its reader was liking the post, and whether it had half of that."""
    began = time.monotonic()

    def client(db: Connection) -> list[tuple[float, bool, bool]]:
        results = []
        for due in paced(0.2):
            # One reader in ten is a fan whose like is being made just now.
            is_liking = random.random() < 0.1
            me = fans[int((due - began) * likes_per_second)] if is_liking else new_id()
            items = f"OBJ {post} RANGE {post} liked_by 0 10 LINK {me} likes {post}"
            [reply] = db.attempt(
                [
                    [
                        f"READ {items} LINK {post} liked_by {me} {option}"
                        if is_liking
                        else f"READ {items} {option}"
                    ]
                ]
            )
            has_failed = isinstance(reply, Refusal) or any(isinstance(item, Refusal) for item in reply)
            is_torn = not has_failed and is_liking and bool(reply[2][2]) != bool(reply[3][2])
            results.append((math.inf if has_failed else time.monotonic() - due, is_liking, is_torn))
        return results

    with ThreadPoolExecutor(20) as pool:
        return list(itertools.chain(*pool.map(client, [Connection(address) for _ in range(20)])))


def hot_post(followers: list[str]) -> None:
    """Each region makes its share of the likes, and 100 reads a second."""
    rate = LIKES_PER_SECOND / len(followers)
    for option in "ATOMIC", "":
        post = new_id()
        Connection(followers[0]).pipeline([f"OBJ.PUT {post} post hot"])
        fans = [range(first, first + (1 << 20)) for first in [new_id() for _ in followers]]
        with multiprocessing.Pool(2 * len(followers)) as pool:
            regions = [(address, post, own, rate) for address, own in zip(followers, fans, strict=True)]
            liked = pool.starmap_async(like, regions, 1)
            reads = list(itertools.chain(*pool.starmap(read_post, [(*it, option) for it in regions], 1)))
            made = sum(liked.get())
        torn = sum(is_torn for _, _, is_torn in reads)
        assert not (option and torn), f"{torn} atomic reads had part of a like"
        print(f"{option or 'plain'} reads beside {made / LENGTH:.0f} likes a second: {torn} were torn")
        for name, of_fans in ("of other readers", False), ("of a fan who is liking it just then", True):
            waits = sorted(wait for wait, is_liking, _ in reads if is_liking == of_fans)
            on_time = 100 * sum(wait <= 0.1 for wait in waits) / len(waits)
            print(f"    {name}: {on_time:.2f}% of {len(waits)} on time, all in {1000 * waits[-1]:.0f} ms")


TRIALS = {
    "waits": waits,
    "busy-list": busy_list,
    "follows": follows,
    "transfers": transfers,
    "hot-post": hot_post,
}


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        followers = [node["client"] for node in tomllib.load(file)["node"] if "client" in node]
    types = [
        "comments",
        "tally",
        "likes INVERSE liked_by",
        "follows INVERSE followed_by",
        "blocks INVERSE blocked_by",
    ]
    Connection(followers[0]).pipeline([f"LINK.DEFINE {words}" for words in types])
    time.sleep(2)
    for trial in sys.argv[2:] or TRIALS:
        TRIALS[trial](followers)


main()
