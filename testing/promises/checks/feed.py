"""The change feed, as consumers saw it. Only `entry_ids_count_up` needs the final feed."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise

from falsify import lie
from judge import acknowledged, check, sides_of
from steady import position
from wire import code


def pages(h):
    for event in h.of["raw"]:
        for stream, entries in event["r"] or [] if "after" in event and not code(event["r"]) else []:
            yield event, stream, entries


def item_in(entry):
    fields = dict(zip(entry[1][::2], entry[1][1::2], strict=True))
    return int(fields["id"]), fields["type"] if "id2" in fields else None


def may_begin_a_version(count, previous_count):
    """Format 13 counts from a stamp, above the lowest 20 bits. No shard returns to counting from 0."""
    return count in range(2**52, 2**53, 2**20) or (count == 0 and previous_count < 2**52)


@check("G24")
def entry_ids_count_up(h):
    for shard, entries in h.stream.items():
        for (version, count), later in pairwise([(0, 0), *(position(entry[0]) for entry in entries)]):
            begins_a_version = later[0] > version and may_begin_a_version(later[1], count)
            is_next = later == (version, count + 1) or begins_a_version
            yield None if is_next else ({}, "id", f"shard {shard} has {later} after {version, count}")


@lie(entry_ids_count_up)
def repeat_an_id(h):
    entries = next(event["r"][0][1] for event in h.of["raw"] if "whole" in event and event["r"])
    entries.append(entries[-1])


@check("G24 G25")
def consumers_agree(h):
    successors = {}
    for event, stream, entries in pages(h):
        after = position(event["after"][stream])
        for entry in entries:
            other = successors.setdefault((stream, after), entry)
            is_same = other == entry and after < position(entry[0])
            yield None if is_same else (event, "successor", f"after {after} came {entry} and {other}")
            after = position(entry[0])


@check("G24 G25")
def no_page_skips_an_acknowledged_write(h):
    stream_of = {item_in(entry)[0]: stream for _, stream, entries in pages(h) for entry in entries}
    written = defaultdict(list)
    for _, w, result, version, _ in acknowledged(h):
        if w["op"] in ("put", "link") or (result and w["op"] not in ("clear", "newid", "replace")):
            item = sides_of(w, result)[0][:2]
            written[stream_of.get(item[0])].append((version, item))
    for writes in written.values():
        writes.sort(key=lambda pair: pair[0])
    for event, stream, entries in pages(h):
        # A page may begin or end among the changes of one version, so those two versions are left out.
        first = bisect_right(written[stream], position(event["after"][stream])[0], key=lambda pair: pair[0])
        last = bisect_left(written[stream], position(entries[-1][0])[0], key=lambda pair: pair[0])
        missing = set(written[stream][first:last]) - {(position(e[0])[0], item_in(e)) for e in entries}
        yield (
            (event, "gap", f"{stream} after {event['after'][stream]} skipped {missing}") if missing else None
        )


@lie(consumers_agree, no_page_skips_an_acknowledged_write)
def skip_the_middle_of_pages(h):
    for _, _, entries in [page for page in pages(h) if len(page[2]) > 2][::2]:
        del entries[1:-1]


@check("G25")
def trimmed_names_its_stream(h):
    for event in h.of["raw"]:
        if code(event["r"]) == "TRIMMED":
            yield None if "changes:" in event["r"]["e"] else (event, "text", event["r"]["e"])


@lie(trimmed_names_its_stream)
def name_no_stream(h):
    next(event for event in h.of["raw"] if code(event["r"]) == "TRIMMED")["r"] = {"e": "TRIMMED a lie"}
