"""Promise 9, and what holds after `liana recover`."""

from falsify import lie
from judge import LIMIT, check
from wire import code


def replies_by_item(h, kind):
    return {tuple(word for word in event["words"] if word != "FRESH"): event["r"] for event in h.of[kind]}


@check("P9a")
def a_lost_shard_refuses_and_is_named(h):
    for event in h.of["lost"]:
        took = event["t1"] - event["t0"]
        is_refused = code(event["r"]) == "UNAVAILABLE" and took <= LIMIT
        yield (
            None if is_refused else (event, "answer", f"{event['words']} got {event['r']} after {took:.1f} s")
        )
    for event in h.of["lost status"]:
        status, output = event["status"]
        yield None if status and "lost" in output.lower() else ({}, "status", output)


@lie(a_lost_shard_refuses_and_is_named)
def answer_from_a_lost_shard(h):
    next(iter(h.of["lost"]))["r"] = None


@check("P9b")
def no_cache_outlives_its_history(h):
    before, fresh = replies_by_item(h, "before loss"), replies_by_item(h, "recovered afresh")
    for event in h.of["recovered"]:
        # Only an item that the recovery changed can show a stale cache.
        if before[item := tuple(event["words"])] != fresh[item]:
            is_right = event["r"] == fresh[item] and not code(event["r"])
            yield None if is_right else (event, "stale", f"{item} got {event['r']}, and not {fresh[item]}")


@lie(no_cache_outlives_its_history)
def keep_the_old_cache(h):
    before = replies_by_item(h, "before loss")
    for event in h.of["recovered"][:500]:
        event["r"] = before[tuple(event["words"])]


@check("G25")
def every_earlier_position_is_trimmed(h):
    for event in h.of["old position"]:
        yield (
            None if code(event["r"]) == "TRIMMED" else (event, "passed", f"{event['words']} got {event['r']}")
        )


@lie(every_earlier_position_is_trimmed)
def accept_an_old_position(h):
    next(iter(h.of["old position"]))["r"] = None


@check("G19")
def a_genuine_token_is_never_an_error(h):
    replies = [(event, reply) for event, _, _, reply in h.reads if "covers" in event]
    for event, reply in replies + [(event, event["r"]) for event in h.of["old token"]]:
        yield (event, "token", reply["e"]) if code(reply) == "ERR" else None


@lie(a_genuine_token_is_never_an_error)
def reject_an_old_token(h):
    next(iter(h.of["old token"]))["r"] = {"e": "ERR a lie"}
