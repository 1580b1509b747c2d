#!/usr/bin/env python3
"""Makes the steps of `make test`, side by side if the machine has the cores, and prints each one's time.

Everything is built first, since a linker would slow the syncs that some tests wait for.
"""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# With fewer, the steps take turns, and each has the whole machine.
FEWEST_CORES = 24
TARGET_MINUTES = 20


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
    Lane(["step-history"], own_cores=1 / 8),
    Lane(["step-disks"], own_cores=1 / 8),
    Lane(["step-known-issues"], own_cores=1 / 2),
    # The last two hold Cargo's lock for minutes, and the known issues need it when they start.
    Lane(["step-seeds", "step-clippy", "step-doctests"], is_idle=True),
    Lane(["step-assertions"], is_idle=True),
]


def make(step: str, launcher: list[str]) -> Result:
    began = time.monotonic()
    command = [*launcher, "make", "--no-print-directory", step]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        for line in process.stdout or []:
            os.write(sys.stdout.fileno(), step.encode() + b": " + line)
    return Result(step, time.monotonic() - began, process.returncode == 0)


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


def run_phase(lanes: list[Lane]) -> list[Result]:
    cores = sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else []
    if len(cores) < FEWEST_CORES or not (shutil.which("chrt") and shutil.which("taskset")):
        return [make(step, []) for lane in lanes for step in lane.steps]

    def run_lane(lane: Lane, launcher: list[str]) -> list[Result]:
        return [make(step, launcher) for step in lane.steps]

    with ThreadPoolExecutor(len(lanes)) as pool:
        return [
            result for results in pool.map(run_lane, lanes, launchers(lanes, cores)) for result in results
        ]


def main() -> None:
    began = time.monotonic()
    results = run_phase(BUILDS)
    built = time.monotonic()
    if all(result.has_passed for result in results if result.step == "step-compile"):
        results += run_phase(TESTS)
    for result in results:
        print(f"{result.step:24} {result.seconds:5.0f} s  {'passed' if result.has_passed else 'FAILED'}")
    minutes = (time.monotonic() - began) / 60
    print(f"That took {minutes:.1f} minutes, of which {(built - began) / 60:.1f} went to the builds.")
    if minutes > TARGET_MINUTES:
        print(f"warning: on 32 cores, it should take under {TARGET_MINUTES} minutes")
    sys.exit(not all(result.has_passed for result in results))


if __name__ == "__main__":
    main()
