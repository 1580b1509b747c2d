"""Episodes in which a region's replicas lag but still answer, so that its followers patch their misses."""

import random

from drills import Drills
from fleets import metric
from wire import now

DETOURS = ["lossy_links", "lagging_replicas", "lag_and_loss", "lag_in_bursts"]


def episodes(rng: random.Random) -> list[str]:
    return [*rng.sample(names := [*DETOURS, "broken_pair"], len(names)), "count_patched_misses"]


class Detours(Drills):
    def lag(self, region: str) -> None:
        for leader in self.cluster.names(region, "leader"):
            for other in sorted(set(self.cluster.regions) - {region}):
                self.do("cut", other, leader)

    def lossy_links(self) -> None:
        self.do("degrade", "--jitter-ms", 120, "--loss", 0.02)
        self.hold(seconds=30)
        self.do("heal")

    def lagging_replicas(self) -> None:
        self.lag(self.region())
        self.hold(seconds=30)
        self.do("heal")

    def lag_and_loss(self) -> None:
        """The remote source changes during the detour."""
        region, other = self.rng.sample(self.cluster.regions, 2)
        self.lag(region)
        self.hold()
        self.restart(self.leader(other))
        self.hold()
        self.do("heal")

    def lag_in_bursts(self) -> None:
        for _ in range(6):
            self.lag(self.region())
            self.nap(2, 6)
            self.do("heal")
            self.nap(0, 2)

    def count_patched_misses(self) -> None:
        won = 'liana_hedged_misses_total{event="won"'
        self.log.note(
            {
                "k": "patched",
                "t0": now(),
                "r": sum(
                    metric(self.cluster.nodes[name], won) for name in self.cluster.names(role="follower")
                ),
            }
        )
