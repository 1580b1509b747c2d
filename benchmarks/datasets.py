#!/usr/bin/env python3
"""Imports two public data sets into an empty cluster, and compares every count and object with the files.

Usage: benchmarks/datasets.py FOLDER [HOST:PORT]

FOLDER holds deezer-hu/HU_edges.csv.gz (from GEMSEC), and snb-sf0.1/*.csv.gz (the output of the LDBC
Social Network generator at scale 0.1). The comparison uses none of Liana's code.
"""

import csv
import gzip
import json
import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

LIANA = Path(__file__).resolve().parent.parent / "target/release/liana"
PEOPLE = "snb-sf0.1/Person"
# File, delimiter, type, inverse, and whether the third column is a time.
LINKS = [
    ("deezer-hu/HU_edges", ",", "friend", "friend", False),
    ("snb-sf0.1/Person_knows_Person", "|", "knows", "knows", True),
    ("snb-sf0.1/Person_likes_Post", "|", "likes", "liked-by", True),
    ("snb-sf0.1/Person_likes_Comment", "|", "likes", "liked-by", True),
    ("snb-sf0.1/Post_hasCreator_Person", "|", "post-by", "posts", False),
    ("snb-sf0.1/Comment_hasCreator_Person", "|", "comment-by", "comments", False),
    ("snb-sf0.1/Comment_replyOf_Post", "|", "reply-to", "replies", False),
    ("snb-sf0.1/Comment_replyOf_Comment", "|", "reply-to", "replies", False),
]


def read_reply(stream):
    line = stream.readline()
    mark, rest = line[:1], line[1:-2]
    if mark == b"*":
        return [read_reply(stream) for _ in range(int(rest))]
    if mark == b"$":
        return None if rest == b"-1" else stream.read(int(rest) + 2)[:-2]
    return int(rest) if mark == b":" else sys.exit(f"the server said {line!r}")


def read_all(address, items):
    """Yields the reply to each item of READ."""
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as stream:
        for start in range(0, len(items), 1000):
            words = ["READ", *(str(word) for item in items[start : start + 1000] for word in item), "MAXAGE", "2000"]
            command = f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
            connection.sendall(command.encode())
            yield from read_reply(stream)


def main(folder, address="127.0.0.1:7379"):
    seconds, total = 0.0, 0

    def load(name, delimiter, *flags):
        nonlocal seconds, total
        path, began = Path(folder, f"{name}.csv.gz"), time.monotonic()
        subprocess.run([LIANA, "import", "--connect", address, "--delimiter", delimiter, *flags, path], check=True)
        seconds += time.monotonic() - began
        with gzip.open(path, "rt", encoding="utf-8") as file:
            header, *rows = csv.reader(file, delimiter=delimiter)
        total += len(rows)
        return header, rows

    header, people = load(PEOPLE, "|", "--objects", "person")
    counts = defaultdict(Counter)
    for name, delimiter, kind, inverse, timed in LINKS:
        _, rows = load(name, delimiter, "--links", kind, "--inverse", inverse, *(["--time", "3"] if timed else []))
        counts[kind].update(row[0] for row in rows)
        counts[inverse].update(row[1] for row in rows)
    print(f"\nImported {total:,} rows in {seconds:.1f} s: {total / seconds:,.0f} a second")

    time.sleep(2)  # So that MAXAGE covers the last write.
    found = read_all(address, [("OBJ", row[0]) for row in people])
    wrong = sum(not got or json.loads(got[2]) != dict(zip(header[1:], row[1:])) for row, got in zip(people, found))
    for kind, lists in counts.items():
        found = read_all(address, [("COUNT", id1, kind) for id1 in lists])
        wrong += sum(got[1] != count for count, got in zip(lists.values(), found))
    print(f"Compared {len(people):,} objects and {sum(map(len, counts.values())):,} counts: {wrong:,} differ")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else __doc__)
