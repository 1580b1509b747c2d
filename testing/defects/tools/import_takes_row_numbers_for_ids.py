"""`liana import --links` takes a data frame's row numbers for `id1`, and the real `id1` for `id2`, and exits
with 0.

Promise: "An import never guesses: an ambiguous ... id column ... stops it" (IM-9); with a key of its own
first, "the import stops and asks for these flags" (docs/reference/commands.md). It does so for the same
column without a name.

Trigger: pandas calls that column `Unnamed: 0` once a file has been read and saved again, and `index` after
`reset_index()`. CONTROL=1 leaves it unnamed, as in the first save.

Cause: `is_named_like_a_key` (tools/data/src/files/id_columns.rs) knows five names, and `source` and `target`
are no rivals."""

import os

from harness import PORT, TMP, C, liana, serve, verdict

serve()
c, wrong = C(), {}
for n, name in enumerate([""] if os.environ.get("CONTROL") else ["Unnamed: 0", "index"]):
    open(f"{TMP}/{n}.csv", "w").write(f"{name},source,target\n0,50,60\n1,70,80\n")
    code, _ = liana(
        "import", "--links", f"l{n}", "--no-inverse", f"{TMP}/{n}.csv", "--connect", f"127.0.0.1:{PORT}"
    )
    if code == 0 and not c("LINK.GET", 50, f"l{n}", 60)[2]:
        wrong[name] = [link[0] for link in c("LINK.RANGE", 0, f"l{n}", 0, 9)[2]]
verdict(wrong, f"imports that exit with 0 and lack 50 -> 60, with the links of id 0: {wrong}")
