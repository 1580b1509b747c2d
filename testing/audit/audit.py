#!/usr/bin/env python3
"""Records histories under faults, and checks them against Liana's promises. See README.md."""

import argparse
import multiprocessing
import random
import shutil
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

from check.report import report
from record.scenarios import SCENARIOS

PORTS_PER_SCENARIO = 300


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=", ".join(SCENARIOS))
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "target/release/liana")
    parser.add_argument("--folder", type=Path, help="where histories and logs stay; by default a new one")
    parser.add_argument("--port", type=int, default=22000, help="the first of 1,800 ports")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the faults")
    parser.add_argument("--at-once", type=int, default=4, help="scenarios that run together, on 2 cores each")
    parser.add_argument("--check-only", action="store_true", help="check the histories in --folder again")
    return parser.parse_args()


def audit(name, arguments, slots):
    folder = arguments.folder.resolve() / name
    port = arguments.port + PORTS_PER_SCENARIO * list(SCENARIOS).index(name)
    with slots:
        if not arguments.check_only:
            program = arguments.program.resolve()
            SCENARIOS[name](SimpleNamespace(program=program, folder=folder, port=port, seed=arguments.seed))
        text, passed = report(name, folder / "history")
    print(text, flush=True)
    if passed:
        for data in [*folder.glob("dev/*/data"), *folder.glob("dev/*/old"), *folder.glob("backups")]:
            shutil.rmtree(data)
    sys.exit(not passed)


def main():
    arguments = parse_arguments()
    arguments.folder = arguments.folder or Path(tempfile.mkdtemp(prefix="liana-audit-"))
    print(f"Seed {arguments.seed}. The histories and logs are in {arguments.folder}.", flush=True)
    slots = multiprocessing.Semaphore(arguments.at_once)
    processes = {
        name: multiprocessing.Process(target=audit, args=(name, arguments, slots))
        for name in arguments.scenarios
    }
    for process in processes.values():
        process.start()
    for process in processes.values():
        process.join()
    failures = [name for name, process in processes.items() if process.exitcode]
    sys.exit(f"The audit failed in: {', '.join(failures)}." if failures else print("The audit passed."))


if __name__ == "__main__":
    main()
