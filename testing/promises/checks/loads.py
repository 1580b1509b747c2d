"""Bulk loads, by the counts of their lists and of the inverse ones."""

from collections import defaultdict

from falsify import lie
from judge import Timeline, check
from load_readers import FIRST_ID, SIDE
from wire import code


def counts_in(event):
    return set() if code(event["r"]) else {reply[1] for reply in event["r"] if not code(reply)}


@check("L1")
def a_load_adds_all_of_its_rows_or_none(h):
    found = defaultdict(list)
    for event in h.of["after the loads"]:
        replies = [event["r"]] if code(event["r"]) else event["r"]
        number = (event["words"][2] - FIRST_ID) // (2 * SIDE)
        found[number] += [code(reply) or reply[1] for reply in replies]
    for load in h.of["load"]:
        counts = set(found[load["load"]])
        holds = load["is_ended"] and (counts == {SIDE} or (counts == {0} and not load["is_loaded"]))
        yield None if holds else (load, "rows", f"{load} left the counts {counts}")


@lie(a_load_adds_all_of_its_rows_or_none)
def lose_a_loaded_link(h):
    next(iter(h.of["after the loads"]))["r"][-1][1] -= 1


@check("L2")
def no_client_sees_a_part_of_a_load(h):
    """Once a connection has seen a row, it must see all. So must a `FRESH` read, once anyone has."""
    seen = Timeline(
        ((who, event["load"]), event["t1"], 1)
        for event in h.of["load read"]
        if SIDE in counts_in(event)
        for who in (event["c"], None)
    )
    for event in h.of["load read"]:
        counts, who = counts_in(event), None if event["opts"] else event["c"]
        if not (counts <= {0} or counts == {SIDE}):
            yield event, "in one reply", f"{event['items']} {event['opts']} got {event['r']}"
        elif counts == {0} and seen.at((who, event["load"]), event["t0"]):
            yield event, "after a row", f"{event['items']} {event['opts']} got {event['r']}"
        elif counts:
            yield None


@lie(no_client_sees_a_part_of_a_load)
def hide_a_loaded_list(h):
    event = next(e for e in h.of["load read"] if counts_in(e) == {SIDE} and not any(map(code, e["r"])))
    event["r"][0][1] = 0
