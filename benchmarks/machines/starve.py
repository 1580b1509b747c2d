#!/usr/bin/env python3
"""starve.py START SECONDS PID starves a process from that Unix time, as `make bench-noisy` does."""

import os
import sys
import time
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).parents[1] / "python"))

from noisy_hosts import STARVED, noise  # type: ignore[import-not-found]


class Process(NamedTuple):
    pid: int

    def send_signal(self, number: int) -> None:
        os.kill(self.pid, number)


def main() -> None:
    start, seconds, pid = map(int, sys.argv[1:])
    time.sleep(max(0, start - time.time()))
    # Machines that were started alike may give their nodes one pid, and must not stop in step.
    with noise([(Process(pid), STARVED)], time.time_ns()):
        time.sleep(max(0, start + seconds - time.time()))


if __name__ == "__main__":
    main()
