"""`NX`, `LINK.CHECK`, `LINK.INCR`, `KEEP` and `TTL`, as the clients of everyday.py use them."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from everyday import KEEP, LONGER_TTL, TTL
from falsify import lie
from judge import LIMIT, History, Timeline, check
from wire import code


def final_links(h):
    """For the first id of each pair, every reading of the link and of its inverse."""
    links = defaultdict(list)
    for event in h.of["after the races"]:
        for index, (id, _) in enumerate(event["pairs"]):
            links[id] += [reply[2] for reply in event["r"][2 * index : 2 * index + 2]]
    return links


@check("E1")
def a_like_has_one_winner_whose_data_stays(h):
    races, final = defaultdict(list), final_links(h)
    for event in h.of["like"]:
        races[event["id"]].append(event)
    for id, events in races.items():
        winners = [event["tag"] for event in events if code(event["r"]) or event["r"][0]]
        holds = len(winners) == 1 and all([link[2] for link in side] == winners for side in final[id])
        yield None if holds else (events[0], "winners", f"{winners} won, and {final[id]} is left")


@lie(a_like_has_one_winner_whose_data_stays)
def let_a_second_like_win(h):
    next(event for event in h.of["like"] if not event["r"][0])["r"][0] = 1


@check("E2")
def no_checked_follow_outlives_a_blocking(h):
    final = final_links(h)
    for event in h.of["blocking"]:
        yield (event, "follower", f"{event['id']} still follows") if any(final[event["id"]]) else None


@lie(no_checked_follow_outlives_a_blocking)
def keep_a_blocked_follower(h):
    final_links(h)[next(iter(h.of["blocking"]))["id"]][0].append([1, 1, ""])


@check("E3")
def each_increment_counts_once_and_in_order(h):
    def value(event):
        return 0 if code(event["r"]) else event["r"][0]

    acknowledged = Timeline((None, event["t1"], value(event)) for event in h.of["increment"])
    for place, event in enumerate(sorted(h.of["increment"], key=value), 1):
        holds = value(event) == place > acknowledged.at(None, event["t0"])
        yield None if holds else (event, "result", f"increment {place} got {event['r']}")


@lie(each_increment_counts_once_and_in_order)
def count_an_increment_twice(h):
    next(iter(h.of["increment"]))["r"][0] += 1


@check("E4")
def no_read_finds_a_list_over_its_cap(h):
    for event in h.of["capped count"]:
        yield None if code(event["r"]) or event["r"][1] <= KEEP else (event, "count", f"{event['r']}")


@lie(no_read_finds_a_list_over_its_cap)
def show_an_add_without_its_delete(h):
    next(event for event in h.of["capped count"] if event["r"][1] == KEEP)["r"][1] += 1


@check("E1 E3 E4 T1")
def the_votes_add_up_at_the_end_and_in_every_backup(h):
    for event in h.of["tally"] + h.of["restored"]:
        every, newest, once, number = (reply[2] for reply in event["r"])
        counted = sum(link[1] for link in number)
        holds = newest == every[:KEEP] and once == every and counted == len(every)
        holds &= event["k"] == "restored" or counted == len(h.of["vote"])
        yield (
            None
            if holds
            else (
                event,
                event["k"],
                f"{len(every)} votes, {len(newest)} kept, {len(once)} by NX, {counted} counted",
            )
        )


@lie(the_votes_add_up_at_the_end_and_in_every_backup)
def restore_a_later_count(h):
    next(event for event in h.of["restored"] if event["r"][3][2])["r"][3][2][0][1] += 1


@check("E5")
def a_story_expires_with_its_links_and_never_early(h):
    for event in h.of["expiry"]:
        if not event["gone"] or event["r"][1][1]:
            yield event, "never", f"{event['r']} is left"
        elif event["gone"] < event["t0"] + TTL:
            yield event, "early", f"it was gone after {event['gone'] - event['t0']:.2f} s"
        elif event["last seen"] > event["written"] + TTL + LIMIT and h.is_calm(event["t0"], event["gone"]):
            yield event, "late", f"it was there after {event['last seen'] - event['written']:.2f} s"
        else:
            yield None


@lie(a_story_expires_with_its_links_and_never_early)
def expire_a_story_early(h):
    event = next(iter(h.of["expiry"]))
    event["gone"] = event["t0"] + TTL / 2


def revised_stories(h: History) -> list[tuple[Any, Any]]:
    """Each revision that was surely in time, with the last look at its story."""
    revisions = {
        event["id"]: event for event in h.of["revision"] if event["t1"] < event["began"] + LONGER_TTL
    }
    return [(revisions[look["id"]], look) for look in h.of["revised"] if look["id"] in revisions]


@check("E6")
def a_put_or_a_delete_cancels_an_expiry_and_an_update_keeps_it(h: History) -> Iterator[Any]:
    for revision, look in revised_stories(h):
        story, (_, links) = look["r"]
        if revision["cancels"]:
            holds = links == 1 and bool(story) == (revision["words"][0] == "OBJ.PUT")
        elif h.is_calm(revision["began"], look["t1"]):
            holds = revision["r"][0] == 1 and not story
        else:
            continue
        yield None if holds else (look, revision["words"][0], f"{revision['words']} left {look['r']}")


@lie(a_put_or_a_delete_cancels_an_expiry_and_an_update_keeps_it)
def purge_a_story_that_was_put_again(h: History) -> None:
    next(look for revision, look in revised_stories(h) if revision["cancels"])["r"] = [None, [0, 0]]


def in_order(links: dict[int, list[Any]]) -> list[list[Any]]:
    return sorted(([id2, *link] for id2, link in links.items()), key=lambda link: (-link[1], -link[0]))


def result_of(words: list[Any], links: dict[int, list[Any]]) -> int | str:
    """Applies the write to the links, as the contract describes it."""
    name, _, _, id2, *rest = words
    exists = id2 in links
    if name == "LINK.CHECK":
        return int(exists) if exists == (rest == ["EXISTS"]) else "CONFLICT"
    if name == "LINK.DEL":
        return int(links.pop(id2, None) is not None)
    if name == "LINK.INCR":
        time, data = links.get(id2, [0, ""])
        links[id2] = [min(max(time + rest[0], 0), 2**63 - 1), data]
        return links[id2][0]
    if not (exists and "NX" in rest):
        links[id2] = [rest[1], rest[3]]
        for last, _, _ in in_order(links)[rest[-1] :][-16:] if "KEEP" in rest else ():
            del links[last]
    return int(not exists)


@check("E1 E3 E4 E7 E8 E9")
def a_list_with_one_writer_follows_the_contract(h: History) -> Iterator[Any]:
    lists = defaultdict(dict)
    for event in h.of["entry"]:
        links, reply = dict(lists[event["id"]]), event["r"]
        if "words" in event:
            want = [result_of(words, links) for words in event["words"]]
            got = code(reply) or [one[0] for one in (reply if len(want) > 1 else [reply])]
            if "CONFLICT" in want:
                want = "CONFLICT"
            else:
                lists[event["id"]] = links
        else:
            want, got = [len(links), in_order(links)], code(reply) or reply[1:]
        yield None if got == want else (event, "list", f"{got}, and not {want}: {event.get('words')}")


@lie(a_list_with_one_writer_follows_the_contract)
def refuse_a_block_whose_checks_held(h: History) -> None:
    next(event for event in h.of["entry"] if "words" in event and not code(event["r"]))["r"] = {
        "e": "CONFLICT"
    }
