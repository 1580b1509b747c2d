"""`liana reconfigure excuse`."""

from falsify import lie
from judge import check, failed_write

from checks.balancing import writes_after


@check("R4")
def only_an_unheard_leader_is_excused_and_writes_then_resume(h):
    for event in h.of["excuse"]:
        yield None if event["heard"] and not event["unheard"] else (event, "exit status", f"{event}")
        yield from (failed_write(h, write) for write in writes_after(h, event))


@lie(only_an_unheard_leader_is_excused_and_writes_then_resume)
def excuse_a_running_leader(h):
    next(iter(h.of["excuse"]))["heard"] = 0


@check("R4")
def an_excused_disk_makes_no_majority(h):
    for event in h.of["no intact majority"]:
        inside = [w for w in h.writes.values() if event["t0"] <= w.start and w.acked <= event["t1"]]
        written = {change.shard for write in inside for changes in write.changes for change in changes}
        for shard in event["shards"]:
            yield (event, "vote", f"shard {shard} acknowledged a write") if shard in written else None


@lie(an_excused_disk_makes_no_majority)
def let_the_excused_vote(h):
    next(iter(h.of["no intact majority"]))["t1"] += 60
