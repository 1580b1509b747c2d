"""Each round of a plan waits for another region again: with `FRESH`, and through a proxy with `MAXAGE` too.

Promise: "`MAXAGE` and `FRESH` count from the plan's arrival", and a connection to the proxy keeps every
promise.

Trigger: no fault. A plan of ten rounds reads a shard whose home is 600 ms away. `MAXAGE` at the follower
is the control."""

from common import cluster, ids_on, ok
from harness import PORT, C, Err, ready, spawn, timed, verdict
from nodes import connect

PROXY, ROUND_TRIP = PORT + 100, 600
port = cluster("a,b", ROUND_TRIP, 2, "--survive", "nothing")["a"]
follower = C(port)
(far,) = ids_on(follower, lambda _shard, home, _primary: home == b"b", 1)
ok(follower, "LINK.DEFINE", "next")
ok(follower, "LINK.ADD", far, "next", far)
assert ready(spawn(["proxy", *connect(port), "--port", PROXY], "proxy.log")).ok
plan = [
    "PLAN",
    *(word for ref in (far, *(f"@{k}" for k in range(1, 10))) for word in ("RANGE", ref, "next", 0, 1)),
]


def is_refused(reply):
    return isinstance(reply, Err) or (isinstance(reply, list) and any(map(is_refused, reply)))


def attempt(client, *options):
    "The plan's milliseconds, and whether it was refused."
    ok(client, *plan)
    reply, ms = timed(client, *plan, *options)
    return round(ms), is_refused(reply)


control = attempt(follower, "MAXAGE", 100)
cases = {
    "MAXAGE at a proxy": attempt(C(PROXY), "MAXAGE", 100),
    "FRESH at a follower": attempt(follower, "FRESH"),
}
verdict(
    any(ms > control[0] + 3 * ROUND_TRIP for ms, _ in cases.values()),
    f"(ms, refused) for {cases}, against {control} for MAXAGE at a follower",
)
