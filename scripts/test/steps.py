#!/usr/bin/env python3
"""Makes the steps of `make test`, side by side if the machine has the cores, and prints each one's time.

Everything is built first, since a linker would slow the syncs that some tests wait for.
"""

import os
import select
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# With fewer, the steps take turns, and each has the whole machine.
FEWEST_CORES = 24
TARGET_MINUTES = 20
# A full disk fails many tests, for reasons that none of them names. These are in GB.
ROOM_FOR_BUILDS, ROOM_FOR_TESTS = 7, 8
OUTPUT_LOCK = threading.Lock()


@dataclass(frozen=True)
class Lane:
    """Steps that run one after another, beside the other lanes of their phase."""

    steps: list[str]
    # The part of the machine's cores that it is confined to. Those of two lanes do not overlap.
    own_cores: float = 0
    # How many Rust tests it runs at once, for each of the machine's cores.
    tests_per_core: float = 0
    # It does not depend on real time, so it gets only the CPU that the others leave.
    is_idle: bool = False


@dataclass(frozen=True)
class Result:
    step: str
    seconds: float
    has_passed: bool


BUILDS = [
    Lane(["step-compile", "step-profile"]),
    Lane(["step-checked-simulator"]),
    Lane(["step-tools", "step-lists", "step-dependencies"]),
]
TESTS = [
    Lane(["step-rust"], tests_per_core=9 / 16),
    Lane(["step-without-proofs"], tests_per_core=1 / 4),
    Lane(["step-protocols"], own_cores=1 / 8),
    Lane(["step-clients"], own_cores=1 / 8),
    Lane(["step-history", "step-secure"], own_cores=1 / 8),
    Lane(["step-disks"], own_cores=1 / 8),
    Lane(["step-known-issues"], own_cores=1 / 2),
    # The last two hold Cargo's lock for minutes, and the known issues need it when they start.
    Lane(["step-seeds", "step-clippy", "step-doctests"], is_idle=True),
    Lane(["step-assertions"], is_idle=True),
]


def show(text: bytes) -> None:
    """Writes all of the text, however slowly it is read. An output that is closed or full fails no step."""
    with OUTPUT_LOCK:
        while text:
            try:
                text = text[os.write(sys.stdout.fileno(), text) :]
            except BlockingIOError:
                # Any process that shares the pipe can have made it non-blocking.
                select.select([], [sys.stdout], [])
            except OSError:
                return


def say(line: str) -> None:
    show(line.encode() + b"\n")


def make(step: str, launcher: list[str]) -> Result:
    began, has_passed = time.monotonic(), False
    command = [*launcher, "make", "--no-print-directory", step]
    try:
        with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
            for line in process.stdout or []:
                show(step.encode() + b": " + line)
        has_passed = process.returncode == 0
    except OSError as error:
        say(f"{step}: error: it could not be run: {error}")
    return Result(step, time.monotonic() - began, has_passed)


def check_room() -> Result:
    target = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
    is_built = (target / "release/liana").exists()
    needed = ROOM_FOR_TESTS + (0 if is_built else ROOM_FOR_BUILDS)
    folders = {target if target.exists() else ROOT: needed, Path(tempfile.gettempdir()): ROOM_FOR_TESTS}
    has_passed = True
    for folder, gigabytes in folders.items():
        if (free := shutil.disk_usage(folder).free / 1e9) < gigabytes:
            say(f"error: the tests need {gigabytes} GB in {folder}, which has {free:.1f} GB free")
            has_passed = False
    return Result("free disk", 0, has_passed)


def launchers(lanes: list[Lane], cores: list[int]) -> list[list[str]]:
    """For each lane, the command that gives it its share of the machine."""
    commands, first = [], 0
    for lane in lanes:
        command = ["chrt", "--idle", "0"] if lane.is_idle else []
        if count := int(lane.own_cores * len(cores)):
            command += ["taskset", "-c", ",".join(map(str, cores[first : first + count]))]
            first += count
        if lane.tests_per_core:
            command += ["env", f"NEXTEST_TEST_THREADS={int(lane.tests_per_core * len(cores))}"]
        commands.append(command)
    return commands


def run_phase(lanes: list[Lane], results: list[Result]) -> None:
    """Adds each result as it comes, so that the table has it however the run ends."""

    def run_lane(lane: Lane, launcher: list[str]) -> None:
        for step in lane.steps:
            results.append(make(step, launcher))

    cores = sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else []
    if len(cores) < FEWEST_CORES or not (shutil.which("chrt") and shutil.which("taskset")):
        for lane in lanes:
            run_lane(lane, [])
        return
    with ThreadPoolExecutor(len(lanes)) as pool:
        list(pool.map(run_lane, lanes, launchers(lanes, cores)))


def show_table(results: list[Result]) -> None:
    finished = {result.step: result for result in results}
    for step in ["free disk", *(step for lane in BUILDS + TESTS for step in lane.steps)]:
        if result := finished.get(step):
            say(f"{step:24} {result.seconds:5.0f} s  {'passed' if result.has_passed else 'FAILED'}")
        else:
            say(f"{step:24} {'':7}  NOT RUN")


def main() -> None:
    began = built = time.monotonic()
    results: list[Result] = []
    try:
        results.append(check_room())
        if results[0].has_passed:
            run_phase(BUILDS, results)
        built = time.monotonic()
        if any(result.step == "step-compile" and result.has_passed for result in results):
            run_phase(TESTS, results)
    finally:
        show_table(results)
    minutes = (time.monotonic() - began) / 60
    say(f"That took {minutes:.1f} minutes, of which {(built - began) / 60:.1f} went to the builds.")
    if minutes > TARGET_MINUTES:
        say(f"warning: on 32 cores, it should take under {TARGET_MINUTES} minutes")
    sys.exit(not all(result.has_passed for result in results))


if __name__ == "__main__":
    main()
