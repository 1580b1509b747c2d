"""Hashed keys."""

import json
from collections.abc import Iterator
from typing import Any

from collisions import TWINS, key_id
from falsify import lie
from judge import History, check
from wire import code


@check("K1")
def each_hashed_id_has_one_key(h):
    for race in h.of["collision"]:
        yield None if len(race["winners"]) == 1 else (race, "winners", f"{race['winners']}")
        for event in (event for event in h.of["hashed key"] if race["t0"] <= event["t0"] <= race["t1"]):
            found, (_, _, records) = event["r"]
            key = found and json.loads(found[2])["id"]
            holds = key_id(key) == event["words"][2] and [it[2] for it in records] == [f"user:{key}"]
            holds &= key not in TWINS or key in race["winners"]
            yield None if holds else (event, "key", f"{event['words'][2]} has {event['r']}")


@lie(each_hashed_id_has_one_key)
def let_the_loser_overwrite(h):
    race = next(iter(h.of["collision"]))
    race["winners"] = [twin for twin in TWINS if twin not in race["winners"]]


@check("K1 K2")
def no_rival_gets_the_id_of_a_purged_key(h: History) -> Iterator[Any]:
    """Outside a fault, the collision must be the reason why it fails."""
    for event in h.of["rival"]:
        names_collision = any(it in event["output"] for it in ("both hash", "belong to other keys"))
        is_refused = event["status"] and (names_collision or not event["is_calm"])
        yield None if is_refused else (event, "rival", event["output"])


@lie(no_rival_gets_the_id_of_a_purged_key)
def let_a_rival_in(h: History) -> None:
    next(iter(h.of["rival"]))["status"] = 0


@check("K1 K2")
def a_returning_key_keeps_its_object(h: History) -> Iterator[Any]:
    for owner, read in zip(h.of["owner"], h.of["owner's object"], strict=True):
        holds = read["r"] and not code(read["r"]) and json.loads(read["r"][2]) == owner["want"]
        yield None if holds else (read, "object", f"{read['r']}, and not {owner['want']}")


@lie(a_returning_key_keeps_its_object)
def let_the_purge_take_the_new_object(h: History) -> None:
    next(iter(h.of["owner's object"]))["r"] = None
