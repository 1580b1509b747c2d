"""Takes CPU time from processes with signals, as a busy host takes it from its virtual machines."""

import heapq
import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, Protocol

LONGEST_STOP_MS = 150


class Host(NamedTuple):
    """The share of the time that a process loses, and the share of its stops that last over 20 ms."""

    steal: float
    long_stops: float

    def stop_ms(self, rng: random.Random) -> float:
        if rng.random() < self.long_stops:
            return min(LONGEST_STOP_MS, 20 * rng.paretovariate(2.2))
        return float(2 * 10 ** rng.random())

    def mean_run_ms(self) -> float:
        rng = random.Random(0)
        return sum(self.stop_ms(rng) for _ in range(2000)) / 2000 * (1 - self.steal) / self.steal


# This gives renders the median and the p99 that they had on healthy rented machines.
ORDINARY = Host(steal=0.4, long_stops=0)
# A node of this benchmark needs an eighth of a core, so this leaves it about half of what it would use.
STARVED = Host(steal=0.93, long_stops=0.1)


class Guest(Protocol):
    def send_signal(self, number: int, /) -> None: ...


Guests = Sequence[tuple[Guest, Host]]


def stop_and_resume(guests: Guests, seed: int, ended: threading.Event) -> None:
    rngs = [random.Random(f"{seed}-{index}") for index in range(len(guests))]
    mean_runs = {host: host.mean_run_ms() for host in {host for _, host in guests}}
    events = [(time.monotonic(), index, True) for index in range(len(guests))]
    try:
        while events and not ended.is_set():
            due, index, stops = heapq.heappop(events)
            time.sleep(max(0, due - time.monotonic()))
            (process, host), rng = guests[index], rngs[index]
            process.send_signal(signal.SIGSTOP if stops else signal.SIGCONT)
            ms = host.stop_ms(rng) if stops else mean_runs[host] * rng.uniform(0.25, 1.75)
            heapq.heappush(events, (time.monotonic() + ms / 1000, index, not stops))
    finally:
        for process, _ in guests:
            process.send_signal(signal.SIGCONT)


@contextmanager
def noise(guests: Guests, seed: int) -> Iterator[None]:
    """Stops each guest independently of the others, until the block ends."""
    ended = threading.Event()
    thread = threading.Thread(target=stop_and_resume, args=(guests, seed, ended))
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
