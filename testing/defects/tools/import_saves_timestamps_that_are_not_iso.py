"""`--types at=timestamp` accepts common spellings, and saves them as strings that are not ISO 8601.

Promise: a timestamp becomes "A string in ISO 8601" (docs/use/migration.md, Types).

Trigger: a space before the offset, or a month, day or hour of one digit, as spreadsheets save them in
some countries.

Cause: `to_iso_8601` (tools/data/src/sql/time.rs) checks the text with a lenient parser, and then patches
the text instead of printing what it has parsed. With CONTROL=1 the same instants are spelled as
PostgreSQL prints them.
"""

import json
import re

from harness import verdict
from imported_files import CONTROL, imported

times = (
    ["2024-03-01 10:00:00+01", "2024-03-01 09:05:00"]
    if CONTROL
    else ["2024-03-01 10:00:00 +0100", "2024/3/1 9:05"]
)
found = imported(
    "a.csv", "id,at\n" + "".join(f"{id},{at}\n" for id, at in enumerate(times)), "--types", "at=timestamp"
)
saved = [json.loads(found[id])["at"] for id in range(2)]


def is_iso(text):
    return re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(Z|[+-]\d\d:?\d\d)?", text)


verdict(not all(map(is_iso, saved)), f"the import exits with 0, and saves {saved}")
