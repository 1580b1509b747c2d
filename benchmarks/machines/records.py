"""Reads what the scripts of this folder have left on each machine."""

import json
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Any

Counters = dict[str, float]
# An application host's second is void if it lost this share of its time, or if both its pings were this slow.
VOID_STEAL, VOID_PING_MS = 0.05, 10


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else 0


class Latencies:
    """The sum of the load generators' histograms, in milliseconds."""

    def __init__(self, histograms: Iterable[list[tuple[int, int]]]) -> None:
        self.counts: Counter[float] = Counter()
        for histogram in histograms:
            self.counts.update({micros / 1000: count for micros, count in histogram})

    def quantile(self, share: float) -> float:
        rest = share * self.counts.total()
        return next((ms for ms in sorted(self.counts) if (rest := rest - self.counts[ms]) <= 0), 0)

    def mean(self) -> float:
        return sum(ms * count for ms, count in self.counts.items()) / max(self.counts.total(), 1)


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.host, self.region, self.role, cores = (folder / "machine").read_text().split()
        self.cores = int(cores)

    @cached_property
    def samples(self) -> list[Counters]:
        samples: list[Counters] = [{"time": 0}]
        for line in (self.folder / "seconds.jsonl").read_text().splitlines():
            # A power cut may tear a line.
            if line.endswith("}") and line.count('{"time"') == 1:
                samples.append(samples[-1] | json.loads(line))
        return samples[1:]

    def at(self, unix_time: float) -> Counters:
        return self.samples[
            max(0, bisect_right(self.samples, unix_time + 0.5, key=lambda it: it["time"]) - 1)
        ]

    def is_recorded_at(self, unix_time: float) -> bool:
        return self.samples[-1]["time"] > unix_time

    def rates(self, start: float, seconds: float) -> Counter[str]:
        """How much each counter grew for each second. A second in which one began again counts as nothing."""
        grown: Counter[str] = Counter()
        samples = [self.at(start + second) for second in range(round(seconds) + 1)]
        for before, after in zip(samples, samples[1:], strict=False):
            grown.update({name: max(0, value - before.get(name, 0)) for name, value in after.items()})
        elapsed = grown.pop("time") or 1
        return Counter({name: value / elapsed for name, value in grown.items()})

    def read(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def stats(self, trial: str) -> Any:
        return self.read(f"{trial}.json")["regions"][self.region]

    def void_seconds(self, trial: str) -> list[bool]:
        start, pings = self.read(f"{trial}.began"), self.read(f"{trial}.pings")
        return [
            self.rates(start + second, 1)["stolen"] / self.cores > VOID_STEAL
            or all(p99 > VOID_PING_MS for _, p99 in trips)
            for second, trips in enumerate(zip(*pings, strict=True))
        ]
