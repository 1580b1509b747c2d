"""The TypeScript client's scans give ids and times below 10^15 as `number`s, although their type is
`bigint`.

Promise: ids, times and versions come back as `bigint`s (clients/typescript/README.md, and `ScannedObject`
and `ScannedLink`).

Trigger: any scan that meets such an id, or any link with a default time. A scanned id is then not `===`
the same id from a read, is not found in a `Set` or a `Map` of those, and `time + 1n` throws. So a job
that compares a scan with reads silently finds no match. CONTROL=1 uses ids and times from 2^62. The
client must have been compiled.

Cause: the parser gives short integers as numbers, and `scanObjects` and `scanLinks`
(clients/typescript/src/scans.ts) lack the `BigInt(...)` of the other decoders.
"""

import json
import subprocess

from harness import PORT, TMP, C, os, serve, verdict
from proxies import CONTROL

serve()
c = C()
assert c("LINK.DEFINE", "likes") == "OK"
low = 2**62 if CONTROL else 1
for i in range(low, low + 3):
    c("OBJ.PUT", i, "post", "x")
    c("LINK.ADD", i, "likes", i + 10, *(("TIME", low) if CONTROL else ()))
c("OBJ.ADD", "post", "made")
client = f"{os.environ['LIANA_SOURCE']}/clients/typescript"
assert os.path.exists(f"{client}/dist/src/index.js"), "set-up: compile the TypeScript client first"
open(f"{TMP}/scan.mjs", "w").write(f"""
import {{ Client, query }} from "{client}/dist/src/index.js";
const graph = new Client("127.0.0.1:{PORT}");
const read = new Set();
for (let i = 0n; i < 3n; i++) read.add((await graph.session().get(query.obj({low}n + i))).id);
const wrong = [];
const check = (item, names) =>
  names.forEach((name) => typeof item[name] === "bigint" || wrong.push(`${{name}} ${{item[name]}}`));
let matched = 0;
for await (const page of graph.scanObjects("post"))
  for (const it of page.items) (check(it, ["id", "version"]), (matched += read.has(it.id)));
for await (const page of graph.scanLinks("likes"))
  for (const it of page.items) check(it, ["id1", "id2", "time"]);
console.log(JSON.stringify([wrong, matched]));
graph.close();
""")
wrong, matched = json.loads(
    subprocess.run(["node", f"{TMP}/scan.mjs"], capture_output=True, text=True, check=True, timeout=60).stdout
)
verdict(
    wrong or matched != 3,
    f"{matched} of the 3 ids that reads returned are among the scan's; fields that are no bigint: {wrong}",
)
