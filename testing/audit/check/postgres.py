"""`liana follow`. In PostgreSQL, every new value of `n` is higher than all before it."""

import json

TABLES_ID_SPACE = 901


def followed_changes(history):
    return {
        side: changes
        for side, changes in history.model.by_side.items()
        if changes and side[0][0] // 10**12 == TABLES_ID_SPACE and side[0][1] != "pg_paired_by"
    }


def number_in(change):
    return change.state and json.loads(change.state[1])["n"]


def follow_loses_nothing(history):
    for tables in history.of("tables"):
        yield f"--wait failed: {tables['output']}" if tables["status"] else None
        rows = {((id1, id2 and "pg_pair"), id2): n for id1, id2, n in tables["rows"]}
        copied = {side: number_in(changes[-1]) for side, changes in followed_changes(history).items()}
        for side in rows.keys() | copied.keys():
            is_same = rows.get(side) == copied.get(side)
            yield (
                None
                if is_same
                else f"{side} is {rows.get(side)} in PostgreSQL, and {copied.get(side)} in Liana"
            )


def follow_never_returns_to_an_older_value(history):
    for side, changes in followed_changes(history).items():
        lowest = highest = 0
        for n in map(number_in, changes):
            if n is None:
                lowest = highest + 1
            else:
                yield None if n >= lowest else f"{side} returned to {n} after {highest}"
                lowest = highest = n


def follow_never_stops_by_itself(history):
    for event in history.of("killed"):
        if event["what"] == "follow" and not could_not_begin(history, event):
            yield None if event["status"] is None else f"it exited: {event['output'][-300:]}"


def could_not_begin(history, event):
    """It was started while its follower was down. A wrong address looks the same, so it must say so."""
    is_first_line = event["output"].startswith("error: cannot connect to")
    faults = history.faults_during(event["start"], event["end"])
    return is_first_line and any(event["follower"] in fault["nodes"] for fault in faults)
