#!/usr/bin/env python3
"""fleet.py FOLDER reports on a run of measure/fleet.sh, and fails if that missed a target."""

import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from pathlib import Path

TARGET = 0.999
# Two copies in each of five regions.
REPLICAS = 10

Tallies = defaultdict[str, Counter[str]]


def share(tally: Counter[str]) -> float:
    return tally["on_time"] / tally["renders"]


def report_renders(folder: Path) -> bool:
    steps = [line.split(" ", 1) for line in (folder / "steps").read_text().splitlines()]
    starts = [int(start) for start, _ in steps]
    whole: Tallies = defaultdict(Counter)
    by_step: defaultdict[str, Tallies] = defaultdict(lambda: defaultdict(Counter))
    for path in sorted(folder.glob("load/*.json")):
        for region, tally in json.loads(path.read_text())["regions"].items():
            for time, second in enumerate(tally["seconds"], int(path.stem)):
                counts = {key: second[key] for key in ("renders", "on_time", "failed")}
                whole[region].update(counts)
                by_step[steps[bisect_right(starts, time) - 1][1]][region].update(counts)
    for name, tallies in by_step.items():
        print(f"{min(map(share, tallies.values())):8.3%} on time in the worst region: {name}")
    for region, total in whole.items():
        print(f"{region}: {share(total):.3%} of {total['renders']} renders on time, {total['failed']} failed")
    return min(map(share, whole.values())) >= TARGET


def report_copies(folder: Path) -> bool:
    shards = json.loads((folder / "status.json").read_text())["shards"]
    whole = sum(shard["replicas"] == shard["current"] == REPLICAS for shard in shards)
    print(f"{whole} of {len(shards)} shards have {REPLICAS} current replicas.")
    return bool(whole == len(shards))


if __name__ == "__main__":
    verdicts = [report(Path(sys.argv[1])) for report in (report_renders, report_copies)]
    sys.exit(0 if all(verdicts) else "error: a target was missed")
