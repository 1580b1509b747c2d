"""Isolated blocks, as the clients of transactions.py use them."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from falsify import REFUSAL, lie
from judge import History, check
from transactions import ACCOUNTS, GROUP_LIMIT, OPENING_BALANCE, balance
from wire import code

Event = dict[str, Any]
Cases = Iterator[tuple[Event, str, str] | None]

TOTAL = OPENING_BALANCE * len(ACCOUNTS)
BLOCKS = ["transfer", "audit", "paint", "join", "duty", "checked like", "post purge"]


def made(h: History, kind: str) -> list[Event]:
    return [event for event in h.of[kind] if not code(event["r"])]


def by_race(events: list[Event]) -> dict[int, list[Event]]:
    races = defaultdict(list)
    for event in events:
        races[event["id"]].append(event)
    return races


@check("I1")
def each_account_ends_with_exactly_its_transfers(h: History) -> Cases:
    gained = Counter[int]()
    for event in made(h, "transfer"):
        gained.update(dict(zip(event["pair"], (-event["amount"], event["amount"]), strict=True)))
    expected = [OPENING_BALANCE + gained[id] for id in ACCOUNTS]
    last_transfer = max(event["t1"] for event in h.of["transfer"])
    for event in h.of["balances"]:
        if event["t0"] > last_transfer:
            found = [balance(it) for it in event["r"]]
            yield None if found == expected else (event, "balances", f"{found}, and not {expected}")


@lie(each_account_ends_with_exactly_its_transfers)
def make_a_refused_transfer(h: History) -> None:
    made(h, "transfer")[0]["r"] = {"e": "CONFLICT a lie"}


@check("I1 I5")
def no_audit_and_no_backup_finds_money_made_or_lost(h: History) -> Cases:
    restored = [(event, [balance(it) for it in event["r"]]) for event in h.of["restored"]]
    for event, balances in restored + [(event, event["balances"]) for event in made(h, "audit")]:
        yield None if sum(balances) == TOTAL else (event, event["k"], f"the balances are {balances}")


@lie(no_audit_and_no_backup_finds_money_made_or_lost)
def restore_half_a_transfer(h: History) -> None:
    account = next(it for event in h.of["restored"] for it in event["r"] if it)
    account[2] = balance(account) + 1


def colours_in(event: Event) -> list[str | None]:
    walls, sides = event["r"][:4], event["r"][4:]
    return [it and it[2] for it in walls] + [it[2][0][2] if it[2] else None for it in sides]


@check("I1")
def no_race_leaves_a_mixture(h: History) -> Cases:
    for event in h.of["after paint"]:
        colours = colours_in(event)
        is_one = colours[0] and colours == colours[:1] * len(colours)
        yield None if is_one else (event, "mixture", f"the colours are {colours}")


@lie(no_race_leaves_a_mixture)
def leave_a_losers_wall(h: History) -> None:
    h.of["after paint"][0]["r"][2][2] = "another colour"


@check("I1")
def exactly_one_of_two_doctors_goes_off_duty(h: History) -> Cases:
    for event in h.of["after duty"]:
        yield None if event["r"].count(None) == 1 else (event, "write skew", f"{event['r']}")


@lie(exactly_one_of_two_doctors_goes_off_duty)
def let_both_doctors_go(h: History) -> None:
    h.of["after duty"][0]["r"][:] = [[1, "leave", ""]] * 2


@check("I2")
def a_group_fills_up_to_its_limit_and_no_further(h: History) -> Cases:
    races = by_race(h.of["join"])
    for event in h.of["after join"]:
        joins, members = races[event["id"]], sorted(link[0] for link in event["r"][0][2])
        admitted = sorted(join["person"] for join in joins if not code(join["r"]))
        holds = members == admitted and len(members) == min(GROUP_LIMIT, len(joins))
        yield (
            None
            if holds
            else (event, "group", f"{members} are in, and {admitted} of {len(joins)} were told so")
        )


@lie(a_group_fills_up_to_its_limit_and_no_further)
def admit_one_more(h: History) -> None:
    next(event for event in h.of["join"] if code(event["r"]))["r"] = [1, 1, ""]


@check("I3")
def a_purge_deletes_every_like_that_found_its_post(h: History) -> Cases:
    liked, purged = by_race(made(h, "checked like")), by_race(made(h, "post purge"))
    for event in h.of["after post"]:
        if event["id"] in liked and event["id"] in purged:
            counts = [count for _, count in event["r"]]
            yield (event, "orphan", f"the lists have {counts} links") if any(counts) else None


@lie(a_purge_deletes_every_like_that_found_its_post)
def spare_a_like(h: History) -> None:
    liked = by_race(made(h, "checked like"))
    next(event for event in h.of["after post"] if event["id"] in liked)["r"][0][1] = 1


@check("I4")
def every_block_is_decided_in_the_end(h: History) -> Cases:
    for event in (event for kind in BLOCKS for event in h.of[kind]):
        yield None if code(event["r"]) in (None, "CONFLICT") else (event, event["k"], f"{event['r']}")


@lie(every_block_is_decided_in_the_end)
def keep_a_lock(h: History) -> None:
    h.of["duty"][-1]["r"] = REFUSAL


def counted(reply: Any) -> int:
    return sum(link[1] for link in reply[2])


@check("I6")
def a_line_makes_each_block_whole_once_and_in_order(h: History) -> Cases:
    lines = by_race(h.of["line"])
    for event in h.of["after line"]:
        # Another client may still have been repeating its blocks. That one reads later.
        if any(line["t1"] > event["t0"] for line in lines[event["id"]]):
            continue
        followed, total = {link[0] for link in event["r"][0][2]}, counted(event["r"][1])
        results = [reply[2][0] for line in lines[event["id"]] for reply in line["r"] if not code(reply)]
        if total != len(followed) or len(set(results)) < len(results) or max(results, default=0) > total:
            yield event, "count", f"{len(followed)} follows, a count of {total}, and the results {results}"
        for line in lines[event["id"]]:
            counts = [reply[2][0] for reply in line["first"] if not code(reply)]
            yield None if counts == sorted(counts) else (line, "order", f"the counts were {counts}")
            for other, reply in zip(line["others"], line["r"], strict=True):
                is_made, is_doomed = other in followed, other in line["doomed"]
                holds = code(reply) in ("UNKNOWN", "BROKEN") or is_made == (not code(reply))
                holds &= not is_made if is_doomed else code(reply) != "CONFLICT"
                yield None if holds else (line, "block", f"{other} got {reply}, and is made: {is_made}")


@lie(a_line_makes_each_block_whole_once_and_in_order)
def count_a_follow_twice(h: History) -> None:
    next(event for event in reversed(h.of["after line"]) if event["r"][1][2])["r"][1][2][0][1] += 1


@check("P11")
def no_atomic_read_finds_a_mixture_or_a_wrong_count(h: History) -> Cases:
    for event in made(h, "atomic paint") + made(h, "atomic line"):
        if any(map(code, event["r"])):
            yield event, "failed in part", f"{event['r']}"
        elif event["k"] == "atomic paint":
            yield None if len(set(colours_in(event))) == 1 else (event, "mixture", f"{event['r']}")
        else:
            yield None if event["r"][0][1] == counted(event["r"][1]) else (event, "count", f"{event['r']}")


@lie(no_atomic_read_finds_a_mixture_or_a_wrong_count)
def show_a_wall_unpainted(h: History) -> None:
    next(event for event in made(h, "atomic paint") if event["r"][0])["r"][1] = None
