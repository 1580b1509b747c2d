"""`liana import --replace-lists` refuses a user with the role `write`.

Promise: docs/reference/commands.md: "`import` needs `write` unless it defines a link type or has
`--bulk`". The nightly job of docs/use/live-changes.md does neither, and `LINK.REPLACE` itself needs only
`write`. So that job must hold an admin's password. Trigger: the documented command, on a type that
exists, in a cluster with keys. CONTROL=1 leaves out `--replace-lists`. Cause: `replace_lists` in
tools/data/src/import.rs calls `link_types_to_load`, whose `Cluster::ask_catalog` sends `SHARD.RESERVE`.
"""

import os

import harness as h

passwords, _, _ = h.secure()
assert h.login(passwords["admin"])("LINK.DEFINE", "suggested") == "OK"
with open(f"{h.TMP}/tonight.csv", "w") as file:
    file.write("id1,id2\n1,2\n1,3\n")
flags = [] if os.environ.get("CONTROL") else ["--replace-lists", "--rate", 20000]
login = dict(
    os.environ, LIANA_CA=h.CA, LIANA_PASSWORD=passwords["write"], LIANA_CONNECT=f"127.0.0.1:{h.PORT}"
)
code, output = h.liana("import", "--links", "suggested", *flags, f"{h.TMP}/tonight.csv", env=login)
assert code == 0 or "role" in output, output
h.verdict(code != 0, f"the import exited with {code}: {output.splitlines()[0]}")
