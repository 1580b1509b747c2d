"""`PLAN`. test_contract.py says how to run these."""

import random

import pytest
from test_contract import (
    FANS,
    FOLLOWS,
    LIKES,
    MAX,
    SAVED,
    Client,
    Error,
    adds,
    in_order,
    link_types,  # noqa: F401
    new_id,
)


@pytest.fixture(params=[2, 3])
def db(request):
    return Client(protocol=request.param)


def plain(reply):
    """redis-py leaves an error within an array as an exception."""
    if isinstance(reply, list):
        return list(map(plain, reply))
    return reply.status_code or str(reply) if isinstance(reply, Exception) else reply


def test_a_plan_answers_as_its_reads_would(db):
    me, author, posts = new_id(), new_id(), [new_id() for _ in range(3)]
    db.bulk(
        [
            *adds(me, SAVED, [(post, 9 - at, "") for at, post in enumerate(posts)]),
            *adds(me, LIKES, [(posts[2], 1, "x"), (posts[0], 0, ""), (new_id(), 5, "")]),
            *adds(posts[0], FOLLOWS, [(author, 1, "")]),
            *adds(posts[1], FOLLOWS, [(author, 2, "")]),
            *[("OBJ.PUT", id, "post", f"text {id}") for id in (*posts[:2], author)],
        ]
    )

    def each(ids, command, *rest):
        return [[id, db(command, id, *rest)] for id in ids]

    steps = [
        (("RANGE", me, SAVED, 0, 10), db("LINK.RANGE", me, SAVED, 0, 10)),
        (("obj", "@1"), each(posts, "OBJ.GET")),
        (("COUNT", "@1:1:1", FOLLOWS), each(posts[1:2], "LINK.COUNT", FOLLOWS)),
        (("LINK", me, LIKES, "@1"), db("LINK.GET", me, LIKES, *posts)),
        (("RANGE", "@1", FOLLOWS, 0, 3), each(posts, "LINK.RANGE", FOLLOWS, 0, 3)),
        (("TIMERANGE", "@5", FANS, 1, 0, 5), each([author], "LINK.TIMERANGE", FANS, 1, 0, 5)),
        (("PAGE", "@5:0:9", FANS, 2, MAX, 5), each([author], "LINK.PAGE", FANS, 2, MAX, 5)),
        (("LINK", "@4", FOLLOWS, author), each([posts[2], posts[0]], "LINK.GET", FOLLOWS, author)),
        (("quiet", "RANGE", me, SAVED, 1, 1), None),
        (("OBJ", "@9"), each(posts[1:2], "OBJ.GET")),
        (("OBJ", f"@1:{MAX}:{MAX}"), []),
        (("LINK", me, LIKES, "@1:3:1"), db("LINK.RANGE", me, LIKES, 0, 0)),
        (("OBJ", posts[2]), None),
    ]
    words = [word for step, _ in steps for word in step]
    for options in (), ("FRESH",), ("MAXAGE", 0, "PRIORITY", 99, "TIMEOUT", 5000):
        assert db("PLAN", *words, *options) == [element for _, element in steps]


def test_a_merge_pages_through_short_and_long_lists(db):
    me, rng = new_id(), random.Random(1)
    lists = {
        new_id(): [[id2, rng.randrange(30), b"%d" % at] for id2 in rng.sample(range(400), length)]
        for at, length in enumerate([0, 3, 40, 300, 1])
    }
    db.bulk([write for id1, links in lists.items() for write in adds(id1, LIKES, links)])
    db.bulk(adds(me, SAVED, [(id1, 9 - at, "") for at, id1 in enumerate(lists)]))
    versions = {id1: db("LINK.COUNT", id1, LIKES)[0] for id1 in lists}
    first = {(id2, time): [id2, time, data, id1] for id1 in reversed(lists) for id2, time, data in lists[id1]}
    seen, position = [], (MAX, MAX)
    while page := db("PLAN", "QUIET", "RANGE", me, SAVED, 0, 9, "MERGE", "@1", LIKES, *position, 70)[1]:
        seen, position = seen + page, (page[-1][3], page[-1][2])
    assert seen == [[id1, versions[id1], *link] for *link, id1 in in_order(first.values())]

    steps = "QUIET", "RANGE", me, SAVED, 0, 9, "MERGE", "@1", LIKES, MAX, MAX, 0, "COUNT", me, SAVED
    hidden = [[me, db("LINK.COUNT", me, SAVED)[0]], [n for pair in versions.items() for n in pair], []]
    assert db("PLAN", *steps, "VERSIONS")[1::2] == [[], hidden]


def test_a_plan_sees_the_writes_before_it_in_its_pipeline_and_those_of_its_token(db):
    me, post = new_id(), new_id()
    plan = "PLAN", "QUIET", "RANGE", me, SAVED, 0, 1, "OBJ", "@1"
    link, put, page = db.pipeline(("LINK.ADD", me, SAVED, post), ("OBJ.PUT", post, "post", "a"), plan)
    assert page == [None, [[post, [put[1], b"post", b"a"]]]]
    assert Client()(*plan, "SESSION", link[2] + b"." + put[2]) == page


def test_a_block_of_reads_may_hold_a_plan(db):
    me = new_id()
    db.write("LINK.ADD", me, SAVED, me)
    plan = "PLAN", "RANGE", me, SAVED, 0, 1, "COUNT", "@1", SAVED
    assert db.pipeline(("MULTI",), plan, ("OBJ.GET", me), ("EXEC",))[-1] == [db(*plan), None]


def test_a_step_past_a_limit_fails_with_those_that_depend_on_it(db):
    me = new_id()
    db.bulk(adds(me, SAVED, [(me + 1 + at, at, "") for at in range(1001)]))
    source = "PLAN", "QUIET", "RANGE", me, SAVED, 0, 2000
    steps = "RANGE", "@1", SAVED, 0, 1, "OBJ", "@2", "LINK", me, SAVED, "@1", "LINK", me, SAVED, "@1:1:1000"
    *failed, links = plain(db(*source, *steps))
    assert failed == [None, "ERR", "ERR", "ERR"] and len(links[2]) == 1000
    thousands = ("QUIET", "OBJ", "@1:0:1000") * 19
    *_, too_many, last = plain(db(*source, *thousands, "OBJ", "@1:0:1000", "OBJ", "@1:0:999"))
    assert too_many == "ERR" and len(last) == 999


def test_a_plan_has_up_to_32_steps_and_10_rounds(db):
    me = new_id()
    db.write("LINK.ADD", me, SAVED, me)
    chain = [("RANGE", id, SAVED, 0, 1) for id in (me, *[f"@{step}" for step in range(1, 11)])]
    assert db("PLAN", *sum(chain[:10], ()))[9] == [[me, db("LINK.RANGE", me, SAVED, 0, 1)]]
    assert db("PLAN", *("OBJ", me) * 32) == [None] * 32
    assert db("PLAN", *sum(chain, ())) == db("PLAN", *("OBJ", me) * 33) == "ERR"


@pytest.mark.parametrize(
    "steps",
    [
        "",
        "FRESH",
        "OBJ @1",
        "OBJ 1 OBJ @1",
        f"COUNT 1 {SAVED} OBJ @1",
        "RANGE 1 undefined 0 1",
        *[
            f"RANGE 1 {SAVED} 0 1 {rest}"
            for rest in (
                "OBJ @0",
                "OBJ @2",
                "OBJ @1:1",
                "OBJ @1:-1:1",
                "QUIET",
                "COUNT @1 undefined",
                f"LINK @1 {SAVED} @1",
                f"RANGE 1 {SAVED} @1 1",
                f"MERGE 1 {SAVED} 1 1 1",
                f"MERGE @1 {SAVED} 1 1 10001",
                "SESSION garbled",
                "FRESH OBJ 1",
            )
        ],
    ],
    ids=lambda steps: steps.replace(SAVED, "saved"),
)
def test_a_bad_plan_fails_whole_and_the_connection_goes_on(db, steps):
    refusal, pong = db.pipeline(("PLAN", *steps.split()), ("PING",))
    assert isinstance(refusal, Error) and refusal == "ERR" and pong == b"PONG"
