"""Scans, `LINK.REPLACE`, the feed, and the options of reads. test_contract.py says how to run these."""

import pytest
from test_contract import LIKES, Client, link_types, new_id, new_name  # noqa: F401
from test_everyday_writes import block, feed_from


@pytest.fixture
def db():
    return Client()


def scan(db, command, kind, parts=1, count=1000):
    items = []
    for part in range(parts):
        cursor = 0
        while cursor is not None:
            cursor, page = db(command, kind, cursor, "COUNT", count, "PART", part, parts)
            assert len(page) <= count
            items += page
    return items


def test_the_parts_of_a_scan_give_each_item_once_in_pages_of_at_most_count(db):
    kind, first = new_name(), new_id()
    assert db("LINK.DEFINE", kind) == b"OK"
    version = db.write("OBJ.PUT", first, kind, "x")[1]
    db.bulk([("LINK.ADD", first + n % 2, kind, n, "TIME", n) for n in range(20)])
    assert scan(db, "OBJ.SCAN", kind) == [[first, version, b"x"]]
    assert sorted(scan(db, "LINK.SCAN", kind, 3, 4)) == sorted([first + n % 2, n, n, b""] for n in range(20))


def test_a_replacement_is_in_the_feed_as_its_links_and_an_unlink_for_each_that_goes(db):
    a = new_id()
    db.write("LINK.REPLACE", a, LIKES, 2, 1, 5, "gone", 2, 6, "kept")
    had, version, _ = db.write("LINK.REPLACE", a, LIKES, 2, 2, 6, "kept", 3, 7, "new")
    assert had == 2 and db.links(a, LIKES) == [[3, 7, b"new"], [2, 6, b"kept"]]
    changes = sorted((at, op, int(id2)) for at, op, _, _, id2, *_ in feed_from(db, a, version))
    assert changes == [(version, b"link", 2), (version, b"link", 3), (version, b"unlink", 1)]


def test_a_connection_reads_its_own_write_from_the_feed(db):
    a = new_id()
    stream = f"changes:{db('LOCATE', a)[0]}"
    before = db("XINFO", "STREAM", stream)[b"last-generated-id"]
    put, entries = db.pipeline(("OBJ.PUT", a, "post", "x"), ("XREAD", "STREAMS", stream, before))
    versions = [int(at.split(b"-")[0]) for at, fields in entries[stream.encode()] if int(fields[3]) == a]
    assert versions == [put[1]]


def test_a_merged_token_a_version_and_an_atomic_read_each_show_their_writes(db):
    a, b = new_id(), new_id()
    first, second = block(db, ("OBJ.PUT", a, "post", "a", "ISOLATED"), ("OBJ.PUT", b, "post", "b"))
    both = [[first[1], b"post", b"a"], [second[1], b"post", b"b"]]
    reader, read = Client(), ("READ", "OBJ", a, "OBJ", b)
    assert reader(*read, "SESSION", reader("SESSION.MERGE", first[2], second[2])) == both
    assert Client()("OBJ.GET", a, "UPTO", first[1]) == both[0]
    *objects, marks = Client()(*read, "ATOMIC", "FRESH", "WATERMARKS")
    assert objects == both
    assert dict(zip(marks[::3], marks[1::3], strict=True)) == {a: first[1], b: second[1]}
    assert all(mark >= version for version, mark in zip(marks[1::3], marks[2::3], strict=True))
