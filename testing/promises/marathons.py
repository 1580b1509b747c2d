"""Faults that last minutes, and an operator's ordinary work in an order that the seed chooses."""

import random
import time

from warm_restarts import WARM, WarmRestarts

LONG = ["very_long_cut", "long_region_pause", "forgotten_leader", "forgotten_region", "long_stop"]
BRIEF = [
    *("storm", "kill_all", "old_disk", "empty_disk", "move_and_loss", "drain", "replace_leader", "one_way"),
    *("restart_leader_in_cut", "lose_follower", "flap_then_cut", "weights_and_churn", "back_to_back"),
    *WARM,
    "roll",
    *["change_region_copies"] * 2,
]


def episodes(rng: random.Random) -> list[str]:
    """Each comes once in about half an hour."""
    return [name for _ in range(3) for name in rng.sample(LONG + BRIEF, len(LONG + BRIEF))]


class Marathon(WarmRestarts):
    def long_region_pause(self) -> None:
        self.do("pause", region := self.region())
        self.hold(region, seconds=150)
        self.do("resume", region)

    def forget(self, action: str, target: str) -> None:
        """Once the target is forgotten, all the others are paused for so long that they lose their proofs."""
        self.cluster.must("reconfigure", "--forget-after", "20s")
        self.do(action, target)
        self.hold(target, target if action == "isolate" and target in self.cluster.regions else None, 90)
        absent = self.cluster.names(target)
        others = [name for name in self.cluster.names(role="leader") if name not in absent]
        for name in others:
            self.do("pause", name)
        time.sleep(7)
        for name in others:
            self.do("resume", name)
        # They have restarted, and count as lost until they have caught up.
        time.sleep(5)
        self.hold(target, seconds=30)
        self.do(*(("heal",) if action == "isolate" else ("start", target)))
        self.wait_until_healthy()
        self.tool("reconfigure", "--forget-after", "off")

    def forgotten_leader(self) -> None:
        self.forget(self.rng.choice(["kill", "isolate"]), self.leader())

    def forgotten_region(self) -> None:
        self.forget(self.rng.choice(["kill", "isolate"]), self.region())
