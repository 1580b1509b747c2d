"""Conditions, counters, caps and expiry. test_contract.py says how to run these."""

import random
from time import monotonic, sleep

import pytest
from test_contract import (
    BLOCKERS,
    BLOCKS,
    FANS,
    FOLLOWS,
    LIKES,
    MAX,
    SAVED,
    Client,
    at_each,
    eventually,
    in_order,
    link_types,  # noqa: F401
    new_id,
    new_name,
    results,
)


@pytest.fixture
def db():
    return Client()


def block(db, *commands):
    return db.pipeline(("MULTI",), *commands, ("EXEC",))[-1]


def everywhere(db):
    return [Client(node[3].decode()) for node in db("TOPOLOGY") if node[3] for _ in range(2)]


def feed_from(db, id, version):
    """The fields of the id's changes, each with its version."""
    entries = db("XRANGE", f"changes:{db('LOCATE', id)[0]}", version, "+")
    return [(int(at.split(b"-")[0]), *fields[1::2]) for at, fields in entries if int(fields[3]) == id]


@pytest.mark.parametrize("kind", [LIKES, FOLLOWS])
def test_nx_has_one_winner_whose_time_and_data_stay(db, kind):
    a, b, clients = new_id(), new_id(), everywhere(db)
    for n, client in enumerate(clients):
        client.send(("LINK.ADD", a, kind, b, "nx", "TIME", n, "DATA", n))
    replies = [client.receive() for client in clients]
    assert sum(results(replies)) == 1 and len({reply[1] for reply in replies}) == 1
    winner = results(replies).index(1)
    for client in clients:
        assert client.links(a, kind) == [[b, winner, b"%d" % winner]]
        assert kind == LIKES or client.links(b, FANS) == [[a, winner, b"%d" % winner]]


def test_nx_does_not_save_a_link_from_a_purge(db):
    a = new_id()
    db.bulk([("LINK.ADD", a, LIKES, n) for n in range(3000)])
    db.write("LINK.CLEAR", a, LIKES)
    is_new = db.write("LINK.ADD", a, LIKES, 2999, "NX")[0]
    eventually(lambda: db("LINK.COUNT", a, LIKES)[1] == is_new)


def test_an_increment_keeps_the_data_and_stops_at_both_ends(db):
    a = new_id()
    assert db.write("LINK.INCR", a, LIKES, 1, -5)[0] == 0
    db.write("LINK.ADD", a, LIKES, 2, "TIME", 10, "DATA", "kept")
    replies = db.pipeline(*(("LINK.INCR", a, LIKES, 2, delta) for delta in (5, 0, MAX, 1, -MAX - 1, 7)))
    assert results(replies) == [15, 15, MAX, MAX, 0, 7]
    assert len({reply[1] for reply in replies}) == 6
    assert db.links(a, LIKES) == [[2, 7, b"kept"], [1, 0, b""]]
    version = replies[-1][1]
    entry = (version, b"link", b"%d" % a, LIKES.encode(), b"2", b"7", b"kept")
    eventually(lambda: feed_from(db, a, version) == [entry])


def test_increments_from_every_follower_count_once_each(db):
    a, clients = new_id(), everywhere(db)
    assert sorted(results(at_each(clients, "LINK.INCR", a, LIKES, 1, 1))) == [*range(1, len(clients) + 1)]
    retried = ("LINK.INCR", a, LIKES, 1, 1, "ONCE", new_name())
    assert results([db(*retried), db(*retried)]) == [len(clients) + 1] * 2


def test_keep_deletes_at_most_sixteen_links_in_the_step_of_its_add(db):
    a = new_id()
    db.bulk([("LINK.ADD", a, LIKES, n, "TIME", n) for n in range(1, 21)])
    is_new, version, _ = db.write("LINK.ADD", a, LIKES, 0, "TIME", 0, "KEEP", 1)
    assert is_new == 1 and [link[0] for link in db.links(a, LIKES)] == [20, 19, 18, 17, 16]
    expected = [(version, b"link", 0), *((version, b"unlink", n) for n in range(16))]
    eventually(lambda: [(it[0], it[1], int(it[4])) for it in feed_from(db, a, version)] == expected)


@pytest.mark.parametrize(("keep", "size"), [(3, 0), (64, 0), (10, 800), (300, 5)])
def test_a_capped_list_agrees_with_a_model_among_other_writes(db, keep, size):
    a, rng, model, commands, expected = new_id(), random.Random(keep), {}, [], []
    for n in range(1500):
        id2, time, data = (
            rng.randrange(3 * keep),
            rng.choice([n, n, rng.randrange(n + 1)]),
            b"x" * rng.randint(0, size),
        )
        verb = rng.choice(["KEEP"] * 5 + ["ADD", "ADD", "DEL", "INCR"])
        if verb == "DEL":
            commands.append(("LINK.DEL", a, LIKES, id2))
            expected.append(int(bool(model.pop(id2, None))))
        elif verb == "INCR":
            commands.append(("LINK.INCR", a, LIKES, id2, delta := rng.randint(-300, 300)))
            link = model.setdefault(id2, [id2, 0, b""])
            link[1] = max(link[1] + delta, 0)
            expected.append(link[1])
        else:
            cap = ("KEEP", keep) if verb == "KEEP" else ()
            commands.append(("LINK.ADD", a, LIKES, id2, "TIME", time, "DATA", data, *cap))
            expected.append(int(id2 not in model))
            model[id2] = [id2, time, data]
            for link in in_order(model.values())[keep:][-16:] if cap else ():
                del model[link[0]]
        if len(commands) == 250:
            assert results(db.pipeline(*commands)) == expected
            assert db.links(a, LIKES) == in_order(model.values())
            commands, expected = [], []


def test_a_failed_check_stops_its_whole_block(db):
    a, b, post = new_id(), new_id(), new_id()
    guarded = [
        ("OBJ.PUT", post, "post", ""),
        ("LINK.CHECK", a, BLOCKERS, b, "absent"),
        ("LINK.ADD", a, FOLLOWS, b),
    ]
    db.write("LINK.ADD", b, BLOCKS, a)
    assert block(db, *guarded) == "CONFLICT"
    assert db("OBJ.GET", post, "FRESH") is None and db("LINK.COUNT", a, FOLLOWS, "FRESH") == [0, 0]
    for side in [(a, BLOCKERS, b), (b, BLOCKS, a)]:
        assert block(db, ("LINK.CHECK", *side, "EXISTS"))[0][:2] == [1, 0]
        retried = ("LINK.CHECK", *side, "EXISTS", "ONCE", new_name())
        assert [block(db, retried)[0][:2] for _ in range(2)] == [[1, 0]] * 2
    db.write("LINK.DEL", b, BLOCKS, a)
    assert results(block(db, *guarded)) == [1, 0, 1]


def test_a_check_sees_the_earlier_writes_of_its_block(db):
    a = new_id()
    db.bulk([("LINK.ADD", a, LIKES, n, "TIME", n) for n in range(100)])
    writes = [
        ("LINK.INCR", a, LIKES, 0, 50),
        ("LINK.ADD", a, LIKES, 100, "KEEP", 99),
        ("LINK.RETYPE", a, LIKES, 3, SAVED),
        ("LINK.RETYPE", a, LIKES, 2, SAVED),
    ]
    present, absent = [(LIKES, 0), (LIKES, 100), (SAVED, 3)], [(LIKES, 1), (LIKES, 3), (SAVED, 2)]
    for links, wrong in (present, "ABSENT"), (absent, "EXISTS"):
        for link in links:
            assert block(db, *writes, ("LINK.CHECK", a, *link, wrong)) == "CONFLICT"
    checks = [
        ("LINK.CHECK", a, *link, "EXISTS" if link in present else "ABSENT") for link in present + absent
    ]
    assert results(block(db, *writes, *checks)) == [50, 1, 1, 0, 1, 1, 1, 0, 0, 0]


def test_a_check_of_a_link_with_an_inverse_goes_with_any_other_condition(db):
    a = db.write("OBJ.NEWID")[0]
    b, c = (db.write("OBJ.NEWID", "NEAR", a)[0] for _ in range(2))
    check = ("LINK.CHECK", a, FOLLOWS, b, "ABSENT")
    assert results(block(db, check, ("LINK.CHECK", b, BLOCKS, a, "ABSENT"))) == [0, 0]
    for other in [
        ("LINK.CHECK", a, FOLLOWS, c, "ABSENT"),
        ("LINK.CHECK", a, LIKES, b, "ABSENT"),
        ("OBJ.DEL", a, "IFVERSION", 0),
    ]:
        assert results(block(db, check, other)) == results(block(db, other, check)) == [0, 0]


def test_bad_input_changes_nothing(db):
    a = new_id()
    for name, kind, *rest in [
        ("CHECK", LIKES, "ABSENT"),
        ("CHECK", LIKES, "PERHAPS"),
        ("CHECK", LIKES),
        ("INCR", FOLLOWS, 1),
        ("INCR", LIKES),
        *(("INCR", LIKES, delta) for delta in (MAX + 1, -MAX - 2, "1.5", "", "-")),
        *(("ADD", LIKES, "KEEP", keep) for keep in (0, -1, 10_001)),
        ("ADD", FOLLOWS, "KEEP", 1),
        ("ADD", LIKES, "NX", "NX"),
        ("DEL", LIKES, "NX"),
    ]:
        assert db(f"LINK.{name}", a, kind, 1, *rest) == "ERR"
    assert db("READ", "COUNT", a, LIKES, "COUNT", a, FOLLOWS, "FRESH") == [[0, 0]] * 2


def test_an_object_expires_with_its_links_unless_a_put_or_a_delete_cancels_that(db):
    updated, merged, shortened, cancelled, extended, deleted, fan = ids = [new_id() for _ in range(7)]
    for command in [
        ("OBJ.PUT", fan, "story", "", "TTL", 0),
        ("OBJ.UPDATE", fan, "", "TTL", 1),
        ("OBJ.NEWID", "TTL", 1),
    ]:
        assert db(*command) == "ERR"
    began = monotonic()
    added, *_ = results(
        db.pipeline(
            ("OBJ.ADD", "story", "", "TTL", 3000),
            *(("OBJ.PUT", id, "story", "{}", "TTL", MAX if id == shortened else 3000) for id in ids[:-1]),
            ("OBJ.UPDATE", updated, "new"),
            ("OBJ.MERGE", merged, "{}"),
            ("OBJ.PUT", shortened, "story", "", "TTL", 3000),
            ("OBJ.PUT", cancelled, "story", ""),
            ("OBJ.PUT", extended, "story", "kept", "TTL", MAX),
            ("OBJ.DEL", deleted),
            ("LINK.ADD", fan, FOLLOWS, updated),
            ("LINK.ADD", fan, FOLLOWS, deleted),
        )
    )
    written_by = monotonic()
    read = ["READ", *(word for id in (added, updated, merged, shortened) for word in ("OBJ", id))]
    while monotonic() < written_by + 3:
        assert all(db(*read)) or monotonic() > began + 3
        sleep(0.05)
    eventually(lambda: not any(db(*read)))
    eventually(lambda: [link[0] for link in db.links(fan, FOLLOWS)] == [deleted])
    assert db("OBJ.GET", cancelled, "FRESH") and db("OBJ.GET", extended, "FRESH")[1:] == [b"story", b"kept"]
