"""The change feed, as consumers saw it while they moved from follower to follower."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise

from .history import error_of, item_of, value_of


def entry_ids_count_up(history):
    for stream, changes in history.model.streams.items():
        for (version, count), later in pairwise([(0, 0), *(change.position for change in changes)]):
            is_next = later == (version, count + 1) or (later[0] > version and later[1] == 0)
            yield None if is_next else f"{stream} has {later} after {(version, count)}"


def consumers_see_the_final_feed(history):
    for page in history.pages:
        changes = history.model.streams[page.stream]
        first = bisect_right(changes, page.after, key=lambda change: change.position)
        is_same = page.changes == changes[first : first + len(page.changes)]
        yield None if is_same else f"{page.stream} after {page.after} differed at {page.event['follower']}"


def a_feed_within_its_retention_is_never_trimmed(history):
    for event in history.of("feed"):
        reply = event["replies"][0]
        yield f"{event['follower']}: {reply}" if error_of(reply) in ("TRIMMED", "ERR") else None


def consumers_agree(history):
    successors = {}
    for page in history.pages:
        after = page.after
        for change in page.changes:
            other = successors.setdefault((page.stream, after), change)
            yield None if other == change and after < change.position else f"after {after}: {change}, {other}"
            after = change.position


def no_page_skips_an_acknowledged_write(history):
    stream_of = {change.item[0]: page.stream for page in history.pages for change in page.changes}
    written = defaultdict(list)
    for write in history.writes:
        for command, (result, version, _) in write.results:
            if value_of(command) or result and command[0] != "LINK.CLEAR":
                written[stream_of.get(command[1])].append((version, item_of(command)))
    for writes in written.values():
        writes.sort(key=lambda pair: pair[0])
    for page in history.pages:
        # A page may begin or end among the changes of one version, so those two versions are left out.
        writes = written[page.stream]
        first = bisect_right(writes, page.after[0], key=lambda pair: pair[0])
        last = bisect_left(writes, page.changes[-1].version, key=lambda pair: pair[0])
        missing = set(writes[first:last]) - {(change.version, change.item) for change in page.changes}
        yield f"{page.stream} after {page.after} skipped {missing}" if missing else None


def trimmed_names_its_stream(history):
    for event in history.of("feed"):
        if error_of(reply := event["replies"][0]) == "TRIMMED":
            yield None if "changes:" in reply["error"] else f"{reply} names no stream"
