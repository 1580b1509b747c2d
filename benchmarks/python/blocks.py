"""Times blocks against single writes from each region of a cluster. Usage: blocks.py CLUSTER_FILE ROUNDS"""

import statistics
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from resp import Connection, new_id

READERS = 500


def writes_of_each_kind(db):
    """Each kind's writes. Their ids are random, and so lie in every region, except that a post's home is this one."""

    def post_with(link_type):
        post = db.pipeline(["OBJ.NEWID"])[0][0]
        links = [f"LINK.ADD {new_id()} {link_type} {post}" for _ in range(READERS)]
        return [f"OBJ.PUT {post} post hello ONCE {post}", f"LINK.ADD {new_id()} posted {post}", *links]

    return {
        "one link with an inverse": [f"LINK.ADD {new_id()} likes {new_id()} ONCE key"],
        "post, author, 500 inboxes": post_with("inbox"),
        "the same, 500 with inverses": post_with("likes"),
    }


def time_writes(db, writes):
    """Returns the milliseconds until the acknowledgment. Every write must be new, and visible with its token."""
    began = time.perf_counter()
    replies = db.pipeline(writes) if len(writes) == 1 else db.pipeline(["MULTI", *writes, "EXEC"])[-1]
    took = 1000 * (time.perf_counter() - began)
    assert [reply[0] for reply in replies] == [1] * len(writes)
    links = [write.split() for write in writes if write.startswith("LINK.ADD")]
    items = " ".join(f"LINK {id1} {link_type} {id2}" for _, id1, link_type, id2, *_ in links)
    assert all(len(found[2]) == 1 for found in db.pipeline([f"READ {items} SESSION {replies[0][2]}"])[0])
    return took


def measure(address, rounds):
    db = Connection(address)
    times = {}
    for _ in range(rounds):
        for kind, writes in writes_of_each_kind(db).items():
            times.setdefault(kind, []).append(time_writes(db, writes))
    return times


def main():
    with open(sys.argv[1], "rb") as file:
        followers = {node["region"]: node["client"] for node in tomllib.load(file)["node"] if "client" in node}
    types = ["LINK.DEFINE inbox", "LINK.DEFINE posted INVERSE posted_by", "LINK.DEFINE likes INVERSE liked_by"]
    Connection(next(iter(followers.values()))).pipeline(types)
    with ThreadPoolExecutor(len(followers)) as pool:
        results = pool.map(lambda address: measure(address, int(sys.argv[2])), followers.values())
    for region, times in zip(followers, results):
        for kind, samples in times.items():
            print(f"{region:10} {kind:28} median {statistics.median(samples):5.0f} ms, slowest {max(samples):5.0f} ms")


if __name__ == "__main__":
    main()
