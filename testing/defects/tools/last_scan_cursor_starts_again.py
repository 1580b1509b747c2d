"""In TypeScript, a scan that is resumed from its last page's cursor visits every item again. In Python the
same value visits none.

Promise: save a page's cursor once you have dealt with the page, "and pass it to resume, in any client"
(clients/README.md). No item comes twice.

Trigger: a job saves the last page's cursor, which is null, and is run again. CONTROL=1 resumes from the
first page's cursor. The client must have been compiled. The other side of this: a Python job that passes
`cursor=None` for "nothing saved yet", as `changes` allows, scans nothing and raises nothing.

Cause: no cursor stands for "ended". `options.cursor ?? "0"` in clients/typescript/src/scans.ts, and
`Scan.cursor` in clients/python/src/liana/_core/scans.py.
"""

import subprocess

from harness import PORT, TMP, C, enc, os, serve, verdict
from proxies import CONTROL

serve()
C().many(enc("OBJ.PUT", i, "post", "x") for i in range(30))
open(f"{TMP}/scan.mjs", "w").write(f"""
import {{ Client }} from "{os.environ["LIANA_SOURCE"]}/clients/typescript/dist/src/index.js";
const graph = new Client("127.0.0.1:{PORT}");
let [saved, visits] = [undefined, 0];
for await (const page of graph.scanObjects("post", {{ pageSize: 7 }})) {{
  [saved, visits] = [page.cursor, visits + page.items.length];
  if ({int(CONTROL)}) break;
}}
for await (const page of graph.scanObjects("post", {{ pageSize: 7, cursor: saved }}))
  visits += page.items.length;
console.log(String(visits));
graph.close();
""")
visits = int(
    subprocess.run(["node", f"{TMP}/scan.mjs"], capture_output=True, text=True, check=True, timeout=60).stdout
)
verdict(visits != 30, f"the scan and its resumption made {visits} visits to 30 objects")
