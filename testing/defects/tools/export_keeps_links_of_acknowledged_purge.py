"""An export that begins after `OBJ.PURGE` was acknowledged has the purged person's links, and an import
makes them permanent.

Promise: "An export includes every write that was acknowledged before it began"
(docs/reference/commands.md). A backup has the same sentence, and leaves out such links. A plain read may
still see them (docs/use/deleting.md), but there the purge goes on; the file has no trace of it, and the
command gives no warning. The script also holds if the export fails, or mentions the purge.

Trigger: purge a person with 50,000 links, and export that type at once. No fault.

Cause: `export` (tools/data/src/export.rs) writes every link of its scan. Unlike the backup, it does not
subtract `scan_purged_links`. With CONTROL=1 the export waits until the purge has ended.
"""

import time

from harness import PORT, C, enc, liana, os, serve, verdict
from nodes import connect, until

serve()
c = C()
assert c("LINK.DEFINE", "follows", "INVERSE", "followed_by") == "OK"
c("OBJ.PUT", 1, "person", "to be erased")
c.many(enc("LINK.ADD", 1, "followed_by", 1000 + i) for i in range(50000))
assert c("OBJ.PURGE", 1)[0] == 1
if os.environ.get("CONTROL"):
    until("the purge ends", lambda: c("LINK.COUNT", 1, "followed_by", "FRESH")[-1] == 0, 120)
    time.sleep(2)
code, out = liana("export", *connect(PORT), "--links", "follows", "follows.csv")
assert code == 0, out
rows = len(open("follows.csv").readlines()) - 1
verdict(rows, f"the export exits with 0, and has {rows} links to the purged person")
