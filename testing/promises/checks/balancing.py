"""The controller's moves, `liana status --may-stop`, and reads with `UPTO`."""

from falsify import REFUSAL, lie, rewind
from judge import LIMIT, check, failed_write


@check("R1")
def votes_leave_the_dead_within_a_minute_and_return(h):
    for event in h.of["votes of the dead"]:
        took = event["t1"] - event["t0"]
        yield (event, "dead", f"{event['r']} votes after {took:.0f} s") if event["r"] or took > 60 else None
    for event in h.of["votes of the returned"]:
        yield None if event["r"] else (event, "returned", "it has no vote")


@lie(votes_leave_the_dead_within_a_minute_and_return)
def leave_the_dead_a_vote(h):
    next(iter(h.of["votes of the dead"]))["r"] = 1


@check("R2")
def replicas_follow_the_weights_and_a_pinned_one_stays(h):
    """The shards are of about one size. A leader may be 15% from its share, or else one shard."""
    for event in h.of["placement"]:
        (shard, leader), weights = event["pin"], event["weights"]
        yield None if leader in event["holders"][shard] else (event, "pin", f"{shard} has left {leader}")
        counts = {name: sum(name in names for names in event["holders"]) for name in weights}
        for name, weight in weights.items():
            share = sum(counts.values()) * weight / sum(weights.values())
            is_near = abs(counts[name] - share) <= max(1, 0.15 * share)
            yield None if is_near else (event, "share", f"{counts} for the weights {weights}")


@lie(replicas_follow_the_weights_and_a_pinned_one_stays)
def ignore_a_weight(h):
    event = next(iter(h.of["placement"]))
    event["weights"][event["pin"][1]] = 200


def writes_after(h, event):
    """Those from five seconds after the event's start, until its end."""
    return [w for w in h.of["write"] if event["t0"] + LIMIT <= w["t0"] and w["t1"] <= event["t1"]]


@check("R3")
def every_shard_serves_without_the_nodes_that_may_stop(h):
    for event in h.of["allowed stop"]:
        yield from (failed_write(h, write) for write in writes_after(h, event) if event["stopped"])


@lie(every_shard_serves_without_the_nodes_that_may_stop)
def refuse_after_an_allowed_stop(h):
    next(w for e in h.of["allowed stop"] if e["stopped"] for w in writes_after(h, e))["r"] = REFUSAL


@check("X5")
def upto_shows_the_writes_up_to_its_version(h):
    for read in h.answers:
        event, _, item, _ = read
        if event["opts"][:1] == ["UPTO"]:
            bound = min(event["opts"][1], h.acked.at(item, event["t0"]))
            yield h.at_least(read, max((v for v in h.versions.get(item, ()) if v <= bound), default=0))


@lie(upto_shows_the_writes_up_to_its_version)
def ignore_upto(h):
    rewind(h, lambda event: event["opts"][:1] == ["UPTO"])
