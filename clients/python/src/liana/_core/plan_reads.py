"""Sends a PLAN to the follower of its first id, again and again until no item of its reply has gone back."""

from collections.abc import Hashable
from functools import partial
from typing import Any

from ..errors import Unavailable
from ..plans import Answers
from .attempts import Attempts
from .plan_command import AnyStep, PlanCommand, Shown
from .reads import FRESH, Reads, load_named_by, pause_after
from .routing import slot_of
from .steps import ConnectionKind, Origin, Plan, Request, Words
from .versions import RETRIES_BEFORE_FRESH, UNKNOWN, Known


class PlanReads(Reads):
    def plan(
        self,
        steps: tuple[AnyStep, ...],
        kind: ConnectionKind,
        options: Words,
        fails_if_shed: bool,
        attempts: Attempts,
    ) -> Plan[Answers]:
        if not steps:
            return Answers((), [])
        command, region = PlanCommand(steps), self._region
        shown: list[Shown] = []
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
            before = {it: self._versions.known(it) for it, _, _ in shown} if FRESH in options else None
            [outcome] = yield from region.send([request])

            origin, ahead = request.origin, None
            if not (error := command.error_in(outcome)):
                shown = list(command.shown(outcome))
                ahead = self._admit_all(shown, origin, before)
                if not ahead and (before is not None or self._meets_all_floors(shown, origin, up_to)):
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

    def _admit_all(
        self, shown: list[Shown], origin: Origin, before_fresh: dict[Hashable, Known] | None
    ) -> Origin | None:
        """If an answer is older than one that was already returned, returns that one's origin."""
        versions = self._versions
        for item, version, is_absent in shown:
            if before_fresh is None:
                newer = versions.admit(item, version, origin, is_absent)
            else:
                before = before_fresh.get(item, UNKNOWN)
                newer = versions.admit_fresh(item, version, origin, before, is_absent)
            if newer:
                return newer
        return None

    def _meets_all_floors(self, shown: list[tuple[Any, Any, bool]], origin: Origin, up_to: int) -> bool:
        floors = self._floors
        if floors.are_all_met(up_to, origin):
            return True
        met = [floors.admit(slot_of(item[0]), max(version or 0, up_to), origin) for item, version, _ in shown]
        return all(met)
