"""Splits a large batch of reads into READs, keeping the queries of one list or object together."""

from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from ..query import Query

# The most items that one READ takes.
MAX_ITEMS = 1000


def split(queries: Sequence[Query[Any]], shares: Mapping[str, list[int]]) -> list[tuple[str, list[int]]]:
    """Gives each READ's follower and positions. An item is cut only if it has too many queries by itself."""
    reads: list[tuple[str, list[int]]] = []
    for address, share in shares.items():
        by_item: defaultdict[Hashable, list[int]] = defaultdict(list)
        for at in share:
            by_item[queries[at].item].append(at)
        current: list[int] = []
        for group in by_item.values():
            for start in range(0, len(group), MAX_ITEMS):
                piece = group[start : start + MAX_ITEMS]
                if len(current) + len(piece) > MAX_ITEMS:
                    reads.append((address, current))
                    current = []
                current += piece
        reads.append((address, current))
    return reads


def torn_positions(queries: Sequence[Query[Any]], replies: Sequence[Any]) -> list[int]:
    """The positions of all queries of the items whose replies differ in version."""
    versions: dict[Hashable, int | None] = {}
    torn = set()
    for query, reply in zip(queries, replies, strict=True):
        version = reply[0] if reply and reply[1] is not None else None
        if versions.setdefault(query.item, version) != version:
            torn.add(query.item)
    return [at for at, query in enumerate(queries) if query.item in torn]
