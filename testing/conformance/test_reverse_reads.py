"""`LINK.REVRANGE`, `LINK.REVPAGE` and `LINK.SINCE`. test_contract.py says how to run these."""

import random

import pytest
from test_contract import KIB, LIKES, MAX, Client, adds, in_order, link_types, new_id  # noqa: F401


@pytest.fixture
def db():
    return Client()


# A list is stored in its head up to 64 links, and is cached up to 1,280 links or 256 KiB.
@pytest.mark.parametrize("length, size", [(0, 0), (1, 0), (60, 3), (200, 3), (1400, 0), (90, 60 * KIB)])
def test_a_list_is_read_from_its_end_and_its_new_links_are_counted(db, length, size):
    id1, rng = new_id(), random.Random(length)
    links = [[id2, rng.randrange(length // 3 + 1), rng.randbytes(size)] for id2 in range(length)]
    db.bulk(adds(id1, LIKES, links))
    oldest_first, head = in_order(links)[::-1], db("LINK.COUNT", id1, LIKES)
    positions = [(0, 0), (MAX, MAX), *[(rng.randrange(length // 3 + 2), rng.randrange(9)) for _ in range(5)]]
    expected = {}
    for limit in 0, 1, 70, 10_000:
        for offset in 0, 1, length // 2, max(length - 1, 0), length, MAX:
            expected["REVRANGE", offset, limit] = oldest_first[offset : offset + limit]
        for time, id2 in positions:
            expected["REVPAGE", time, id2, limit] = [
                it for it in oldest_first if (it[1], it[0]) > (time, id2)
            ][:limit]
            expected["SINCE", time, limit] = min(limit, sum(it[1] > time for it in links))
    for (item, *rest), answer in expected.items():
        assert db(f"LINK.{item}", id1, LIKES, *rest) == [*head, answer], (item, rest)
    together = rng.sample(sorted(expected), 8)
    items = [word for item, *rest in together for word in (item, id1, LIKES, *rest)]
    assert db("READ", *items) == db("PLAN", *items) == [[*head, expected[each]] for each in together]


def test_reverse_pages_give_each_link_once_while_new_ones_come(db):
    id1 = new_id()
    db.bulk(adds(id1, LIKES, [(id2, id2 // 4, "") for id2 in range(1500)]))
    seen, page = [], db("LINK.REVRANGE", id1, LIKES, 0, 400)[2]
    while page:
        seen += [link[0] for link in page]
        if len(seen) < 1500:
            db.write("LINK.ADD", id1, LIKES, 2000 + len(seen), "TIME", 999)
            db.write("LINK.DEL", id1, LIKES, seen[-1])
        page = db("LINK.REVPAGE", id1, LIKES, page[-1][1], page[-1][0], 400)[2]
    assert seen == [*range(1500), 2400, 2800, 3200]


def test_a_plan_follows_the_oldest_links_first_but_not_a_count(db):
    id1 = new_id()
    db.bulk(adds(id1, LIKES, [(id1 + at, at, "") for at in range(1, 4)]))
    _, counts = db("PLAN", "REVRANGE", id1, LIKES, 0, 2, "SINCE", "@1", LIKES, 0, 5)
    assert counts == [[id1 + 1, [0, 0, 0]], [id1 + 2, [0, 0, 0]]]
    assert db("PLAN", "SINCE", id1, LIKES, 0, 5, "OBJ", "@1") == "ERR"


@pytest.mark.parametrize(
    "command",
    [
        "REVRANGE 0",
        "REVRANGE 0 10001",
        "REVRANGE -1 1",
        "REVPAGE 1 1",
        "REVPAGE 1 1 10001",
        "SINCE 1",
        "SINCE 1 10001",
    ],
)
def test_bad_arguments_are_refused(db, command):
    item, *rest = command.split()
    assert db(f"LINK.{item}", 1, LIKES, *rest) == db("READ", item, 1, LIKES, *rest) == "ERR"
