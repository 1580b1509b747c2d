"""Hashed keys."""

import json

from collisions import TWINS, key_id
from falsify import lie
from judge import check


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
