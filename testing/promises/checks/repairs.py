"""Promise 10, as `liana status` tells it. That the rebuilt replicas are right is for the other checks."""

from falsify import lie
from judge import check


def outlooks(events):
    for event in events:
        text = (
            f"after {event['t1'] - event['t0']:.0f} s the status lacks {event['lacking']}: {event['output']}"
        )
        yield (event, "outlook", text) if event["lacking"] else None


@check("P10a")
def a_leader_that_stays_away_is_replaced(h):
    yield from outlooks(h.of["repair"])


@check("P10b")
def a_mass_absence_is_reported_and_not_repaired(h):
    yield from outlooks(h.of["mass absence"])


@lie(a_leader_that_stays_away_is_replaced, a_mass_absence_is_reported_and_not_repaired)
def keep_the_status_silent(h):
    for event in h.of["repair"] + h.of["mass absence"]:
        event["lacking"] = ["a lie"]
