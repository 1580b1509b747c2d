"""The ids of keys that are not ids themselves, such as UUIDs."""

from enum import Enum
from hashlib import sha256
from uuid import UUID


def key_id(space: str, key: str | int | UUID) -> int:
    """The id that `liana import` and `liana follow` give to a key in the id space with this name.

    A string counts exactly as it is, so a UUID in one must be in lower case, with hyphens.
    """
    if isinstance(key, bool) or not isinstance(key, str | int | UUID):
        raise TypeError(f"a key must be a str, an int or a UUID, not {type(key).__name__}")
    # A member of an enum may print as its name, and not as the value that a table has.
    text = f"{space}:{key.value if isinstance(key, Enum) else key}"
    return 1 << 62 | int.from_bytes(sha256(text.encode()).digest()[:8], "big") >> 2
