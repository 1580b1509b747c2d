import json
from enum import Enum
from pathlib import Path
from uuid import UUID

import pytest

from liana import key_id

VECTORS = json.loads((Path(__file__).parents[2] / "key-ids.json").read_bytes())


def test_keys_get_the_ids_that_all_clients_agree_on() -> None:
    assert [[space, key, str(key_id(space, key))] for space, key, _ in VECTORS] == VECTORS


def test_a_uuid_or_an_integer_counts_as_postgresql_prints_it() -> None:
    space, uuid, id = VECTORS[0]
    assert key_id(space, UUID(uuid.upper())) == int(id)
    assert key_id(space, 42) == key_id(space, "42")
    for key in (42.0, b"42", None, True):
        with pytest.raises(TypeError):
            key_id(space, key)


def test_a_member_of_an_enum_counts_as_its_value() -> None:
    assert key_id("tag", Enum("Tag", {"NEWS": "news"}, type=str)("news")) == key_id("tag", "news")
