"""Isolated blocks, `OBJ.CHECK` and `LIMIT`. test_contract.py says how to run these."""

import random

import pytest
from test_contract import (
    BLOCKERS,
    BLOCKS,
    FANS,
    FOLLOWS,
    LIKES,
    MAX,
    Client,
    eventually,
    link_types,  # noqa: F401
    new_id,
    new_name,
    results,
)
from test_everyday_writes import block, everywhere


@pytest.fixture
def db():
    return Client()


def race(clients, blocks):
    """Sends each client its block before any reply is read. A block that misses its turn is sent again."""
    keyed = [[(*first, "ONCE", new_name()), *others] for first, *others in blocks]
    for client, commands in zip(clients, keyed, strict=True):
        for command in [("MULTI",), *commands, ("EXEC",)]:
            client.send(command)
    replies = [
        [client.receive() for _ in range(len(it) + 2)][-1] for client, it in zip(clients, keyed, strict=True)
    ]
    for _ in range(5):
        for at, reply in enumerate(replies):
            if reply in ("UNAVAILABLE", "OVERLOADED", "UNKNOWN"):
                replies[at] = block(clients[at], *keyed[at])
    return replies


def data_of(db, ids):
    return [it and it[2] for it in db("READ", *(word for id in ids for word in ("OBJ", id)), "FRESH")]


def test_racing_blocks_leave_no_mixture(db):
    clients = random.sample(everywhere(db), 2)
    for _ in range(10):
        ids = [new_id() for _ in range(6)]
        blocks = [
            [("OBJ.PUT", id, "wall", colour, "ISOLATED") for id in random.sample(ids, 6)] for colour in "ab"
        ]
        assert sorted(results(reply) for reply in race(clients, blocks)) == [[0] * 6, [1] * 6]
        assert data_of(db, ids) in ([b"a"] * 6, [b"b"] * 6)


def test_of_two_blocks_that_check_what_the_other_writes_one_is_refused(db):
    clients = random.sample(everywhere(db), 2)
    for _ in range(10):
        ids = [new_id(), new_id()]
        blocks = [
            [("OBJ.CHECK", other, "ABSENT"), ("OBJ.PUT", me, "leave", "x")] for me, other in (ids, ids[::-1])
        ]
        assert race(clients, blocks).count("CONFLICT") == 1
        assert data_of(db, ids).count(None) == 1


def test_conditions_may_be_on_any_shards_and_one_that_fails_stops_all(db):
    ids, fan = [new_id() for _ in range(8)], new_id()
    versions = [db.write("OBJ.PUT", id, "post", "{}")[1] for id in ids]
    updates = [("OBJ.UPDATE", id, "[]", "IFVERSION", it) for id, it in zip(ids, versions, strict=True)]
    like = [("LINK.CHECK", fan, BLOCKERS, ids[0], "ABSENT"), ("LINK.ADD", fan, FOLLOWS, ids[1])]
    for failing in [
        ("OBJ.CHECK", ids[3], "VERSION", versions[3]),
        ("OBJ.CHECK", ids[3], "ABSENT"),
        ("OBJ.CHECK", fan, "EXISTS"),
        ("LINK.CHECK", ids[1], FANS, fan, "ABSENT"),
        ("LINK.CHECK", ids[2], BLOCKS, fan, "EXISTS"),
    ]:
        assert block(db, *updates, *like, failing) == "CONFLICT"
    assert data_of(db, ids) == [b"{}"] * 8 and db("LINK.COUNT", ids[1], FANS, "FRESH") == [0, 0]
    checks = [
        ("OBJ.CHECK", ids[0], "version", versions[0]),
        ("OBJ.CHECK", fan, "VERSION", 0, "ONCE", new_name()),
    ]
    replies = block(db, *checks, *updates, *like, ("OBJ.CHECK", ids[0], "EXISTS"))
    assert results(replies) == [1, 0, *[1] * 8, 0, 1, 1] and [replies[at][1] for at in (0, 1, -1)] == [0] * 3
    retried = block(db, *checks, *updates, *like, ("OBJ.CHECK", ids[0], "EXISTS"))
    assert [reply[:2] for reply in retried] == [reply[:2] for reply in replies]
    for other in everywhere(db):
        assert other("LINK.COUNT", ids[1], FANS, "SESSION", replies[0][2])[1] == 1
        assert other("OBJ.GET", ids[7], "SESSION", replies[0][2])[2] == b"[]"


@pytest.mark.parametrize("kind", [LIKES, FANS])
def test_a_limit_admits_that_many_of_those_who_race(db, kind):
    clients, group = (everywhere(db) * 2)[:4], new_id()
    replies = race(clients, [[("LINK.ADD", group, kind, new_id(), "LIMIT", 3)] for _ in clients])
    assert replies.count("CONFLICT") == 1
    _, count, [[member, *_], *_] = db("LINK.RANGE", group, kind, 0, 10, "FRESH")
    newcomer = ("LINK.ADD", group, kind, new_id(), "LIMIT", 3)
    assert count == 3 and db(*newcomer) == "CONFLICT"
    assert db.write("LINK.ADD", group, kind, member, "LIMIT", 1)[0] == 0
    assert block(db, newcomer, ("LINK.DEL", group, kind, member)) == "CONFLICT"
    assert results(block(db, ("LINK.DEL", group, kind, member), newcomer)) == [1, 1]
    assert db.write("LINK.ADD", group, kind, member, "NX", "LIMIT", MAX)[0] == 1


def test_a_purge_deletes_every_link_that_was_added_while_its_object_existed(db):
    clients = (everywhere(db) * 2)[:4]
    for _ in range(5):
        post, fans = new_id(), [new_id() for _ in clients]
        db.write("OBJ.PUT", post, "post", "")
        for client, fan in zip(clients, fans, strict=True):
            for command in [
                ("MULTI",),
                ("OBJ.CHECK", post, "EXISTS"),
                ("LINK.ADD", fan, FOLLOWS, post),
                ("EXEC",),
            ]:
                client.send(command)
        db.write("OBJ.PURGE", post)
        for client in clients:
            reply = [client.receive() for _ in range(4)][-1]
            assert reply == "CONFLICT" or results(reply) == [1, 1]
        counts = ["COUNT", post, FANS, *(word for fan in fans for word in ("COUNT", fan, FOLLOWS))]
        eventually(lambda counts=counts: not any(count for _, count in db("READ", *counts, "FRESH")))


def test_bad_checks_and_limits_change_nothing(db):
    a = new_id()
    add = ("LINK.ADD", a, LIKES, 1)
    for bad in [
        ("OBJ.CHECK", a),
        ("OBJ.CHECK", a, "PERHAPS"),
        ("OBJ.CHECK", a, "VERSION"),
        ("OBJ.CHECK", a, "VERSION", -1),
        ("OBJ.CHECK", a, "EXISTS", "IFVERSION", 0),
        *((*add, "LIMIT", limit) for limit in (0, -1, MAX + 1, "")),
        (*add, "LIMIT", 1, "KEEP", 1),
        (*add, "LIMIT", 1, "LIMIT", 1),
        (*add, "ISOLATED", "ISOLATED"),
        ("LINK.DEL", a, LIKES, 1, "LIMIT", 1),
    ]:
        assert db(*bad) == "ERR" and block(db, add, bad) == "EXECABORT"
    assert db("OBJ.CHECK", a, "ABSENT") == "ERR"
    assert block(db, (*add, "ISOLATED"), ("OBJ.PURGE", a)) == "EXECABORT"
    assert db("LINK.COUNT", a, LIKES, "FRESH") == [0, 0]
    assert db.write(*add, "ISOLATED")[0] == 1
