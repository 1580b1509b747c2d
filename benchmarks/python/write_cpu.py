"""The load of write-cpu.sh. Usage: write_cpu.py ADDRESS PID..."""

import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

from probes import cpu_seconds
from resp import Connection, block, new_id

RATE, LENGTH = int(os.environ.get("RATE", 10_000)), int(os.environ.get("LENGTH", 8))
WRITERS, BURSTS_A_SECOND = 4, 10
KINDS: dict[str, Callable[[], list[str]]] = {
    "object": lambda: [f"OBJ.PUT {new_id()} post hello ONCE {new_id()}"],
    "link": lambda: [f"LINK.ADD {new_id()} likes {new_id()} ONCE {new_id()}"],
    "plain": lambda: block(f"OBJ.PUT {new_id()} post a ONCE {new_id()}", f"OBJ.PUT {new_id()} post b"),
    "isolated": lambda: block(
        f"OBJ.PUT {new_id()} post a ONCE {new_id()} ISOLATED", f"OBJ.PUT {new_id()} post b"
    ),
}


def write(kind: str) -> None:
    db, began = Connection(sys.argv[1]), time.monotonic()
    for burst in range(LENGTH * BURSTS_A_SECOND):
        time.sleep(max(0, began + burst / BURSTS_A_SECOND - time.monotonic()))
        db.pipeline([command for _ in range(RATE // WRITERS // BURSTS_A_SECOND) for command in KINDS[kind]()])


def servers_cpu() -> float:
    return float(sum(map(cpu_seconds, sys.argv[2:])))


def main() -> None:
    Connection(sys.argv[1]).pipeline(["LINK.DEFINE likes INVERSE liked_by"])
    time.sleep(2)
    for kind in os.environ.get("KINDS", " ".join(KINDS)).split():
        before, began = servers_cpu(), time.monotonic()
        with ProcessPoolExecutor(WRITERS) as pool:
            list(pool.map(write, [kind] * WRITERS))
        rate = RATE * LENGTH / (time.monotonic() - began)
        # The outboxes are emptied a moment after the last answer.
        time.sleep(1)
        print(f"{kind}: {1e6 * (servers_cpu() - before) / (RATE * LENGTH):.1f} µs at {rate:.0f} a second")


if __name__ == "__main__":
    main()
