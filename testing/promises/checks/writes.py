"""Writes whose first attempt got no answer, and writes that a fault holds up."""

from collections import defaultdict
from itertools import pairwise

from falsify import acked, lie
from judge import LIMIT, check
from wire import code

LONGEST_WRITE = 2


def tagged(write):
    """The changes that carry a write's own tag, and so are its own even if it was never acknowledged."""
    return [c for w, changes in zip(write.ws, write.changes, strict=True) if "data" in w for c in changes]


@check("G20 G21")
def a_block_keeps_the_order_of_its_writes(h):
    for write in h.writes.values():
        versions = defaultdict(list)
        for change in tagged(write):
            versions[change.side].append(change.version)
        for side, found in versions.items():
            for earlier, later in pairwise(found):
                yield None if earlier < later else (write.first, "order", f"{side} was written at {found}")


@lie(a_block_keeps_the_order_of_its_writes)
def reverse_a_block(h):
    write = next(acked(h, "put", "link", test=lambda w: len({c.side for c in tagged(w)}) < len(tagged(w))))
    write.ws.reverse()
    write.first["r"].reverse()


@check("P3 B3")
def even_an_unanswered_write_respects_real_time(h):
    for write in h.writes.values():
        for change in tagged(write):
            floor = h.acked.at(change.side[:2], write.start)
            yield (
                None if change.version > floor else (write.first, "order", f"{change} was sent after {floor}")
            )


@lie(even_an_unanswered_write_respects_real_time)
def send_an_unanswered_write_later(h):
    write = next(
        acked(h, "put", test=lambda w: h.acked.at((w.ws[0]["id"], None), 1e12) > w.changes[0][0].version)
    )
    write.first.update(t0=1e12, r={"e": "UNKNOWN a lie"})


def due_writes(h):
    """The writes that were sent 5 s into a survivable fault, and had time to succeed while it lasted."""
    for episode in h.episodes:
        for lost, since, until in episode["survivable"]:
            for event in h.of["write"]:
                is_due = since + LIMIT <= event["t0"] <= until - LONGEST_WRITE
                if (
                    is_due
                    and event["w"].startswith("steady")
                    and event["f"] not in lost
                    and not h.is_away(event)
                ):
                    yield event, until


@check("P6b")
def no_write_waits_for_the_heal(h):
    for event, until in due_writes(h):
        has_succeeded = code(event["r"]) in (None, "CONFLICT")
        # A backup makes blocks wait while it begins, so one that succeeds after the fault shows nothing.
        is_held = event["block"] and any(
            b["t0"] <= event["t1"] and event["t0"] <= b["t1"] for b in h.of["backup"]
        )
        if has_succeeded and event["t1"] <= until:
            yield None
        elif not (has_succeeded and is_held):
            yield event, "late", f"{code(event['r']) or 'success'} after {event['t1'] - event['t0']:.2f} s"


@lie(no_write_waits_for_the_heal)
def answer_after_the_heal(h):
    event, until = next(due for due in due_writes(h) if not due[0]["block"])
    event["t1"] = until + 0.1
