"""Lets a `ONCE` key expire. The servers' clocks jump, unless REAL_TIME=1, with which a script takes 16
minutes.
"""

import atexit
import signal
import subprocess
import sys
import time

from harness import TMP, C, Err, os, verdict
from proxies import CONTROL

sys.path.insert(0, f"{os.environ['LIANA_SOURCE']}/testing/defects/uptime")
from fast_time import FastTime

clock = None if os.environ.get("REAL_TIME") else FastTime()
ENV = clock and clock.env


def wait():
    "Takes 15 minutes, or one with CONTROL=1."
    for _ in range(4 if CONTROL else 60):
        clock and clock.jump(15)
        time.sleep(0.4 if clock else 15)


def freeze(process):
    "Returns the function that resumes it. Without `start_new_session`, the end of a job may wake it."
    process.send_signal(signal.SIGSTOP)
    atexit.register(process.send_signal, signal.SIGCONT)
    time.sleep(1)

    def resume():
        assert "T (stopped)" in open(f"/proc/{process.pid}/status").read(), (
            "set-up: the proxy did not stay stopped"
        )
        process.send_signal(signal.SIGCONT)

    return resume


def go_driver():
    "GO_DRIVER may name the built clients/go/internal/driver."
    path = os.environ.get("GO_DRIVER") or f"{TMP}/driver"
    if not os.path.exists(path):
        subprocess.run(
            ["go", "build", "-o", path, "./internal/driver"],
            cwd=f"{os.environ['LIANA_SOURCE']}/clients/go",
            check=True,
        )
    return path


def judge(release):
    before = C()("OBJ.GET", 1, "FRESH")
    assert before[2] == b"new", before
    release()
    time.sleep(6)
    after = C()("OBJ.GET", 1, "FRESH")
    assert not isinstance(after, Err), after
    verdict(
        after != before, f"the object was {before} before the first attempt was released, and {after} after"
    )
