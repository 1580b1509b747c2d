"""Usage: relayed_log.py FOLDER. Reads the lines of `liana bench write`, for relayed-log.sh."""

import json
import sys
import tomllib
from collections import Counter
from itertools import islice
from pathlib import Path

from probes import cpu_seconds, metrics

FOLDER = Path(sys.argv[1])
WARM_UP, LENGTH = 6, 15
NODES = tomllib.loads((FOLDER / "cluster.toml").read_text())["node"]
REGIONS = {node["region"] for node in NODES}


def counters() -> Counter[str]:
    """All bytes between regions so far, and the mean CPU of the regions' first and second leaders."""
    counts: Counter[str] = Counter()
    for node in NODES:
        page = metrics(node["http"])
        for other in REGIONS - {node["region"]}:
            counts["bytes"] += int(page.get(f'liana_peer_sent_bytes_total{{to_region="{other}"}}', 0))
        if node["role"] == "leader":
            seconds = cpu_seconds(int((FOLDER / node["name"] / "pid").read_text()))
            copy = "first" if node["name"].endswith("-1") else "second"
            counts[f"µs at a {copy} copy"] += int(seconds * 1e6 / len(REGIONS))
    return counts


def main() -> None:
    seconds = (json.loads(line) for line in sys.stdin if line.startswith("{"))
    list(islice(seconds, WARM_UP))
    before = counters()
    writes = sum(second["saved"] for second in islice(seconds, LENGTH))
    costs = ", ".join(f"{count / writes:.0f} {name}" for name, count in (counters() - before).items())
    print(f"{writes // LENGTH} writes a second, each with {costs}")
    list(seconds)


if __name__ == "__main__":
    main()
