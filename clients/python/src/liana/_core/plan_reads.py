"""Sends a PLAN or an atomic READ to the follower of its first id, until no item of it has gone back."""

from collections.abc import Hashable, Sequence
from functools import partial
from typing import Any

from ..errors import Unavailable
from ..plans import Answers
from ..query import Query
from .attempts import Attempts
from .plan_command import AnyStep, PlanCommand
from .reads import FRESH, Reads, load_named_by, pause_after
from .steps import ConnectionKind, Plan, Request, Words
from .versions import RETRIES_BEFORE_FRESH


class PlanReads(Reads):
    def read_whole(
        self,
        queries: Sequence[Query[Any]],
        kind: ConnectionKind,
        options: Words,
        fails_if_shed: bool,
        attempts: Attempts,
    ) -> Plan[tuple[Any, ...]]:
        """A READ is a plan without refs."""
        return tuple((yield from self.plan(tuple(queries), kind, options, fails_if_shed, attempts, "READ")))

    def plan(
        self,
        steps: tuple[AnyStep, ...],
        kind: ConnectionKind,
        options: Words,
        fails_if_shed: bool,
        attempts: Attempts,
        name: str = "PLAN",
    ) -> Plan[Answers]:
        if not steps:
            return Answers((), [])
        command, region = PlanCommand(steps, name), self._region
        items: list[Hashable] = []
        discards, ahead = 0, None
        self._budget.note_reads(len(command))
        while True:
            if discards > RETRIES_BEFORE_FRESH and FRESH not in options:
                kind, options = "write", (*options, FRESH)
            if region.needs_discovery():
                yield from region.discover(attempts)
            # Its ids are not known yet, so it must meet the floor of every slot.
            load, up_to = region.load, self._floors.demand_of_all()
            words = command.words + options + (("UPTO", up_to) if up_to else ())
            [address] = region.divide([command.first_id], attempts, ahead)
            request = Request(
                address,
                kind,
                words if load is None else (*words, b"LOAD", load),
                partial(self._choose_second, command.first_id, len(command)) if kind == "read" else None,
                takes_timeout=True,
            )
            before = self._known_of(items) if FRESH in options else None
            [outcome] = yield from region.send([request])

            origin, ahead = request.origin, None
            if not (error := command.error_in(outcome)):
                items, replies = command.shown(outcome)
                ahead = self._admit(items, replies, origin, before)
                if not ahead and (before is not None or self._meets_floors(items, replies, origin, up_to)):
                    region.succeeded(attempts)
                    return command.decode(outcome)
                discards += 1
            elif (named := load_named_by(error)) and named > (load or 0):
                region.load = named
            else:
                attempts.failed_at(origin.address, error)
                try:
                    yield pause_after(error, fails_if_shed, attempts)
                except Unavailable:
                    # No follower has been found that has our load, so later reads make do with this one.
                    region.load = region.load if named is None else named
                    raise
