"""Keeps a forked child off its parent's connections, where each process would get the other's replies."""

import os
import socket
import weakref
from _thread import RLock
from collections.abc import Callable
from typing import Generic

from .._core.steps import T

# A process id can be used again, and a program in C may fork without telling Python, so both are looked at.
_Process = tuple[int, int]
_forks = 0
_guards: weakref.WeakSet["ForkGuard"] = weakref.WeakSet()


class PerProcess(Generic[T]):
    """A value that each process makes for itself, at its first use. Any thread may ask for it."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        # A lock that was inherited may be held by a thread that the child does not have.
        self._locks: dict[_Process, RLock] = {}
        self._values: dict[_Process, T] = {}

    def get(self) -> T:
        process = os.getpid(), _forks
        if (value := self._values.get(process)) is not None:
            return value
        with self._locks.setdefault(process, RLock()):
            if process not in self._values:
                self._values[process] = self._make()
        return self._values[process]

    def made(self) -> T | None:
        return self._values.get(this_process())


def this_process() -> _Process:
    return os.getpid(), _forks


class ForkGuard:
    """Keeps a socket from children, for as long as the guard is referred to.

    A child may go on running its parent's event loop, which would read the socket without being asked.
    A transport itself may not allow a weak reference, as with TLS under uvloop.
    """

    def __init__(self, find_socket: Callable[[], socket.socket | None]) -> None:
        self.find_socket = find_socket
        _guards.add(self)


def _after_fork_in_child() -> None:
    global _forks
    _forks += 1
    # The descriptors stay open, so that their numbers are not given to other files while the loop knows them.
    for stream in [guard.find_socket() for guard in _guards]:
        if stream and stream.fileno() >= 0:
            with socket.socket() as unconnected:
                os.dup2(unconnected.fileno(), stream.fileno(), inheritable=False)
    _guards.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork_in_child)
