"""That a saved cache is used at all. That it gives no stale answer is for the other checks."""

from falsify import lie
from judge import check


@check("W1")
def a_follower_keeps_its_cache_through_a_short_stop(h):
    for event in h.of["warm start"]:
        yield None if event["kept"] else (event, "cold", "the leaders proved no shard")


@lie(a_follower_keeps_its_cache_through_a_short_stop)
def start_cold(h):
    next(iter(h.of["warm start"]))["kept"] = 0
