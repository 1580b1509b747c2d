"""Seats, and the cost of an idle node."""

from falsify import lie
from judge import check
from wire import code


@check("F3")
def a_seat_is_a_member_only_while_it_runs(h):
    for event in h.of["vacant"]:
        yield (event, "vacant", f"listed, owner, expected: {event['r']}") if any(event["r"]) else None
    for event in h.of["taken"]:
        yield None if all(event["r"]) else (event, "taken", f"listed, owner: {event['r']}")
    for event in h.of["cut-off seat"]:
        yield (event, "refusal", event["r"]["e"]) if code(event["r"]) else None


@lie(a_seat_is_a_member_only_while_it_runs)
def list_a_vacant_seat(h):
    next(iter(h.of["vacant"]))["r"][0] = True


@check("F2")
def an_idle_follower_costs_no_more_in_a_larger_region(h):
    """With three times the nodes, a half more is allowed. The documents bound only a follower's figures."""
    for event in h.of["idle"]:
        for what in ("follower's connections", "follower's bytes"):
            small, large = event["small"][what], event["large"][what]
            yield None if large <= 1.5 * small else (event, what, f"{small:.0f} became {large:.0f}")


@lie(an_idle_follower_costs_no_more_in_a_larger_region)
def connect_to_every_leader(h):
    next(iter(h.of["idle"]))["large"]["follower's connections"] = 48
