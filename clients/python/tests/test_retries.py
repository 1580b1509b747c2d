"""Runs of answers that a real cluster cannot be made to give on cue."""

import time

import pytest

import liana
from liana import query
from liana._core.calls import Calls
from liana._core.feed import FeedReader
from liana._core.steps import Background, Pause
from liana._core.writes import Write
from liana.errors import error_for

DISCOVERY = [
    b"node:one\r\nregion:here\r\nshards:4\r\n",
    [[b"one", b"follower", b"here", b"one:1", b"one:2"], [b"two", b"follower", b"here", b"two:1", b"two:2"]],
    [],
]


def play(plan, *answers):
    """Gives the plan these answers in turn, and returns its result and its requests."""
    return play_script(plan, iter(answers))


def play_script(plan, script):
    sent, outcomes = [], None
    try:
        while True:
            if isinstance(step := plan.send(outcomes), Background):
                sent += play_script(step.plan, script)[1]
            elif not isinstance(step, Pause):
                sent += step
                outcomes = [next(script, "the script is over") for _ in step]
    except StopIteration as end:
        return end.value, sent


@pytest.fixture
def calls():
    calls = Calls(["one:1"], None, retry_for=60)
    play(calls.link_types(), *DISCOVERY, [])
    return calls


def test_a_shed_write_goes_again_unchanged_to_another_follower(calls):
    result, (first, second) = play(calls.write(1, ("OBJ.DEL", 1), "", None), liana.Overloaded(), [1, 5, b"t"])
    assert result == [1, 5, b"t"]
    assert first.words == second.words
    assert first.address != second.address


def test_a_follower_that_seems_cut_off_is_avoided_by_the_next_call(calls):
    _, (first_cut_off, _) = play(
        calls.write(1, ("OBJ.DEL", 1), "", None), liana.UnknownOutcome(), [1, 5, b"t"]
    )
    _, [following] = play(calls.read([query.obj(1)], ""), [None])
    assert following.address != first_cut_off.address


def test_a_refusal_after_an_unknown_outcome_leaves_the_outcome_unknown(calls):
    with pytest.raises(liana.UnknownOutcome) as raised:
        play(calls.write(1, ("OBJ.DEL", 1), "", "key"), liana.UnknownOutcome(), liana.Conflict())
    assert raised.value.once == "key"


@pytest.mark.parametrize("clock", ["monotonic", "time"])
def test_a_write_is_not_retried_after_a_freeze_or_a_suspend_that_outlasts_its_key(calls, monkeypatch, clock):
    plan = calls.write(1, ("OBJ.DEL", 1), "", "key")
    next(plan)
    assert isinstance(plan.send([liana.UnknownOutcome()]), Pause)
    later = getattr(time, clock)() + 600
    monkeypatch.setattr(time, clock, lambda: later)
    with pytest.raises(liana.UnknownOutcome):
        play(plan, [1, 5, b"t"])


def test_queries_of_one_list_go_again_together(calls):
    plan = calls.read([query.count(1, "likes"), query.newest(1, "likes", 0)], "")
    answers, _ = play(plan, [[5, 1], liana.Overloaded()], [[6, 2], [6, 2, []]])
    assert answers == (liana.Count(6, 2), liana.Links(6, 2, []))


def test_a_large_read_keeps_the_queries_of_one_list_in_one_command(calls):
    others = [query.count(1, f"type{n}") for n in range(999)]
    plan = calls.read([query.count(1, "likes"), *others, query.link(1, "likes", 7)], "")
    _, (first, second) = play(plan, [[5, 0], [5, 0, []], *[[0, 0]] * 998], [[0, 0]])
    assert first.words[:8] == ("READ", "COUNT", 1, "likes", "LINK", 1, "likes", 7)
    assert second.words == ("READ", "COUNT", 1, "type998")


def test_a_list_with_more_queries_than_one_command_takes_is_read_until_they_agree(calls):
    plan = calls.read([query.count(1, "likes")] * 1001, "")
    answers, _ = play(plan, [[5, 1]] * 1000, [[6, 2]], [[6, 2]] * 1000, [[6, 2]])
    assert set(answers) == {liana.Count(6, 2)}


def test_a_batch_repeats_only_its_unsettled_writes_and_reports_only_those_as_unknown(calls):
    writes = [Write(1, ("OBJ.DEL", n), f"key{n}", liana.Changed) for n in range(3)]
    first_round = [1, 5, b"t"], liana.UnknownOutcome(), liana.Conflict()
    (saved, unknown, refused), sent = play(calls.write_batch(writes, ""), *first_round, liana.Conflict())
    assert [request.words for request in sent[3:]] == [sent[1].words]
    assert (saved, unknown.once, type(refused)) == ([1, 5, b"t"], "key1", liana.Conflict)


def test_a_reader_that_has_seen_no_change_does_not_cross_into_another_cluster(calls):
    reader = FeedReader(calls, 10, 6)
    play(reader.open(None, "beginning"), DISCOVERY[0])
    with pytest.raises(liana.Trimmed):
        play(reader.fetch(0), None, b"cluster_id:another\r\n")


def test_a_new_reader_reads_every_shard_of_the_cluster_that_is_there_now(calls):
    reader, info = FeedReader(calls, 10, 6), b"cluster_id:restored\r\nshards:6\r\n"
    play(reader.open(None, "beginning"), info)
    _, (read, _) = play(reader.fetch(0), None, info)
    assert "changes:5" in read.words


def test_a_read_gives_up_on_the_third_refusal(calls):
    with pytest.raises(liana.Overloaded):
        play(calls.read([query.obj(1)], ""), *[liana.Overloaded()] * 3)


def test_a_shed_read_with_a_priority_is_not_tried_again(calls):
    with pytest.raises(liana.Overloaded):
        play(calls.read([query.obj(1)], "", priority=0), liana.Overloaded(), [None])


@pytest.mark.parametrize(
    "code", "ERR CONFLICT UNAVAILABLE OVERLOADED UNKNOWN TRIMMED NOAUTH WRONGPASS NOPERM".split()
)
def test_every_code_has_its_error(code):
    assert error_for(code, "why").code == code


def test_the_seed_is_asked_again_when_a_known_follower_does_not_answer(monkeypatch):
    calls, now = Calls(["seed:1"], None, retry_for=60), time.monotonic
    play(calls.link_types(), b"node:far\r\nregion:here\r\n", *DISCOVERY[1:], [])
    monkeypatch.setattr(time, "monotonic", lambda: now() + 61)
    replaced = [b"node:far\r\n", [[b"new", b"follower", b"here", b"new:1", b"new:2"]], []]
    _, sent = play(calls.link_types(), liana.Unavailable(), *replaced, [])
    assert [request.address for request in sent[1:]] == ["seed:1"] * 3 + ["new:1"]


def test_a_seed_that_has_just_failed_as_a_follower_is_not_asked_again(monkeypatch):
    calls, now = Calls(["one:1", "two:1"], None, retry_for=60), time.monotonic
    play(calls.link_types(), *DISCOVERY, [])
    monkeypatch.setattr(time, "monotonic", lambda: now() + 61)
    _, sent = play(calls.link_types(), *[liana.Unavailable()] * 3, [])
    assert sorted(request.address for request in sent if request.words[0] == "INFO") == ["one:1", "two:1"]


def test_a_session_keeps_its_token_while_those_of_a_batch_are_merged(calls):
    session = liana.Session(calls, None, "before")
    plan = session._write_batch([Write(1, ("OBJ.DEL", 1), None, lambda *_: None)] * 2)
    next(plan)
    [merge] = plan.send([[1, 5, b"one"], [1, 6, b"two"]])
    assert (merge.words[0], session.token) == ("SESSION.MERGE", "before")
    with pytest.raises(StopIteration):
        plan.send([b"both"])
    assert session.token == "both"


def test_a_new_clients_batch_gives_an_error_for_each_write_if_no_follower_answers():
    session, error = liana.Session(Calls(["one:1"], None, retry_for=0), None, ""), liana.Unavailable()
    results, _ = play(session._write_batch([Write(1, ("OBJ.DEL", 1), None, lambda *_: None)] * 2), error)
    assert results == [error, error]
