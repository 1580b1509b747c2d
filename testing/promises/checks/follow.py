"""`liana follow`. In PostgreSQL, every new value of `n` is higher than all before it."""

import json

from falsify import lie
from judge import check
from migration import FIRST_ID

FOLLOWED_IDS = range(FIRST_ID, FIRST_ID + 10**12)


def followed_changes(h):
    return {
        side: changes
        for side, changes in h.by_side.items()
        if changes and side[0] in FOLLOWED_IDS and side[1] != "pg_paired_by"
    }


def number_in(change):
    return change.state and json.loads(change.state[1])["n"]


@check("T6")
def follow_loses_nothing(h):
    for tables in h.of["tables"]:
        yield ({}, "--wait failed", tables["output"]) if tables["status"] else None
        rows = {(id1, id2 and "pg_pair", id2): n for id1, id2, n in tables["rows"]}
        copied = {side: number_in(changes[-1]) for side, changes in followed_changes(h).items()}
        for side in rows.keys() | copied.keys():
            there, here = rows.get(side), copied.get(side)
            yield (
                None
                if there == here
                else ({}, "row", f"{side} is {there} in PostgreSQL, and {here} in Liana")
            )


@lie(follow_loses_nothing)
def change_a_row(h):
    next(iter(h.of["tables"]))["rows"][0][2] = -1


@check("T6")
def follow_never_returns_to_an_older_value(h):
    for side, changes in followed_changes(h).items():
        lowest = highest = 0
        for n in map(number_in, changes):
            if n is None:
                lowest = highest + 1
            else:
                yield None if n >= lowest else ({}, "older", f"{side} returned to {n} after {highest}")
                lowest = highest = n


@lie(follow_never_returns_to_an_older_value)
def follow_an_old_value(h):
    fields = next(f for entries in h.stream.values() for _, f in entries if "pg_pair" in f and "data" in f)
    fields[fields.index("data") + 1] = json.dumps({"n": -1})


def could_not_begin(h, event):
    """It was started while its follower was down. A wrong address looks the same, so it must say so."""
    was_away = any(
        a["f"] == event["f"] and a["t0"] <= event["t1"] and event["t0"] <= a["t1"] for a in h.of["away"]
    )
    return was_away and event["output"].startswith("error: cannot connect to")


@check("T6")
def follow_never_stops_by_itself(h):
    for event in h.of["follow"]:
        if not could_not_begin(h, event):
            yield None if event["status"] is None else (event, "exit", event["output"][-300:])


@lie(follow_never_stops_by_itself)
def exit_every_time(h):
    for event in h.of["follow"]:
        event["status"] = 1
