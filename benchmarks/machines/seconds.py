#!/usr/bin/env python3
"""seconds.py REPORT START prints each region's share on time in each second from that Unix time, as CSV."""

import json
import sys
from pathlib import Path

regions = json.loads(Path(sys.argv[1]).read_text())["regions"]
print("unix", *regions, sep=",")
rows = zip(*(tally["seconds"] for tally in regions.values()), strict=False)
for time, seconds in enumerate(rows, int(sys.argv[2])):
    print(time, *(round(second["on_time"] / max(second["renders"], 1), 5) for second in seconds), sep=",")
