"""An export that has been through a table tool cannot be imported: its data is wrapped in JSON with exit 0,
or its rows are refused.

Promise: "An import never guesses" (IM-9); an export in JSON lines may be edited and imported
(docs/use/live-changes.md); "A null counts as absent" (json.rs). "In JSON, data that is not UTF-8 is in the
field `data_base64`" (docs/reference/commands.md).

Trigger: one object of the type is not UTF-8. pandas, DuckDB or Spark then give every line both `data` and
`data_base64`, one of them null. The import asks for `--data data` or `--metadata true`. The first refuses the
binary rows. The second exits with 0, and overwrites every object with {"data": ..., "data_base64": ...}, as
does a plain import once `version` has been dropped. CONTROL=1 has no binary object.

Cause: `Fields::content` (tools/data/src/files/json.rs) counts null fields, so `is_data_whole` is false. And
with `--data data`, `Fields::data` throws `data_base64` away, even for an export that nobody has edited."""

import json
import os

from harness import PORT, TMP, C, liana, serve, verdict

serve()
c, connect, file = C(), ("--connect", f"127.0.0.1:{PORT}"), f"{TMP}/t.jsonl"
objects = {1: b"hello", 2: b"plain" if os.environ.get("CONTROL") else b"\xff\xd8jpeg"}
for id, data in objects.items():
    c("OBJ.PUT", id, "t", data)
assert liana("export", "--objects", "t", file, *connect)[0] == 0
rows = [json.loads(line) for line in open(file)]
# What pandas writes once it has read the file, and has dropped the version.
columns = [name for name in ("id", "data", "data_base64") if any(name in row for row in rows)]
open(file, "w").write("".join(json.dumps({name: row.get(name) for name in columns}) + "\n" for row in rows))
code, _ = liana("import", "--objects", "t", file, *connect)
found = {id: c("OBJ.GET", id, "FRESH")[2] for id in objects}
verdict(found != objects, f"the import exits with {code}, and the objects are {found}")
