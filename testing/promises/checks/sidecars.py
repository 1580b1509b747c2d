"""The proxy's roles, limits and end."""

from falsify import lie
from judge import check
from sidecars import MEMORY_MIB, MOST_CLIENTS
from wire import BROKEN, code

RANKS = ["none", "wrong", "read", "write", "admin"]
DENIALS = ("NOAUTH", "NOPERM", "EXECABORT")


@check("X3 S1")
def a_proxys_client_has_only_its_own_role(h):
    for event in h.of["role"]:
        error, may = code(event["r"]), RANKS.index(event["has"]) >= RANKS.index(event["needs"])
        holds = error not in DENIALS if may else error
        yield None if holds else (event, event["has"], f"a command for {event['needs']} got {event['r']}")
    for event in h.of["role's object"]:
        holds = not code(event["r"]) and bool(event["r"]) == (event["has"] == "write")
        yield None if holds else (event, event["has"], f"its object is {event['r']}")


@lie(a_proxys_client_has_only_its_own_role)
def let_a_reader_write(h):
    next(e for e in h.of["role"] if (e["has"], e["needs"]) == ("read", "write"))["r"] = [1, 1, ""]


@check("X4")
def a_proxy_keeps_its_limits(h):
    for event in h.of["proxy limits"]:
        holds = event["served"] == MOST_CLIENTS and event["peak MiB"] <= 2 * MEMORY_MIB + 128
        yield None if holds else (event, "limits", f"{event['served']} clients, {event['peak MiB']} MiB")


@lie(a_proxy_keeps_its_limits)
def serve_one_client_more(h):
    next(iter(h.of["proxy limits"]))["served"] += 1


@check("X4")
def a_stopping_proxy_answers_and_exits(h):
    for event in h.of["before sigterm"]:
        yield (event, "unanswered", f"{event['words']}") if event["r"] == BROKEN else None
    for event in h.of["proxy's end"]:
        yield (event, "late", f"it took {took:.1f} s") if (took := event["t1"] - event["t0"]) > 6 else None


@lie(a_stopping_proxy_answers_and_exits)
def drop_a_received_command(h):
    next(iter(h.of["before sigterm"]))["r"] = BROKEN
