#!/usr/bin/env python3
"""faults.py FILE... joins the machines' lists of faults into one, for `liana verify check --faults`.

Faults of one kind that began within three seconds of each other become one line, such as a wave of an upgrade.
"""

import fileinput

SAME_FAULT_WITHIN = 3

faults = []
for start, end, kind, targets in sorted(map(str.split, fileinput.input())):
    if faults and faults[-1]["kind"] == kind and float(start) - faults[-1]["start"] < SAME_FAULT_WITHIN:
        faults[-1]["end"] = max(faults[-1]["end"], float(end))
        faults[-1]["targets"] += f",{targets}"
    else:
        faults.append({"start": float(start), "end": float(end), "kind": kind, "targets": targets})
for fault in faults:
    print("{start:.2f} {end:.2f} {kind} {targets}".format(**fault))
