import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic, sleep

import pytest
import redis
from conftest import ADDRESS

import liana
from liana import Link, query


def test_an_object_is_added_changed_and_deleted(graph):
    session = graph.session()
    post = session.add_object("post", '{"text": "é"}', home="oregon")
    assert graph.locate(post.id).home == "oregon"
    assert session.get(query.obj(post.id)) == liana.Object(
        post.id, post.version, "post", '{"text": "é"}'.encode()
    )

    merged = session.merge_object(post.id, '{"pinned": true}', if_version=post.version)
    assert json.loads(session.get(query.obj(post.id)).data) == {"text": "é", "pinned": True}
    with pytest.raises(liana.Conflict):
        session.update_object(post.id, "late", if_version=post.version)

    assert session.update_object(post.id, b"\xff\x00", if_version=merged.version).found
    assert session.get(query.obj(post.id)).data == b"\xff\x00"
    assert session.delete_object(post.id).found
    assert not session.delete_object(post.id).found
    assert session.get(query.obj(post.id)) is None


def test_one_batch_answers_every_kind_of_query_in_order(graph, id):
    session = graph.session()
    for time in (10, 20, 30):
        version = session.add_link(id, "saved", time + 1, time=time, data="x").version
    old, middle, new = (Link(time + 1, time, b"x") for time in (10, 20, 30))

    assert session.read(
        query.count(id, "saved"),
        query.obj(id + 1),
        query.newest(id, "saved", 1, offset=1),
        query.between(id, "saved", 9, high=30, low=20),
        query.page(id, "saved", 9, after=middle),
        query.link(id, "saved", 31),
        query.link(id, "saved", 32),
    ) == (
        liana.Count(version, 3),
        None,
        liana.Links(version, 3, [middle]),
        liana.Links(version, 3, [new, middle]),
        liana.Links(version, 3, [old]),
        new,
        None,
    )
    assert session.read() == ()


def test_a_read_of_thousands_of_items_is_split_by_the_client(graph, id):
    session = graph.session()
    session.put_object(id + 2999, "post", "last")
    session.add_link(id, "saved", 2400, time=1)
    objects = [query.obj(id + n) for n in range(3000)]
    answers = session.read(*objects, *(query.link(id, "saved", n) for n in range(2500)))
    assert [at for at, answer in enumerate(answers) if answer] == [2999, 5400]
    assert (answers[2999].data, answers[5400]) == (b"last", Link(2400, 1, b""))


def test_a_link_and_its_inverse_move_together(graph, id):
    session, sides = graph.session(), (query.count(id + 1, "liked_by"), query.count(id + 1, "loved_by"))
    assert session.add_link(id, "likes", id + 1).created
    assert session.retype_link(id, "likes", id + 1, "loves").found
    assert [side.count for side in session.read(*sides)] == [0, 1]
    assert session.delete_link(id, "loves", id + 1).found
    assert [side.count for side in session.read(*sides)] == [0, 0]
    assert graph.link_types()["loved_by"] == "loves"


def test_a_walk_neither_skips_nor_repeats_while_the_list_changes(graph, id):
    with ThreadPoolExecutor(20) as threads:
        list(threads.map(lambda n: graph.session().add_link(id, "saved", n, time=n // 7), range(60)))
    session, seen = graph.session(), []
    for link in session.links(id, "saved", page_size=20, fresh=True):
        seen.append(link.id2)
        if link.id2 == 40:
            session.delete_link(id, "saved", 40)
            session.add_link(id, "saved", 100)
            session.add_link(id, "saved", 101)
    assert seen == list(reversed(range(60)))


def test_the_token_of_many_writes_at_once_fits_a_cookie_and_shows_them_in_another_region(connect, id):
    session, ids = connect().session(), range(id, id + 12)
    with ThreadPoolExecutor(12) as threads:
        list(threads.map(lambda id: session.put_object(id, "note", str(id)), ids))
    assert re.fullmatch(r"[\w.-]{1,1024}", session.token)

    abroad = connect(region="frankfurt").session(session.token)
    assert [int(note.data) for note in abroad.read(*map(query.obj, ids))] == list(ids)
    assert connect(region="frankfurt").locate(abroad.add_object("note", "").id).home == "frankfurt"


def test_a_write_repeated_with_its_key_happens_once(graph, id):
    first, second = (graph.session().add_object("post", "hi", once=str(id)) for _ in range(2))
    assert first == second


def test_bad_input_is_refused_and_the_client_goes_on(connect, graph, id):
    with pytest.raises(liana.InvalidCommand, match="no_such_type"):
        graph.session().add_link(id, "no_such_type", 1)
    with pytest.raises(liana.InvalidCommand):
        graph.session().put_object(id, "post", {"not": "bytes"})
    with pytest.raises(liana.InvalidCommand, match="an id must be an int"):
        graph.session().get(query.obj("7"))
    with pytest.raises(liana.InvalidToken):
        graph.session("a-forged-cookie").get(query.obj(id))
    with pytest.raises(liana.InvalidCommand, match="atlantis"):
        connect(region="atlantis").topology()
    with pytest.raises(ValueError, match="localhost:7379"):
        connect("localhost")
    assert graph.session().get(query.obj(id), max_age_ms=60_000, priority=50) is None


def test_the_readme_runs():
    examples = re.findall(
        r"```python\n(.*?)```", (Path(__file__).parent.parent / "README.md").read_text(), re.S
    )
    exec("".join(examples).replace("127.0.0.1:7379", ADDRESS), {})


def test_an_operator_finds_a_named_client_in_the_list_of_clients(connect, id):
    connect(client_name=f"job-{id}").topology()
    deadline = monotonic() + 60
    with redis.Redis.from_url(f"redis://{ADDRESS}") as operator:
        while not any(client["name"] == f"job-{id}" for client in operator.client_list()):
            assert monotonic() < deadline
            sleep(0.05)


@pytest.mark.parametrize("path", ["", "/0"])
def test_a_url_is_refused_without_quoting_its_password(connect, path):
    with pytest.raises(ValueError, match="localhost:7379") as refusal:
        connect(f"redis://admin:sekrit@127.0.0.1:1{path}")
    assert "sekrit" not in str(refusal.value)
