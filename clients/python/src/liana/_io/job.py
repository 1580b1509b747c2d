"""One call of the client: a plan that is under way, with its deadline and its turn."""

import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Generic, NamedTuple

from .._core.steps import Background, CutShort, HungUp, Origin, Outcome, Pause, Plan, Request, T
from ..errors import LianaError
from .connection import Call
from .loop import Cancellable

if TYPE_CHECKING:
    from .pool import Pool


def do_nothing() -> None:
    pass


class Terms(NamedTuple):
    """When a job may run."""

    # By the monotonic clock. The plan is then told that its requests were cut short.
    deadline: float | None = None
    # The jobs of one pool that have the same turn run one after another.
    turn: object = None
    # At the deadline only the caller leaves, with `TimedOut`, and the plan goes on.
    outlives_deadline: bool = False


ANY_TIME = Terms()


def within(timeout: float | None, turn: object = None, outlives_deadline: bool = False) -> Terms:
    """A timeout that is not positive has run out, as what is left of a page's time may have."""
    if timeout is None or timeout == math.inf:
        return ANY_TIME if turn is None else Terms(None, turn)
    if math.isnan(timeout):
        raise ValueError("timeout must be a number of seconds, or None")
    return Terms(time.monotonic() + timeout, turn, outlives_deadline)


class Job(Generic[T]):
    """Its caller calls `advance` until that is true, and waits for `on_ready` in between."""

    # Every call makes a job, so its attributes must be fast.
    __slots__ = """
        _alarm _calls _error _has_begun _has_ended _has_started _is_late _is_stepping _missing _on_end
        _outcomes _outlives_deadline _plan _pool _stragglers _timer _turn _value
        deadline has_caller is_ready is_wanted on_ready
    """.split()

    def __init__(self, plan: Plan[T], terms: Terms = ANY_TIME) -> None:
        self.on_ready: Callable[[], object] = do_nothing
        self.is_ready = self.has_caller = True
        # Any thread may clear this, and a job that waits for its turn then does not begin.
        self.is_wanted = True
        self._plan = plan
        self.deadline, self._turn, self._outlives_deadline = terms
        self._has_started = self._has_begun = self._has_ended = self._is_late = self._is_stepping = False
        self._calls: Sequence[Call] = ()
        self._outcomes: Any = None
        self._missing = 0
        self._value: Any = None
        self._error: BaseException | None = None
        self._alarm: Cancellable | None = None
        self._timer: Cancellable | None = None
        self._on_end: Callable[[], None] | None = None
        # What was sent and then cut short cannot be called back, so the job keeps its turn until that ends.
        self._stragglers: set[Call] | None = None

    def start(self, pool: "Pool") -> None:
        self._pool, self._has_started = pool, True
        pool.jobs.add(self)
        if self._turn is None:
            self._has_begun = True
        else:
            pool.turns.setdefault(self._turn, deque()).append(self)
        if self.deadline is not None:
            self._set_alarm(self.deadline)

    def advance(self) -> bool:
        """Takes steps until it must wait. Returns whether the caller can have the `result`."""
        return not self.has_caller or (self._take_steps() if self.is_ready else self._has_ended)

    def result(self) -> T:
        if not self.has_caller:
            raise CutShort(sent=self._has_begun)
        if self._error:
            raise self._error
        value: T = self._value
        return value

    def abandon(self) -> None:
        """The caller has stopped waiting. A job that has begun its turn goes on, and any other ends."""
        if not self._has_started or self._has_ended or not self.has_caller:
            return
        if self._turn is not None and self._has_begun:
            self.leave_to_pool()
        else:
            self.drop()

    def leave_to_pool(self) -> None:
        def go_on() -> None:
            if not self._has_ended and self._take_steps():
                if self._error and not isinstance(self._error, LianaError):
                    raise self._error

        # A connection may be in the middle of taking replies, or of closing.
        self.on_ready = lambda: self._pool.loop.call_soon(go_on)
        self.has_caller = False
        self.on_ready()

    def drop(self) -> None:
        self.on_ready, self.has_caller = do_nothing, False
        self._end_step(CutShort)
        self._end()

    def recover(self) -> None:
        """The pool has hung up, and may have lost any reply or timer on the way."""
        self._stragglers = None
        # A step that was interrupted is lost, and so the plan cannot go on. Its caller has left.
        if self._has_ended or self._is_stepping:
            self._end()
        elif self.deadline is not None:
            self._set_alarm(self.deadline)
        self._end_step(HungUp)

    def settle(self, call: Call, outcome: Outcome, origin: Origin) -> None:
        if call.has_timeout and self._pool.timeouts.note_refusal(outcome):
            call.was_sent = call.has_timeout = False
            return self._pool.send([call])
        self._outcomes[call.place] = outcome
        call.request.answered_by = origin
        self._missing -= 1
        if not self._missing:
            self._wake()

    def forget(self, call: Call) -> None:
        """A call that was settled earlier has no attempt left."""
        if self._stragglers:
            self._stragglers.discard(call)
            if self._has_ended:
                self._release()

    def _take_steps(self) -> bool:
        while self.is_ready and not self._has_ended and (self._has_begun or self._begin()):
            self._is_stepping = True
            try:
                with self._pool.plan_lock:
                    step = self._plan.send(self._outcomes)
            except StopIteration as end:
                self._value = end.value
                self._end()
            except BaseException as error:
                self._error = error
                self._end()
            else:
                self.is_ready = False
                if isinstance(step, list):
                    self._send(step)
                else:
                    self._pause(step)
            self._is_stepping = False
        return self._has_ended

    def _begin(self) -> bool:
        if not self.is_wanted:
            self.drop()
        # A plan that is out of time sends nothing, so it needs no turn.
        elif self._pool.turns[self._turn][0] is self or self._is_out_of_time():
            self._has_begun = True
        else:
            self.is_ready = False
        return self._has_begun

    def _send(self, requests: list[Request]) -> None:
        self._outcomes, self._missing = [None] * len(requests), len(requests)
        calls = []
        for place, request in enumerate(requests):
            calls.append(Call(request, self, place))
        self._calls = calls
        if self.deadline is not None and self._is_out_of_time():
            self._cut_short()
        if not self.is_ready:
            self._pool.send(calls)

    def _pause(self, step: Pause | Background) -> None:
        self._outcomes = []
        if self._is_out_of_time():
            self._cut_short()
        elif step.seconds < math.inf:
            self._timer = self._pool.loop.call_later(step.seconds, self._wake)
        if isinstance(step, Background):
            outcomes, job = self._outcomes, Job(step.plan)
            job._on_end = lambda: self._wake() if self._outcomes is outcomes else None
            job.start(self._pool)
            job.leave_to_pool()

    def _is_out_of_time(self) -> bool:
        if self.deadline is None or self._outlives_deadline:
            return False
        return self._is_late or time.monotonic() >= self.deadline

    def _set_alarm(self, deadline: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm = self._pool.loop.call_later(deadline - time.monotonic(), self._expire)

    def _expire(self) -> None:
        if self._outlives_deadline:
            wake_caller = self.on_ready
            self.abandon()
            wake_caller()
            return
        self._is_late = True
        if not self.is_ready:
            self._cut_short()

    def _cut_short(self) -> None:
        if not self._calls:
            self._outcomes = [CutShort(sent=False)] if self._has_begun else None
        elif grace := self._calls[0].request.grace:
            self._timer = self._timer or self._pool.loop.call_later(grace, lambda: self._end_step(CutShort))
            return
        self._end_step(CutShort)

    def _end_step(self, error_if_sent: Callable[[bool], LianaError]) -> None:
        for call in self._calls:
            if not call.request.answered_by:
                self._outcomes[call.place] = error = error_if_sent(call.was_sent)
                call.request.answered_by = Origin(call.request.address, 0)
                if isinstance(error, CutShort) and call.attempts:
                    self._pool.note_unanswered(call.request)
                    if call.was_sent and self._turn is not None:
                        self._stragglers = self._stragglers or set()
                        self._stragglers.add(call)
        self._wake()

    def _wake(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        self.is_ready, self._calls = True, ()
        self.on_ready()

    def _end(self) -> None:
        self._has_ended = True
        if self._alarm:
            self._alarm.cancel()
            self._alarm = None
        if self._turn is None:
            self._pool.jobs.discard(self)
        else:
            self._release()
        if self._on_end:
            self._on_end()

    def _release(self) -> None:
        if self._stragglers:
            return
        if (jobs := self._pool.turns.get(self._turn)) is not None:
            if self in jobs:
                jobs.remove(self)
            if not jobs:
                del self._pool.turns[self._turn]
            elif not jobs[0]._has_begun:
                jobs[0]._wake()
        self._pool.jobs.discard(self)
