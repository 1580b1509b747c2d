"""What a bulk load must refuse, and what it must leave alone."""

from contests import SIDE
from falsify import REFUSAL, lie
from judge import REFUSALS, check
from wire import code


@check("L1 L3 P1")
def a_load_keeps_other_writes_and_names_a_bad_row(h):
    for event in h.of["contest"]:
        if name := event["must name"]:
            yield None if event["status"] and name in event["output"] else (event, "named", event["output"])
        ids = [item[1] for item in event["items"]]
        for (_, id, type, *_), reply in zip(event["items"], event["r"], strict=True):
            loaded = set() if event["status"] else set(ids[SIDE:] if type == "likes" else ids[:SIDE])
            rivals = [(e["words"][1], code(e["r"])) for e in h.of["rival"] if e["words"][3] == id]
            least = loaded | {other for other, error in rivals if not error}
            most = loaded | {other for other, error in rivals if error not in REFUSALS}
            holds = not code(reply) and least <= {link[0] for link in reply[2]} <= most
            text = f"{id} {type} has {str(reply)[:80]}, after {rivals} and {event['output']}"
            yield None if holds and reply[1] == len(reply[2]) else (event, "list", text)


@lie(a_load_keeps_other_writes_and_names_a_bad_row)
def let_a_load_erase_a_link(h):
    next(reply for event in h.of["contest"] for reply in event["r"] if reply[1] == 1)[1:] = 0, []


@check("L3")
def no_backup_holds_a_part_of_a_load(h):
    for event in h.of["overlap"]:
        yield None if event["rows"] in (0, SIDE * SIDE) else (event, "part", f"{event['rows']} rows")


@lie(no_backup_holds_a_part_of_a_load)
def back_up_one_loaded_row(h):
    next(iter(h.of["overlap"]))["rows"] = 1


def reads_that_must_succeed(h):
    cuts = [cut for e in h.episodes if not e["name"].startswith("load") for cut in e["cut"]]
    losses = [e for e in h.episodes if e["name"] == "lose_follower"]
    for event in h.of["load read"]:
        node, t0, t1 = event["f"], event["t0"], event["t1"]
        is_cut_off = not event["opts"] and any(
            node in cut[0] and cut[1] <= t0 and t1 <= cut[2] for cut in cuts
        )
        has_others = (not node or node.endswith("-proxy")) and any(
            e["start"] <= t0 <= e["healed"] for e in losses
        )
        if (h.is_calm(t0, t1) or is_cut_off or has_others) and not h.is_away(event):
            yield event


@check("P4c P7a X2")
def a_finished_load_fails_no_read(h):
    for event in reads_that_must_succeed(h):
        error = event["r"] if code(event["r"]) else next(filter(code, event["r"]), None)
        yield (event, code(error), f"{event['opts']} got {error}") if error else None


@lie(a_finished_load_fails_no_read)
def refuse_after_a_load(h):
    next(reads_that_must_succeed(h))["r"] = REFUSAL


def piped(h):
    return [event for event in h.of["load read"] if event["role"] == "load piper" and not code(event["r"])]


@check("L2")
def no_pipeline_goes_back_to_before_a_load(h):
    shown = set()
    for event in piped(h):
        key, count = (event["c"], event["load"]), event["r"][0][1]
        yield (event, "back", f"{event['items']} got {event['r']}") if key in shown and not count else None
        if count:
            shown.add(key)


@lie(no_pipeline_goes_back_to_before_a_load)
def end_a_pipeline_before_its_load(h):
    next(event for event in reversed(piped(h)) if event["r"][0][1])["r"][0][1] = 0
