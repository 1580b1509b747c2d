"""The text of a position in every shard's feed. clients/README.md gives the form, which all clients share."""

import re
from binascii import crc_hqx
from collections.abc import Sequence

from ..errors import InvalidCommand

# An entry's id: its version, and its number among the shard's changes of that version. A third number is its
# stamp, which names the primary that made the change, since a later change may get the id of a lost one.
Position = tuple[int, ...]

_DIGITS = "0123456789abcdefghijklmnopqrstuvwxyz"
_POSITION = re.compile(r"([0-9a-z]{1,13})(?:-([0-9a-z]{1,13}))?(?:-([0-9a-z]{1,7}))?")


def encode_cursor(positions: Sequence[str], cluster_id: str) -> str:
    """Joins the results of `encode_position`."""
    body = ".".join(positions)
    return f"{body}_{_checksum(body, cluster_id)}"


def encode_position(position: Position) -> str:
    return _base36(position[0]) if position[1:] == (0,) else "-".join(map(_base36, position))


def decode_cursor(cursor: str, cluster_id: str, shards: int) -> list[Position]:
    body, _, checksum = cursor.rpartition("_")
    matches = [_POSITION.fullmatch(part) for part in body.split(".")]
    if len(matches) != shards or not all(matches) or checksum != _checksum(body, cluster_id):
        raise InvalidCommand("the cursor is garbled, or is another cluster's")
    return [_decode_position(match) for match in matches if match]


def _decode_position(match: re.Match[str]) -> Position:
    return tuple(int(digits, 36) for digits in (match[1], match[2] or "0", match[3]) if digits)


def _checksum(body: str, cluster_id: str) -> str:
    return _base36(crc_hqx((cluster_id + body).encode(), 0))


def _base36(number: int) -> str:
    text = ""
    while number:
        number, digit = divmod(number, 36)
        text = _DIGITS[digit] + text
    return text or "0"
