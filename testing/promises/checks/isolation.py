"""Isolated blocks, `ATOMIC` reads, replacements and scans, judged by the final feed."""

from bisect import bisect_left
from collections import Counter, defaultdict
from graphlib import CycleError, TopologicalSorter
from itertools import combinations, groupby

from falsify import REFUSAL, lie
from judge import LIMIT, NEVER, Timeline, check, item_of, sides_of, words
from wire import code

from checks.backups import restored
from checks.writes import tagged


def isolated(h):
    return (write for write in h.writes.values() if write.first.get("isolated"))


def sure_changes(write):
    """A delete has no tag, so only an acknowledgment proves whose it is."""
    return [change for changes in write.changes for change in changes] if write.acks else tagged(write)


def steps(h):
    """For each change, the step that made it: an isolated block, or one write of any other command."""
    step_of = {}
    for name, write in h.writes.items():
        sure = set(sure_changes(write))
        for index, changes in enumerate(write.changes):
            step = name, None if write.first.get("isolated") else index
            step_of |= {change: step for change in changes if change in sure}
    return step_of


@check("I1")
def isolated_blocks_and_single_writes_have_one_order(h):
    """The order of each object and link, the deletes that found nothing, and real time form no cycle."""
    step_of, earlier = steps(h), defaultdict(set)

    def order(first, second):
        if first and second and first != second:
            earlier[second].add(first)

    for changes in h.by_side.values():
        known = [step_of[change] for change in changes if change in step_of]
        for first, second in zip(known, known[1:], strict=False):
            order(first, second)
    for write in isolated(h):
        for w, changes, reply in zip(
            write.ws, write.changes, write.acks[0]["r"] if write.acks else (), strict=False
        ):
            if w["op"] in ("unlink", "retype") and not changes:
                side, step = sides_of(w)[0], (write.first["w"], None)
                order(step_of.get(h.change_at(side, reply[1])), step)
                order(
                    step,
                    step_of.get(next((c for c in h.by_side.get(side, ()) if c.version > reply[1]), None)),
                )
    times = sorted({write.acked for write in h.writes.values()} - {NEVER})
    for first, second in zip(times, times[1:], strict=False):
        order(first, second)
    for step in set(step_of.values()):
        write = h.writes[step[0]]
        order(step, write.acks and write.acked)
        order((index := bisect_left(times, write.start)) and times[index - 1], step)
    try:
        TopologicalSorter(earlier).prepare()
    except CycleError as error:
        cycle = [h.writes[step[0]] for step in error.args[1] if isinstance(step, tuple)]
        yield cycle[0].first, "cycle", str([(write.first["w"], write.changes) for write in cycle])
    yield from (None for write in isolated(h) if any(write.changes))


@lie(isolated_blocks_and_single_writes_have_one_order)
def swap_two_blocks_on_one_object(h):
    def puts(write):
        return {w["id"]: index for index, w in enumerate(write.ws) if w["op"] == "put"}

    blocks = [write for write in isolated(h) if len(write.attempts) == len(write.acks) == 1]
    a, b = next((a, b) for a, b in combinations(blocks, 2) if len(puts(a).keys() & puts(b).keys()) > 1)
    id = min(puts(a).keys() & puts(b).keys())
    i, j = puts(a)[id], puts(b)[id]
    for field in ("ws", "r"):
        a.first[field][i], b.first[field][j] = b.first[field][j], a.first[field][i]


def atomic_replies(h):
    """Each `ATOMIC` command, with its queries and their replies, over all the rounds of a plan."""
    reads = (read for read in h.reads if "ATOMIC" in read[0]["opts"])
    for _, group in groupby(reads, key=lambda read: (read[0]["c"], read[0]["n"])):
        group = list(group)
        yield group[0][0], group


def tear(h, reads, needs):
    """Raises the lowest version that each read can have shown, since an absent object has none."""
    versions = [reply[0] if reply else 0 for _, _, _, reply in reads]
    is_settled = False
    while not is_settled:
        is_settled = True
        for index, read in enumerate(reads):
            for other, version in zip(reads, versions, strict=True):
                floor = needs.at((other[2], read[2]), version + 1)
                if floor > versions[index]:
                    if (later := h.seen(read, floor)) is None:
                        return (
                            f"{other[1]} at {version} shows a block that {read[1]} at {versions[index]} lacks"
                        )
                    versions[index], is_settled = later, False


@check("P11")
def an_atomic_reply_shows_each_isolated_block_whole(h):
    """A reply is the state at its version, so a list shows every write up to that, returned or not."""
    made = ([(c.side[:2], c.version) for c in sure_changes(write)] for write in isolated(h))
    needs = Timeline(((a, b), shown, needed) for block in made for a, shown in block for b, needed in block)
    for event, reads in atomic_replies(h):
        if reads := [read for read in reads if not code(read[3])]:
            text = tear(h, reads, needs)
            yield text and (event, f"{event['via']} {'plan' if 'round' in event else 'read'}", text)


@lie(an_atomic_reply_shows_each_isolated_block_whole)
def show_a_list_from_before_its_block(h):
    """The block's token makes every item of the reply show the block."""
    for event, reads in atomic_replies(h):
        if "covers" in event and "round" not in event and not code(event["r"]):
            written = {item for item, _ in h.made(h.writes[event["covers"][0]])}
            shown = {item: reply for _, _, item, reply in reads if item in written and item[1]}
            if len(shown) > 1:
                shown.popitem()[1][0] = 0


@check("A1")
def an_atomic_read_fails_whole(h):
    for event in h.of["read"] + h.of["planned"]:
        if "ATOMIC" in event["opts"] and "round" not in event and not code(event["r"]):
            text = str(event["r"])
            yield (event, event["via"], text) if "'UNAVAILABLE " in text else None


@lie(an_atomic_read_fails_whole)
def refuse_one_item(h):
    next(e for e in h.of["read"] if "ATOMIC" in e["opts"] and "round" not in e and not code(e["r"]))["r"][
        0
    ] = REFUSAL


@check("A2")
def most_atomic_reads_are_answered(h):
    cases = [
        (event, words(event["r"]), f"{event['items']} got {event['r']}") if code(event["r"]) else None
        for event, _ in atomic_replies(h)
        if h.is_calm(event["t0"], event["t1"]) and code(event["r"]) != "MOVED" and not h.is_away(event)
    ]
    yield from cases if sum(map(bool, cases)) > len(cases) / 100 else [None] * len(cases)


@lie(most_atomic_reads_are_answered)
def refuse_atomic_reads(h):
    for event in [event for event in h.of["read"] if "ATOMIC" in event["opts"]][::5]:
        event["r"] = REFUSAL


def replacements(h):
    return (write for write in h.writes.values() if write.ws[0]["op"] == "replace")


def links_at(h, w, version):
    return h.answer_at(["RANGE", w["id"], w["type"], 0, 10_000], version)[2]


@check("V2")
def a_replacement_makes_the_whole_list_at_one_version(h):
    for write in replacements(h):
        w, versions = write.ws[0], {change.version for change in write.changes[0]}
        if write.acks or versions:
            version = min(versions, default=0)
            outcome = [len(links_at(h, w, version - 1)), version]
            holds = len(versions) == 1 and sorted(links_at(h, w, version)) == sorted(w["links"])
            holds &= all(ack["r"][0][:2] == outcome for ack in write.acks)
            yield None if holds else (write.first, "replace", f"{write.first['r']}, and not {outcome}")


@lie(a_replacement_makes_the_whole_list_at_one_version)
def ask_for_another_link(h):
    next(write for write in replacements(h) if write.acks).ws[0]["links"].append([999, 0, "a lie:"])


@check("V2 T1")
def a_backup_holds_a_replaced_list_of_one_version(h):
    lists = {(write.ws[0]["id"], write.ws[0]["type"]) for write in replacements(h)}
    for backup, items, held in restored(h):
        for id, type in lists & items:
            links = sorted([side[2], *state] for side, state in held.items() if side[:2] == (id, type))
            states = (links_at(h, {"id": id, "type": type}, v) for v in {0, *h.versions[id, type]})
            holds = any(len(state) == len(links) and sorted(state) == links for state in states)
            yield None if holds else (backup, "mixture", f"{backup['name']} has {links}")


@lie(a_backup_holds_a_replaced_list_of_one_version)
def restore_a_part_of_a_list(h):
    lists = {(write.ws[0]["id"], write.ws[0]["type"]) for write in replacements(h)}
    pairs = (pair for event in h.of["restored"] for pair in zip(event["items"], event["r"], strict=True))
    next(reply for query, reply in pairs if item_of(query) in lists and len(reply[2]) > 2)[2].pop()


def states_during(h, side, scan):
    """What a scan may give for the side. None stands for nothing."""
    floor, states = h.acked.at(side[:2], scan["t0"]), [None]
    for change in h.by_side.get(side, ()):
        if change.write and change.write.start > scan["t1"]:
            break
        state = change.state
        if side[1] is None:
            state = (change.version, state[1]) if state and state[0] == scan["type"] else None
        states = [state] if change.version <= floor else [*states, state]
    return states


@check("V1")
def a_scan_gives_each_lasting_item_once(h):
    for scan in h.of["scan"]:
        type = scan["type"] if scan["kind"] == "LINK" else None
        found = [((row[0], type, row[1] if type else None), tuple(row[-2:])) for row in scan["r"]]
        counts, given = Counter(side for side, _ in found), dict(found)
        for side in {side for side in h.by_side if side[1] == type} | given.keys():
            if counts[side] > 1:
                yield scan, "twice", f"{side} came {counts[side]} times"
            elif given.get(side) not in (states := states_during(h, side, scan)):
                yield scan, "state", f"{side} gave {given.get(side)}, and none of {states}"
            else:
                yield None


@lie(a_scan_gives_each_lasting_item_once)
def skip_a_page(h):
    del next(scan for scan in h.of["scan"] if len(scan["r"]) > 100)["r"][:100]


@check("V1 G1 G31")
def a_scans_call_is_answered(h):
    for event in h.of["scan call"]:
        may_fail = ["UNAVAILABLE", "OVERLOADED"] * (not h.is_calm(event["t0"], event["t1"]))
        if not h.is_away(event):
            holds = code(event["r"]) in (None, *may_fail) and event["t1"] - event["t0"] <= LIMIT
            yield None if holds else (event, words(event["r"]), f"{event['words']} got {event['r']}")


@lie(a_scans_call_is_answered)
def refuse_a_cursor(h):
    h.of["scan call"][0]["r"] = {"e": "ERR a lie"}
