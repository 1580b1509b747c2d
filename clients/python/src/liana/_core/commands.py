"""The plan of every command but READ: send them together, and send again those that may yet succeed."""

from collections.abc import Sequence
from typing import NamedTuple

from ..errors import LianaError, UnknownOutcome
from .attempts import LAST_RETRY_SECONDS, Attempts, Stopwatch, is_transient
from .region import Region
from .steps import ConnectionKind, CutShort, NoAnswer, Outcome, Plan, Request, Words


class Command(NamedTuple):
    """A command that is safe to repeat. `id` only chooses the follower."""

    id: int
    kind: ConnectionKind
    words: Words
    queued: Sequence[Words] = ()
    is_write: bool = False
    once: str | None = None
    grace: float = 0


def send_with_retries(region: Region, commands: Sequence[Command], attempts: Attempts) -> Plan[list[Outcome]]:
    """Gives each command's reply or final error."""
    if region.needs_discovery():
        try:
            yield from region.discover(attempts)
        except LianaError as error:
            return [error] * len(commands)
    outcomes: list[Outcome] = [None] * len(commands)
    # The writes of which some attempt may have taken effect.
    is_outcome_unknown: set[int] = set()
    waiting = list(range(len(commands)))
    began = Stopwatch()
    while True:
        requests = _route(region, [commands[at] for at in waiting], attempts)
        replies = yield from region.send(requests)
        again = []
        for at, request, outcome in zip(waiting, requests, replies, strict=True):
            outcomes[at] = outcome
            if not isinstance(outcome, LianaError):
                is_outcome_unknown.discard(at)
            elif is_transient(outcome) or isinstance(outcome, CutShort):
                attempts.failed_at(request.address, outcome)
                if is_transient(outcome):
                    again.append(at)
                if commands[at].is_write and _may_have_applied(outcome):
                    is_outcome_unknown.add(at)
        waiting = again
        if not waiting or not (pause := attempts.after(outcomes[waiting[0]])):
            break
        yield pause
        if began.elapsed() > LAST_RETRY_SECONDS:
            break

    if not any(isinstance(outcome, LianaError) for outcome in outcomes):
        region.succeeded(attempts)
    for at in is_outcome_unknown:
        outcomes[at] = _unknown_outcome(outcomes[at], commands[at].once)
    return outcomes


def _route(region: Region, commands: list[Command], attempts: Attempts) -> list[Request]:
    shares = region.divide([command.id for command in commands], attempts)
    addresses = {at: address for address, share in shares.items() for at in share}
    return [
        Request(
            addresses[at],
            it.kind,
            it.words,
            queued=it.queued,
            takes_timeout=it.once is not None,
            grace=it.grace,
        )
        for at, it in enumerate(commands)
    ]


def _may_have_applied(error: LianaError) -> bool:
    return error.sent if isinstance(error, NoAnswer | CutShort) else isinstance(error, UnknownOutcome)


def _unknown_outcome(last: LianaError, once: str | None) -> UnknownOutcome:
    # An error speaks of its own attempt alone, and an earlier attempt may yet take effect.
    error = UnknownOutcome(f"the write may or may not take effect; last: {last}")
    error.once = once
    error.__cause__ = last
    return error
