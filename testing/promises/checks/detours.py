"""That detours happened. That their answers were right is for the other checks."""

from falsify import lie
from judge import check


@check("F4")
def a_lagging_replica_answers_misses(h):
    """A region has one copy, so only a lagging one can win a hedge."""
    for event in h.of["patched"]:
        yield None if event["r"] else (event, "none", "no miss was answered in its region")


@lie(a_lagging_replica_answers_misses)
def send_every_miss_away(h):
    next(iter(h.of["patched"]))["r"] = 0
