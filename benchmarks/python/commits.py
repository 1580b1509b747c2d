"""Times each kind of write from every region of a cluster. Usage: commits.py CLUSTER_FILE SECONDS"""

import random
import sys
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from resp import Connection, new_id

WRITERS_PER_REGION = 8


def post_with(link_type: str, post: int, links: int) -> list[str]:
    added = [f"LINK.ADD {new_id()} {link_type} {post}" for _ in range(links)]
    return ["MULTI", f"OBJ.PUT {post} post hello ONCE {new_id()}", *added, "EXEC"]


# The ids are random, so they lie in every region, except that a block's post is at home.
KINDS: dict[str, Callable[[int], list[str]]] = {
    "an object": lambda _: [f"OBJ.PUT {new_id()} post hello ONCE {new_id()}"],
    "a link with an inverse": lambda _: [f"LINK.ADD {new_id()} likes {new_id()} ONCE {new_id()}"],
    "a block with 20 links": lambda post: post_with("inbox", post, 20),
    "the same, with inverses": lambda post: post_with("likes", post, 20),
}


def write_until(end: float, address: str) -> list[tuple[str, float]]:
    """Returns each write's kind and milliseconds. Any error ends the measurement."""
    db, times = Connection(address), []
    post = db.pipeline(["OBJ.NEWID"])[0][0]
    while time.monotonic() < end:
        kind = random.choice(list(KINDS))
        commands, began = KINDS[kind](post), time.monotonic()
        db.pipeline(commands)
        times.append((kind, 1000 * (time.monotonic() - began)))
    return times


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        nodes = tomllib.load(file)["node"]
    addresses = list({node["region"]: node["client"] for node in nodes if "client" in node}.values())
    Connection(addresses[0]).pipeline(["LINK.DEFINE inbox", "LINK.DEFINE likes INVERSE liked_by"])
    time.sleep(2)
    end, writers = time.monotonic() + float(sys.argv[2]), addresses * WRITERS_PER_REGION
    by_kind = defaultdict(list)
    with ThreadPoolExecutor(len(writers)) as pool:
        for times in pool.map(lambda address: write_until(end, address), writers):
            for kind, took in times:
                by_kind[kind].append(took)
    for kind in KINDS:
        ranked = sorted(by_kind[kind])
        p50, p99 = ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100]
        print(f"{kind}: p50 {p50:.0f} ms, p99 {p99:.0f} ms, in {len(ranked)} writes")


main()
