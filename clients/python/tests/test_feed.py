import itertools

import pytest
from conftest import ADDRESS
from test_retries import DISCOVERY, play

import liana
from liana import Change, query
from liana._core.calls import Calls
from liana._core.cursor import decode_cursor, encode_cursor, encode_position
from liana._core.feed import FeedReader
from liana.errors import error_for


def take(feed, count, ids):
    return list(itertools.islice((change for change in feed if change.id in ids), count))


def test_the_feed_tells_of_every_kind_of_change_from_now_on(graph, id):
    session = graph.session()
    session.put_object(id, "post", "too early")
    feed = graph.changes()
    assert take(feed.poll(0), 1, [id]) == []
    put = session.put_object(id, "post", b"\xff")
    linked = session.add_link(id, "saved", 7, time=5, data="x")
    unlinked = session.delete_link(id, "saved", 7)
    deleted = session.delete_object(id)
    assert take(feed, 4, [id]) == [
        Change("put", id, "post", put.version, data=b"\xff"),
        Change("link", id, "saved", linked.version, id2=7, time=5, data=b"x"),
        Change("unlink", id, "saved", unlinked.version, id2=7),
        Change("del", id, "post", deleted.version),
    ]


def test_clearing_a_list_and_purging_an_object_delete_links_and_their_inverses(graph, id):
    session, fans = graph.session(), [id + 1, id + 2]
    session.put_object(id, "post", "doomed")
    session.add_link(id + 1, "likes", id)
    session.add_link(id + 2, "loves", id)
    feed = graph.changes()

    assert session.clear_links(id, "liked_by").count == 1
    assert [(change.op, change.type) for change in take(feed, 1, fans)] == [("unlink", "likes")]
    assert session.purge_object(id).found
    assert session.get(query.obj(id)) is None
    assert [(change.op, change.type) for change in take(feed, 1, fans)] == [("unlink", "loves")]


def test_a_cursor_from_the_middle_of_a_page_resumes_exactly_in_another_region(connect, graph, id):
    feed, block, ids = graph.changes(), graph.session().block(), range(id, id + 60)
    for each in ids:
        block.put_object(each, "note", "")
    block.commit()
    first = take(feed, 25, ids)
    # A cursor that was saved as an object's data comes back as bytes.
    rest = take(connect(region="frankfurt").changes(feed.cursor.encode()), 35, ids)
    assert sorted(change.id for change in first + rest) == list(ids)


def test_a_busy_shard_does_not_hold_up_a_quiet_one(graph, id):
    quiet = next(
        other for other in itertools.count(id) if graph.locate(other).shard != graph.locate(id).shard
    )
    feed, session = graph.changes(page_size=10), graph.session()
    block = session.block()
    for id2 in range(200):
        block.add_link(id, "saved", id2)
    block.commit()
    session.put_object(quiet, "note", "")
    assert quiet in [change.id for change in take(feed, 50, [id, quiet])]


@pytest.mark.parametrize("start", ["oldest", "beginning"])
def test_the_feed_can_start_in_the_past(graph, id, start):
    graph.session().put_object(id, "post", "earlier")
    assert take(graph.changes(start=start), 1, [id])[0].data == b"earlier"


def test_a_garbled_cursor_is_refused(graph):
    cursor = graph.changes().cursor
    for garbled in ("", cursor[:-1], cursor[1:], "é" + cursor):
        with pytest.raises(liana.InvalidCommand, match="cursor"):
            graph.changes(garbled)


def test_a_cursor_has_the_form_that_all_clients_share():
    positions = [(0, 0), (1_800_000_000_000_000, 0), (2**63 - 1, 37)]
    cursor = encode_cursor(list(map(encode_position, positions)), "ours")
    assert cursor == "0.hq1ol1dkw0.1y2p0ij32e8e7-11_pos"
    assert decode_cursor(cursor, "ours", 3) == positions
    with pytest.raises(liana.InvalidCommand):
        decode_cursor(cursor, "theirs", 3)

    stamped = [(36, 0, 0), (36, 0, 2**32 - 1)]
    assert encode_cursor(list(map(encode_position, stamped)), "ours") == "10-0-0.10-0-1z141z3_18q7"
    assert decode_cursor("10-0-0.10-0-1z141z3_18q7", "ours", 2) == stamped


def with_other_stamps(cursor, cluster_id, shards):
    """The cursor that another history would have given for the same ids."""
    positions = decode_cursor(cursor, cluster_id, shards)
    changed = [(*position[:2], *[stamp ^ 1 for stamp in position[2:]]) for position in positions]
    return encode_cursor(list(map(encode_position, changed)), cluster_id)


def test_a_cursor_with_the_same_ids_from_another_history_is_trimmed(graph, id):
    with liana.Client(ADDRESS) as client:
        reader = client.changes()._reader
    graph.session().put_object(id, "post", "")
    from_the_beginning = graph.changes(start="beginning")
    next(from_the_beginning)
    for feed in from_the_beginning, graph.changes():
        graph.changes(feed.cursor).poll(0)
        with pytest.raises(liana.Trimmed):
            graph.changes(with_other_stamps(feed.cursor, reader._cluster_id, len(reader._streams))).poll(0)


def test_the_feed_of_an_older_follower_is_read_without_stamps():
    reader = FeedReader(Calls(["one:1"], None, retry_for=60), page_size=10, socket_timeout=6)
    info, refusal = {b"max-deleted-entry-id": b"0-0", b"last-generated-id": b"5-0"}, liana.InvalidCommand()
    play(reader.open(None, "now"), *DISCOVERY, DISCOVERY[0], *[info] * 4, *[refusal] * 4)
    _, (_, second) = play(reader.fetch(0), refusal, None)
    assert "STAMPED" not in second.words and second.words[-1] == "5-0"


def test_a_trimmed_feed_is_an_error_of_its_own_and_is_not_retried():
    reader = FeedReader(Calls(["one:1"], None, retry_for=60), page_size=10, socket_timeout=6)
    play(reader.open(None, "beginning"), *DISCOVERY, DISCOVERY[0])
    with pytest.raises(liana.Trimmed, match="changes:2"):
        play(reader.fetch(1), error_for("TRIMMED", "changes:2 has kept only the changes after 9-0"))
