"""`liana export --objects Person` replaces its file with an empty export and exits with 0, although no type
can have that name.

Promise: docs/reference/commands.md: "If a flag or a file is invalid, [...] the command prints one error,
changes nothing, and exits with a failure." Trigger: a type with a capital letter. `liana import`,
`OBJ.SCAN` and `liana export --links` refuse it. CONTROL=1 spells it `person`. Cause:
tools/data/src/export.rs never calls `check_name`, and filters the rows by the name itself.
"""

import os

import harness as h

assert h.serve().ok
h.C()("OBJ.PUT", 1, "person", "{}")


def export(type):
    return h.liana("export", "--objects", type, f"{h.TMP}/people.jsonl", "--connect", f"127.0.0.1:{h.PORT}")


assert export("person")[0] == 0
code, output = export("person" if os.environ.get("CONTROL") else "Person")
rows = len(open(f"{h.TMP}/people.jsonl").readlines())
h.verdict(rows != 1, f"it exited with {code}, and the earlier export now has {rows} rows")
