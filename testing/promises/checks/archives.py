"""Undos and restores, by the states that the clients of editors.py gave their items."""

from archives import TTL
from falsify import lie
from judge import LIMIT, check
from wire import code


def edits_of(h, editor):
    return [event for event in h.of["edit"] if event["editor"] == editor]


def effects(edit, only_changes=False):
    """The items that a write has written, with their new states. A delete that finds nothing is no change."""
    assert not code(edit["r"]), f"a write was never decided: {edit['r']}"
    if edit["words"][0][0] == "OBJ.PURGE":
        return dict.fromkeys(map(tuple, edit["items"]))
    replies, made = edit["r"] if len(edit["words"]) > 1 else [edit["r"]], {}
    for item, words, (result, *_) in zip(edit["items"], edit["words"], replies, strict=True):
        states = {"OBJ.PUT": words[2:4], "LINK.ADD": words[5::2], "LINK.INCR": [result, ""]}
        if result or words[0] in states or not only_changes:
            made[tuple(item)] = states.get(words[0])
    return made


def state_after(edits):
    return {item: state for edit in edits for item, state in effects(edit).items()}


def cuts(edits, earliest, latest):
    """How many of the writes can have taken effect at some time between these."""
    return range(sum(e["t1"] < earliest for e in edits), sum(e["t0"] <= latest for e in edits) + 1)


def held(event):
    assert not code(event["r"]) and not any(map(code, event["r"])), f"a read was refused: {event['r']}"
    return {
        tuple(item): reply and reply[1:] if item[0] == "OBJ" else next((link[1:] for link in reply[2]), None)
        for item, reply in zip(event["items"], event["r"], strict=True)
    }


def one_of(event, states):
    """All of an editor's items must fit one of the states, so each block is whole."""
    found = held(event)
    differences = (
        [(i, it, state.get(i)) for i, it in found.items() if it != state.get(i)] for state in states
    )
    wrong = min(differences, key=len)
    text = f"item, found, expected: {wrong[:4]} {event.get('harm', '')} {event.get('output', '')}"
    return (event, event.get("why", "state"), text) if wrong else None


def is_of_type(item, type):
    return {None: True, "draft": item[0] == "OBJ", "loved_by": "loves" in item}[type]


def windows(edits, event):
    """Each way to divide the writes into those before the window, in it, and after it."""
    start, end = event["window"]
    pairs = ((i, j) for i in cuts(edits, start, start) for j in cuts(edits, end, end) if i <= j)
    return [(edits[:i], edits[i:j], edits[j:]) for i, j in pairs]


def kept_for_later_links(early, inside, late, listed):
    """The objects whose earlier TTL would purge a link that was set since, if the undo has listed them."""
    ids = {item[1] for e in late for item, it in effects(e).items() if it and item[0] == "LINK"}
    has_ttl = {
        tuple(item): "TTL" in words
        for e in early
        for item, words in zip(e["items"], e["words"], strict=False)
    }
    return {
        item: state
        for item, state in state_after(inside + late).items()
        if has_ttl.get(item) and item[1] in ids and f"object {item[1]}" in listed
    }


@check("C6")
def an_undo_takes_back_its_window_and_nothing_else(h):
    for event in h.of["undone"]:
        edits = edits_of(h, event["editor"])
        others = {item: it for item, it in state_after(edits).items() if not is_of_type(item, event["type"])}
        listed, found = (
            next(it["listed"] for it in h.of["undo"] if it["phase"] == event["phase"]),
            held(event),
        )
        states = []
        for early, inside, late in windows(edits, event):
            # The link may have been set only after another run had undone the object.
            kept = {
                i: it for i, it in kept_for_later_links(early, inside, late, listed).items() if it == found[i]
            }
            states.append(state_after(early + late) | kept | others)
        yield one_of(event, states)


@lie(an_undo_takes_back_its_window_and_nothing_else)
def overwrite_the_later_writes(h):
    for event in h.of["undone"]:
        event["window"][1] = event["t0"]


@check("C6")
def an_undo_succeeds_and_lists_what_was_written_since(h):
    """An item that has had its earlier state again need not be listed."""
    for undo in h.of["undo"]:
        yield (undo, "failed", undo["output"]) if undo["status"] else None
        for event in (event for event in h.of["undone"] if event["phase"] == undo["phase"]):
            due = []
            for early, inside, late in windows(edits_of(h, event["editor"]), event):
                before, since = state_after(early), state_after(e for e in late if e["t1"] < undo["t0"])
                as_before = {item for e in late for item, it in effects(e).items() if it == before.get(item)}
                changed = {item for e in inside for item in effects(e, only_changes=True)}
                due.append((changed & since.keys()) - as_before)
            for item in (item for item in set.intersection(*due) if is_of_type(item, undo["type"])):
                name = " ".join(map(str, ["object" if item[0] == "OBJ" else "link", *item[1:]]))
                names = {name, f"link {item[-1]} loved_by {item[1]}"} if "loves" in item else {name}
                yield None if names & set(undo["listed"]) else (undo, "unlisted", name)


@lie(an_undo_succeeds_and_lists_what_was_written_since)
def list_nothing(h):
    for undo in h.of["undo"]:
        undo["listed"] = []


def restores(h, why):
    return [event for event in h.of["restored edits"] if event["why"] == why]


def has_its_moment(h, event):
    edits = edits_of(h, event["editor"])
    return one_of(event, [state_after(edits[:cut]) for cut in cuts(edits, *event["between"])])


@check("C1 C3 C5")
def a_covered_moment_is_restored_exactly(h):
    """Those are ten seconds before a kill, either side of a gap, and the oldest time within `--keep`."""
    yield from (has_its_moment(h, event) for event in restores(h, "covered"))


@lie(a_covered_moment_is_restored_exactly)
def restore_an_earlier_moment(h):
    for event in restores(h, "covered"):
        event["between"] = [event["between"][1] + 2] * 2


@check("C1")
def an_add_that_raced_a_purge_is_restored_as_the_cluster_decided_it(h):
    live = {event["group"]: {link[0] for link in event["r"][0][2]} for event in h.of["live group"]}
    purged = {event["group"]: event["t1"] for event in h.of["group's purge"] if not code(event["r"])}
    for event in h.of["restored group"]:
        members, survivors = {link[0] for link in event["r"][0][2]}, live[event["group"]]
        users = {item[1] for item, reply in zip(event["items"][1:], event["r"][1:], strict=True) if reply}
        is_purged = purged.get(event["group"], float("inf")) < event["moment"]
        wrong = (users & survivors) - members | members - (users & survivors if is_purged else users)
        yield (event, "torn", f"the links of {sorted(wrong)}") if wrong else None


@lie(an_add_that_raced_a_purge_is_restored_as_the_cluster_decided_it)
def purge_the_racing_adds(h):
    for event in h.of["restored group"]:
        event["r"][0][2] = []


@check("C4")
def a_restore_refuses_what_it_lacks_and_changes_nothing(h):
    for event in restores(h, "not covered"):
        yield one_of(event, [{}]) if event["status"] else (event, "accepted", event["output"])
    for event in restores(h, "damaged"):
        yield one_of(event, [{}]) if event["status"] else has_its_moment(h, event)


@lie(a_restore_refuses_what_it_lacks_and_changes_nothing)
def accept_a_damaged_backup(h):
    next(event for event in restores(h, "damaged") if event["status"])["status"] = 0


@check("C4")
def verify_finds_each_damaged_or_missing_file(h):
    for harm, event in {event["harm"]: event for event in restores(h, "damaged")}.items():
        yield None if event["verified"] else (event, "passed", harm)


@lie(verify_finds_each_damaged_or_missing_file)
def overlook_the_damage(h):
    for event in restores(h, "damaged"):
        event["verified"] = 0


@check("C3")
def a_gap_is_reported(h):
    for event in h.of["gap"]:
        yield None if " gap" in event["output"] else (event, "silent", event["output"])


@lie(a_gap_is_reported)
def keep_a_gap_quiet(h):
    next(iter(h.of["gap"]))["output"] = ""


@check("C5")
def old_files_leave_the_place(h):
    for event in h.of["pruned"]:
        yield (event, "left", f"{event['left']}") if event["left"] else None


@lie(old_files_leave_the_place)
def keep_an_old_file(h):
    next(iter(h.of["pruned"]))["left"] = ["a lie"]


@check("C7")
def a_restored_object_has_the_time_that_it_had_left(h):
    for put, restore in zip(h.of["story"], h.of["story's restore"], strict=True):
        earliest, latest = (restore[t] + TTL - (restore["moment"] - put[t]) for t in ("t0", "t1"))
        for read in (read for read in h.of["restored story"] if read["words"][1] == put["words"][1]):
            holds = read["t0"] <= latest + LIMIT if read["r"] else read["t1"] >= earliest
            yield None if holds else (read, "expiry", f"{read['r']} at {read['t0'] - earliest:+.1f} s")


@lie(a_restored_object_has_the_time_that_it_had_left)
def expire_a_restored_object_at_once(h):
    next(iter(h.of["restored story"]))["r"] = None
