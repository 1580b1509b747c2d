#!/usr/bin/env python3
"""Fails if the recorded profile no longer applies to a whole crate. Usage: check.py PROGRAM"""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A function of Liana's: its crate, the rest of its path, and a hash that includes the crate's metadata.
FUNCTION = re.compile(rb"_ZN\d+(liana_[a-z_]+)(\d[\w$.]*?)17h([0-9a-f]{16})E")
# The training runs little of some crates, and an ordinary edit could rename all of that.
FEWEST_FUNCTIONS = 5

Hashes = dict[bytes, set[bytes]]


def functions(text: bytes) -> dict[str, Hashes]:
    """For each crate, the hashes that each of its paths has. A generic function has several."""
    found: dict[str, Hashes] = defaultdict(lambda: defaultdict(set))
    for crate, path, digest in FUNCTION.findall(text):
        found[crate.decode()][path].add(digest)
    return found


def main(program: str) -> None:
    if subprocess.check_output(["rustc", "-vV"], text=True) != (HERE / "compiler.txt").read_text():
        print("SKIPPED: the check of the recorded profile, which is for another compiler.")
        return
    built = functions(subprocess.check_output(["nm", program]))
    if not built:
        sys.exit(f"error: {program} names none of Liana's functions")
    recorded = functions((HERE / "liana.profdata").read_bytes())
    shared = {crate: built[crate].keys() & recorded[crate].keys() for crate in built}
    lost = [
        crate
        for crate, paths in shared.items()
        if len(paths) >= FEWEST_FUNCTIONS
        and not any(built[crate][path] & recorded[crate][path] for path in paths)
    ]
    applying = sum(len(paths) >= FEWEST_FUNCTIONS for paths in shared.values())
    if lost or not applying:
        sys.exit(f"error: the profile applies to nothing of {', '.join(lost) or program}; run `make profile`")
    print(f"The recorded profile applies to {applying} crates.")


if __name__ == "__main__":
    main(*sys.argv[1:])
