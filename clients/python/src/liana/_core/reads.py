"""The plan of a batch of reads: each follower is sent its share, retried until every answer is valid."""

from collections.abc import Hashable, Iterable, Sequence
from functools import partial
from operator import attrgetter
from typing import Any

from ..errors import LianaError, Overloaded, Unavailable
from ..query import Query
from .attempts import Attempts
from .floors import Floors
from .monitor import Budget
from .region import Region
from .routing import slot_of
from .splitting import MAX_ITEMS, split, torn_positions
from .steps import ConnectionKind, Origin, Pause, Plan, Request, Words, error_in
from .versions import RETRIES_BEFORE_FRESH, UNKNOWN, Known, Versions

# This is bytes and not str, so that no token can be mistaken for it.
FRESH = b"FRESH"
_id_of = attrgetter("id")


class Reads:
    def __init__(self, region: Region) -> None:
        self._region = region
        self._budget = Budget()
        self._floors = floors = Floors()
        self._versions = Versions(
            lambda item, version, origin: floors.note(slot_of(item[0]), version, origin)
        )

    def read(
        self,
        queries: Sequence[Query[Any]],
        kind: ConnectionKind,
        options: Words,
        fails_if_shed: bool,
        attempts: Attempts,
    ) -> Plan[tuple[Any, ...]]:
        """The queries of one id are sent and retried together, so that they see one version."""
        self._budget.note_reads(len(queries))
        answers: list[Any] = [None] * len(queries)
        # The queries that have no valid answer yet, and the position of each in the batch.
        waiting = queries
        positions: Sequence[int] = range(len(queries))
        discards, ahead = 0, None
        load = self._region.load
        while waiting:
            if discards > RETRIES_BEFORE_FRESH and FRESH not in options:
                kind, options = "write", (*options, FRESH)
            if self._region.needs_discovery():
                yield from self._region.discover(attempts)
            # All answers must come from the same bulk load, or they could show a part of one.
            if load != self._region.load:
                load, waiting, positions = self._region.load, queries, range(len(queries))
            words = options if load is None else (*options, b"LOAD", load)
            by_follower = self._region.divide([*map(_id_of, waiting)], attempts, ahead)
            whole = by_follower.items() if len(waiting) <= MAX_ITEMS else split(waiting, by_follower)
            shares, requests = [], []
            has_demands = self._floors.demand_of_all()
            for to, positions_there in whole:
                for up_to, share in (
                    self._by_demand(waiting, positions_there) if has_demands else [(0, positions_there)]
                ):
                    shares.append((up_to, share))
                    requests.append(self._request(to, waiting, share, kind, words, up_to))
            before = self._known_of(query.item for query in waiting) if FRESH in options else None
            outcomes = yield from self._region.send(requests)

            again: list[int] = []
            failure = ahead = None
            has_discarded = False
            # Here and below, a strict `zip` would cost a small read a hundredth of its time.
            for number, outcome in enumerate(outcomes):
                (up_to, share), origin = shares[number], requests[number].origin
                if error := error_in(outcome):
                    again += share
                    if (named := load_named_by(error)) and named > (load or 0):
                        self._region.load = named
                    else:
                        attempts.failed_at(origin.address, error)
                        failure = error
                    continue
                items = [waiting[at].words[1:3] for at in share]
                if newer := self._admit(items, outcome, origin, before):
                    ahead, again, has_discarded = newer, again + share, True
                # This comes second, since the table may just have forgotten one of these very items.
                elif not (before or self._meets_floors(items, outcome, origin, up_to)):
                    again, has_discarded = again + share, True
                else:
                    for place, at in enumerate(share):
                        answers[positions[at]] = waiting[at].decode(outcome[place])
            if not again:
                break
            waiting, positions = [waiting[at] for at in again], [positions[at] for at in again]
            discards += has_discarded
            if failure:
                try:
                    yield pause_after(failure, fails_if_shed, attempts)
                except Unavailable:
                    # No follower has been found that has our load, so later reads make do with this one.
                    if (named := load_named_by(failure)) is not None:
                        self._region.load = named
                    raise
        self._region.succeeded(attempts)
        return tuple(answers)

    def read_large(
        self,
        queries: Sequence[Query[Any]],
        kind: ConnectionKind,
        options: Words,
        fails_if_shed: bool,
        attempts: Attempts,
    ) -> Plan[tuple[Any, ...]]:
        """One list may have more queries than fit in a READ. They go again until they share a version."""
        undecoded = [Query(query.id, query.words, _as_it_is) for query in queries]
        replies: list[Any] = [None] * len(queries)
        positions = list(range(len(queries)))
        load = None
        while True:
            waiting = [undecoded[at] for at in positions]
            answers = yield from self.read(waiting, kind, options, fails_if_shed, attempts)
            for at, answer in zip(positions, answers, strict=True):
                replies[at] = answer
            if len(waiting) < len(queries) and load != self._region.load:
                positions = list(range(len(queries)))
                continue
            load = self._region.load
            positions = [positions[at] for at in torn_positions(waiting, answers)]
            if not positions:
                return tuple([query.decode(reply) for query, reply in zip(queries, replies, strict=True)])
            error = Unavailable(f"an item with over {MAX_ITEMS} queries kept changing while they were read")
            yield pause_after(error, fails_if_shed, attempts)

    def _by_demand(self, queries: Sequence[Query[Any]], share: list[int]) -> Iterable[tuple[int, list[int]]]:
        """Divides a share by its UPTO option, which would make the queries of other shards wait."""
        parts: dict[int, list[int]] = {}
        for at in share:
            parts.setdefault(self._floors.demand(slot_of(queries[at].id)), []).append(at)
        return parts.items()

    def _meets_floors(self, items: list[Any], replies: list[Any], origin: Origin, up_to: int) -> bool:
        if self._floors.are_all_met(up_to, origin):
            return True
        is_met = True
        for at, item in enumerate(items):
            reply = replies[at]
            is_met &= self._floors.admit(slot_of(item[0]), max(reply[0] if reply else 0, up_to), origin)
        return is_met

    def _request(
        self,
        address: str,
        queries: Sequence[Query[Any]],
        share: list[int],
        kind: ConnectionKind,
        options: Words,
        up_to: int,
    ) -> Request:
        words: list[str | bytes | int] = ["READ"]
        for at in share:
            words += queries[at].words
        words += (*options, "UPTO", up_to) if up_to else options
        choose_second = None
        if kind == "read":
            choose_second = partial(self._choose_second, queries[share[0]].id, len(share))
        return Request(address, kind, tuple(words), choose_second, takes_timeout=True)

    def _choose_second(self, first_id: int, items: int, late: str) -> str | None:
        second = self._region.second_choice(first_id, late)
        return second if second and self._budget.try_hedge(items) else None

    def _admit(
        self, items: list[Any], replies: list[Any], origin: Origin, before_fresh: dict[Hashable, Known] | None
    ) -> Origin | None:
        """If a reply is older than an answer that was already returned, returns that answer's origin."""
        if before_fresh is None:
            return self._versions.admit_all(items, replies, origin)
        for item, reply in zip(items, replies, strict=True):
            before, is_absent = before_fresh.get(item, UNKNOWN), reply is None or reply[1] is None
            if newer := self._versions.admit_fresh(item, reply and reply[0], origin, before, is_absent):
                return newer
        return None

    def _known_of(self, items: Iterable[Hashable]) -> dict[Hashable, Known]:
        return {item: self._versions.known(item) for item in items}


def load_named_by(error: LianaError) -> int | None:
    """The bulk load that a follower has, if it has refused a read that demanded another."""
    _, is_named, number = str(error).rpartition("last load here is ")
    return int(number) if is_named and isinstance(error, Unavailable) else None


def _as_it_is(reply: Any) -> Any:
    return reply


def pause_after(error: LianaError, fails_if_shed: bool, attempts: Attempts) -> Pause:
    # A read that names a priority is not retried when it is shed: a retry would only add to the load.
    if (fails_if_shed and isinstance(error, Overloaded)) or not (pause := attempts.after(error)):
        raise error
    return pause
