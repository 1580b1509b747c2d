"""Keeps signal handlers away from the client's state.

A handler runs in the main thread, and may raise between any two instructions, as Ctrl-C and time limits do.
No lock or `finally` is proof against that. So the main thread only waits, while a helper makes its call.
"""

import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, cast

from .._core.steps import T
from .forks import PerProcess

# A call, and where its result and its exception go.
_Job = tuple[Callable[[], Any], SimpleQueue[tuple[Any, BaseException | None]]]
# The inboxes of the helpers that have no job.
_idle = PerProcess(list[SimpleQueue[_Job]])


def shielded(call: Callable[[], T]) -> T:
    """The call goes on after an interrupt."""
    if threading.current_thread() is not threading.main_thread() or sys.is_finalizing() or not _has_helper():
        return call()
    job: _Job = call, SimpleQueue()
    _idle.get().pop().put(job)
    result, error = job[1].get()
    if error:
        raise error
    return cast(T, result)


def _has_helper() -> bool:
    """Starts one if none is idle. Python 3.12 starts no thread once the program has begun to exit."""
    if not _idle.get():
        inbox = SimpleQueue[_Job]()
        with suppress(RuntimeError):
            threading.Thread(target=_help, args=(inbox,), name="liana", daemon=True).start()
            _idle.get().append(inbox)
    return bool(_idle.get())


def _help(inbox: SimpleQueue[_Job]) -> None:
    while True:
        _do(inbox, *inbox.get())


def _do(inbox: SimpleQueue[_Job], call: Callable[[], Any], outcomes: SimpleQueue[Any]) -> None:
    result = error = None
    try:
        result = call()
    except BaseException as raised:
        error = raised
    _idle.get().append(inbox)
    outcomes.put((result, error))
