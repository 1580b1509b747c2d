"""The plan of each kind of call, with its retries."""

import secrets
from collections.abc import Sequence
from typing import Any

from ..errors import InvalidCommand, LianaError, UnknownOutcome
from ..query import Query
from ..values import Location, Node
from .attempts import Attempts
from .reads import FRESH, Reads
from .region import Region, decode_nodes
from .steps import ConnectionKind, NoAnswer, Plan, Request, Words

MAX_ITEMS = 1000
# A user is waiting for a read, and a region that has refused it three times will probably refuse it again.
READ_REFUSALS = 3
# A ONCE key lasts five minutes, so the last attempt must start long before that time is up.
MAX_RETRY_SECONDS = 240


class Calls:
    def __init__(self, seeds: Sequence[str], region: str | None, retry_for: float) -> None:
        if not 0 <= retry_for <= MAX_RETRY_SECONDS:
            raise ValueError(f"retry_for must be from 0 to {MAX_RETRY_SECONDS} seconds")
        self._region = Region(seeds, region)
        self._reads = Reads(self._region)
        self._retry_for = retry_for
        self.monitor = self._region.monitor

    def read(
        self,
        queries: Sequence[Query[Any]],
        token: str,
        fresh: bool = False,
        max_age_ms: int | None = None,
        priority: int | None = None,
    ) -> Plan[tuple[Any, ...]]:
        if len(queries) > MAX_ITEMS:
            raise InvalidCommand(f"a batch holds at most {MAX_ITEMS} queries")
        options: Words = ("SESSION", token) if token else ()
        if max_age_ms is not None:
            options += ("MAXAGE", max_age_ms)
        if priority is not None:
            options += ("PRIORITY", priority)
        if fresh:
            options += (FRESH,)
        # A short MAXAGE is met in the same way as FRESH.
        may_cross_regions = fresh or (isinstance(max_age_ms, int) and max_age_ms < 1000)
        kind: ConnectionKind = "write" if may_cross_regions else "read"
        attempts = Attempts(self._retry_for, READ_REFUSALS)
        return self._reads.read(queries, kind, options, priority is not None, attempts)

    def write(self, id: int, words: Words, token: str, once: str | None) -> Plan[Any]:
        """Every attempt carries the same key, so at most one of them takes effect."""
        once = secrets.token_urlsafe(16) if once is None else once
        try:
            # SESSION is sent even when it is empty, or the shared connection would become the session.
            return (yield from self._ask(id, "write", (*words, "SESSION", token, "ONCE", once)))
        except UnknownOutcome as error:
            error.once = once
            raise

    def define_link(self, type: str, inverse: str | None) -> Plan[None]:
        yield from self._ask(0, "write", ("LINK.DEFINE", type, *present(INVERSE=inverse)))

    def link_types(self) -> Plan[dict[str, str | None]]:
        reply = yield from self._ask(0, "read", ("LINK.TYPES",))
        return {type.decode(): inverse and inverse.decode() for type, inverse in reply}

    def topology(self) -> Plan[list[Node]]:
        return decode_nodes((yield from self._ask(0, "read", ("TOPOLOGY",))))

    def locate(self, id: int) -> Plan[Location]:
        shard, home, leader, *_ = yield from self._ask(id, "read", ("LOCATE", id))
        return Location(shard, home.decode(), leader and leader.decode())

    def _ask(self, id: int, kind: ConnectionKind, words: Words) -> Plan[Any]:
        attempts = Attempts(self._retry_for)
        is_outcome_unknown = False
        while True:
            if self._region.needs_discovery():
                yield from self._region.discover(attempts)
            [address] = self._region.divide([id], attempts)
            [outcome] = yield from self._region.send([Request(address, kind, words)])
            if not isinstance(outcome, LianaError):
                self._region.succeeded(attempts)
                return outcome
            attempts.failed_at(address, outcome)
            is_outcome_unknown |= kind == "write" and _may_have_applied(outcome)
            if pause := attempts.after(outcome):
                yield pause
            elif is_outcome_unknown:
                # An error describes only its own attempt. An earlier attempt may still take effect.
                raise UnknownOutcome(f"the write may or may not take effect; last: {outcome}") from outcome
            else:
                raise outcome


def present(**options: str | bytes | int | None) -> Words:
    """The options that have a value, as words."""
    return tuple([word for name, value in options.items() if value is not None for word in (name, value)])


def _may_have_applied(error: LianaError) -> bool:
    return error.sent if isinstance(error, NoAnswer) else isinstance(error, UnknownOutcome)
