"""That a saved cache is used at all, and that a roll is safe. Stale answers are for the other checks."""

from falsify import REFUSAL, lie
from judge import check, words
from wire import code


@check("W1")
def a_follower_keeps_its_cache_through_a_short_stop(h):
    for event in h.of["warm start"]:
        yield None if event["kept"] else (event, "cold", "the leaders proved no shard")


@lie(a_follower_keeps_its_cache_through_a_short_stop)
def start_cold(h):
    next(iter(h.of["warm start"]))["kept"] = 0


@check("W3")
def a_roll_restarts_each_node_once(h):
    for roll in h.of["roll"]:
        holds = not roll["status"] and sorted(roll["restarted"]) == sorted(roll["nodes"])
        yield None if holds else (roll, "roll", f"it restarted {roll['restarted']}: {roll['output']}")


@lie(a_roll_restarts_each_node_once)
def forget_a_node(h):
    next(iter(h.of["roll"]))["restarted"].pop()


def reads_in_rolls(h):
    for read in h.reads:
        event = read[0]
        if event["f"].endswith("-proxy") and not event["opts"]:
            if any(roll["t0"] <= event["t0"] <= roll["t1"] for roll in h.of["roll"]):
                yield read


@check("W3 X2")
def a_roll_fails_no_plain_read_through_a_proxy(h):
    for event, query, _, reply in reads_in_rolls(h):
        yield (event, words(reply), f"{query} got {reply}") if code(reply) else None


@lie(a_roll_fails_no_plain_read_through_a_proxy)
def refuse_a_read_in_a_roll(h):
    next(event for event, *_ in reads_in_rolls(h) if "round" not in event)["r"] = REFUSAL
