"""The plan of each kind of call, with its retries."""

import secrets
from collections.abc import Sequence
from typing import Any

from ..errors import LianaError
from ..plans import Answers
from ..query import Query
from ..values import Location, Node
from .attempts import Attempts
from .commands import Command, send_with_retries
from .plan_command import AnyStep
from .plan_reads import PlanReads
from .reads import FRESH
from .region import Region, decode_nodes
from .splitting import MAX_ITEMS
from .steps import ConnectionKind, Outcome, Plan, Words
from .writes import Write, present

# A user is waiting for a read, and a region that has refused it three times will probably refuse it again.
READ_REFUSALS = 3
# A ONCE key lasts five minutes, so the last attempt must start long before that time is up.
MAX_RETRY_SECONDS = 240
# Tokens that stay unmerged may be too long to use, so a batch overruns its deadline to merge them.
MERGE_GRACE = 0.1


class Calls:
    def __init__(self, seeds: Sequence[str], region: str | None, retry_for: float) -> None:
        if not 0 <= retry_for <= MAX_RETRY_SECONDS:
            raise ValueError(f"retry_for must be from 0 to {MAX_RETRY_SECONDS} seconds")
        self._region = Region(seeds, region)
        self._reads = PlanReads(self._region)
        self._retry_for = retry_for
        self.roster = self._region.roster

    def read(
        self,
        queries: Sequence[Query[Any]],
        token: str,
        fresh: bool = False,
        max_age_ms: int | None = None,
        priority: int | None = None,
        timeout: float | None = None,
        atomic: bool = False,
    ) -> Plan[tuple[Any, ...]]:
        """The runner enforces the timeout."""
        kind, options = _read_options(token, fresh, max_age_ms, priority, atomic)
        attempts = Attempts(self._retry_for, READ_REFUSALS)
        if atomic:
            return self._reads.read_whole(queries, kind, options, priority is not None, attempts)
        if len(queries) > MAX_ITEMS:
            return self._reads.read_large(queries, kind, options, priority is not None, attempts)
        return self._reads.read(queries, kind, options, priority is not None, attempts)

    def plan(
        self,
        steps: tuple[AnyStep, ...],
        token: str,
        fresh: bool = False,
        max_age_ms: int | None = None,
        priority: int | None = None,
        timeout: float | None = None,
        atomic: bool = False,
    ) -> Plan[Answers]:
        kind, options = _read_options(token, fresh, max_age_ms, priority, atomic)
        attempts = Attempts(self._retry_for, READ_REFUSALS)
        return self._reads.plan(steps, kind, options, priority is not None, attempts)

    def write(self, id: int, words: Words, token: str, once: str | None) -> Plan[Any]:
        """Every attempt carries the same key, so at most one of them takes effect."""
        return self._ask(_write_command(id, words, token, once))

    def write_batch(self, writes: Sequence[Write], token: str) -> Plan[list[Outcome]]:
        """Sends the writes together, and gives a reply or an error for each."""
        commands = [_write_command(write.id, write.words, token, write.once) for write in writes]
        return self.ask_all(commands)

    def write_block(self, writes: Sequence[Write], token: str, once: str | None) -> Plan[Any]:
        """The first write carries the token and the key for the whole block."""
        first = _write_command(writes[0].id, writes[0].words, token, once)
        others = [(*write.words, "SESSION", "") for write in writes[1:]]
        return self._ask(first._replace(words=("EXEC",), queued=[("MULTI",), first.words, *others]))

    def merge_tokens(self, id: int, tokens: Sequence[str]) -> Plan[str]:
        """Gives one short token that covers them all. The follower needs no other node for this."""
        merged: bytes = yield from self._ask(
            Command(id, "write", ("SESSION.MERGE", *tokens), grace=MERGE_GRACE)
        )
        return merged.decode()

    def define_link(self, type: str, inverse: str | None) -> Plan[None]:
        yield from self._ask(
            Command(0, "write", ("LINK.DEFINE", type, *present(INVERSE=inverse)), is_write=True)
        )

    def link_types(self) -> Plan[dict[str, str | None]]:
        reply = yield from self._ask(Command(0, "read", ("LINK.TYPES",)))
        return {type.decode(): inverse and inverse.decode() for type, inverse in reply}

    def topology(self) -> Plan[list[Node]]:
        return decode_nodes((yield from self._ask(Command(0, "read", ("TOPOLOGY",)))))

    def locate(self, id: int) -> Plan[Location]:
        shard, home, leader, *_ = yield from self._ask(Command(id, "read", ("LOCATE", id)))
        return Location(shard, home.decode(), leader and leader.decode())

    def ask_all(self, commands: Sequence[Command]) -> Plan[list[Outcome]]:
        return send_with_retries(self._region, commands, Attempts(self._retry_for))

    def _ask(self, command: Command) -> Plan[Any]:
        [outcome] = yield from self.ask_all([command])
        if isinstance(outcome, LianaError):
            raise outcome
        return outcome


def _read_options(
    token: str, fresh: bool, max_age_ms: int | None, priority: int | None, atomic: bool
) -> tuple[ConnectionKind, Words]:
    options: Words = ("SESSION", token) if token else ()
    if max_age_ms is not None:
        options += ("MAXAGE", max_age_ms)
    if priority is not None:
        options += ("PRIORITY", priority)
    if atomic:
        options += ("ATOMIC",)
    if fresh:
        options += (FRESH,)
    # A short MAXAGE is met in the same way as FRESH.
    may_cross_regions = fresh or (isinstance(max_age_ms, int) and max_age_ms < 1000)
    return "write" if may_cross_regions else "read", options


def _write_command(id: int, words: Words, token: str, once: str | None) -> Command:
    once = secrets.token_urlsafe(16) if once is None else once
    # SESSION is sent even when it is empty, or the shared connection would become the session.
    return Command(id, "write", (*words, "SESSION", token, "ONCE", once), is_write=True, once=once)
