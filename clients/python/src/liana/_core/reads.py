"""The plan of a batch of reads: one READ for each follower, until every answer is good."""

from collections.abc import Sequence
from functools import partial
from typing import Any

from ..errors import LianaError, Overloaded
from ..query import Query
from .attempts import Attempts
from .monitor import Budget
from .region import Region
from .steps import Lane, Pause, Plan, Request, Source, Words, error_in
from .versions import RETRIES_BEFORE_FRESH, Known, Versions

# It is bytes, so that no token can be taken for it.
FRESH = b"FRESH"


class Reads:
    def __init__(self, region: Region) -> None:
        self._region = region
        self._budget = Budget()
        self._versions = Versions()

    def read(
        self, queries: Sequence[Query[Any]], lane: Lane, options: Words, yields: bool, attempts: Attempts
    ) -> Plan[list[Any]]:
        """Queries of one id go, and go again, together: they share a version."""
        self._budget.note_reads(len(queries))
        replies: list[Any] = [None] * len(queries)
        waiting, discards, ahead = list(range(len(queries))), 0, None
        while waiting:
            if discards > RETRIES_BEFORE_FRESH and FRESH not in options:
                lane, options = "write", (*options, FRESH)
            addresses = yield from self._region.choose([queries[at].id for at in waiting], attempts)
            if ahead:
                addresses = self._region.prefer(ahead.address, addresses, attempts)
            parts: dict[str, list[int]] = {}
            for at, address in zip(waiting, addresses, strict=True):
                parts.setdefault(address, []).append(at)
            requests = [self._request(to, [queries[at] for at in parts[to]], lane, options) for to in parts]
            before = (
                {at: self._versions.known(queries[at].item) for at in waiting} if FRESH in options else None
            )
            outcomes = yield from self._region.send(requests)

            waiting, failure, ahead = [], None, None
            for part, request, outcome in zip(parts.values(), requests, outcomes, strict=True):
                if error := error_in(outcome):
                    attempts.failed_at(request.source.address, error)
                    failure, waiting = error, waiting + part
                    continue
                for at, reply in zip(part, outcome, strict=True):
                    replies[at] = reply
                if newer := self._admit(queries, replies, part, request.source, before):
                    ahead, waiting = newer, waiting + part
            discards += ahead is not None
            if failure:
                yield _pause_after(failure, yields, attempts)
        self._region.succeeded(attempts)
        return replies

    def _request(self, address: str, queries: list[Query[Any]], lane: Lane, options: Words) -> Request:
        words: Words = ("READ", *[word for query in queries for word in query.words], *options)
        choose_second = partial(self._choose_second, queries) if lane == "read" else None
        return Request(address, lane, words, choose_second)

    def _choose_second(self, queries: list[Query[Any]], late: str) -> str | None:
        second = self._region.second_choice(queries[0].id, late)
        return second if second and self._budget.try_hedge(len(queries)) else None

    def _admit(
        self,
        queries: Sequence[Query[Any]],
        replies: list[Any],
        part: list[int],
        source: Source,
        before_fresh: dict[int, Known] | None,
    ) -> Source | None:
        """If a reply is older than one that was returned before, gives where that one came from."""
        for at in part:
            item, version = queries[at].item, replies[at] and replies[at][0]
            if before_fresh:
                newer = self._versions.admit_fresh(item, version, source, before_fresh[at])
            else:
                newer = self._versions.admit(item, version, source)
            if newer:
                return newer
        return None


def _pause_after(error: LianaError, yields: bool, attempts: Attempts) -> Pause:
    # To name a priority is to prefer a refusal. Another follower would miss, and add to the load.
    if (yields and isinstance(error, Overloaded)) or not (pause := attempts.after(error)):
        raise error
    return pause
