"""An export without a header is imported with exit code 0, and its objects never expire.

Promise: an import keeps an export's TTL.

Trigger: `export --no-header`, and `import --no-header --data 2`. CONTROL=1 adds `--ttl 3`.
"""

import json
import os

from harness import PORT, C, enc, liana, serve, verdict
from nodes import connect, run

IDS = range(1, 101)
assert serve().ok
C().many(enc("OBJ.PUT", id, "story", "x", "TTL", 3_600_000) for id in IDS)
run("export", "--objects", "story", "--no-header", "first.csv", *connect(PORT))
flags = ["--no-header", "--data", 2, *(["--ttl", 3] if os.environ.get("CONTROL") else [])]
code, output = liana("import", "--objects", "story", *flags, "first.csv", *connect(PORT))
assert code == 0 or "--ttl 3" in output, output
run("export", "--objects", "story", "second.jsonl", *connect(PORT))
kept = sum("ttl_ms" in json.loads(line) for line in open("second.jsonl"))
verdict(kept < len(IDS), f"{kept} of {len(IDS)} objects keep their TTL, and the import exits with {code}")
