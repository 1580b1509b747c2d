"""Episodes in which the controller moves votes and replicas, and an operator asks which nodes may stop."""

import random
import re
import subprocess
import time
from collections.abc import Callable
from typing import Any

from faults import Faults
from repairs import LONGEST_REPAIR, Repairs
from wire import now

BALANCING = ["weights_and_loss", "votes_leave_and_return", "repair_while_paused", "stop_all_that_may"]


def episodes(rng: random.Random) -> list[str]:
    return ["balance_eagerly", *rng.sample(BALANCING, len(BALANCING)), "weights_and_churn"]


class Balancing(Repairs):
    # Failed requests have checks of their own.
    status = Faults.status

    def holders(self, *ranks: str) -> list[list[str]]:
        """The leaders that are each shard's `voters` or `learners`. The last shard is the catalog."""
        self.reload()
        config = self.cluster.config
        return [
            [config["node"][number]["name"] for rank in ranks for number in shard["target"][rank]]
            for shard in config["changes"]["shard"]
        ]

    def votes_of(self, leader: str) -> int:
        return sum(leader in voters for voters in self.holders("voters"))

    def await_value(self, kind: str, read: Callable[[], Any], is_done: Callable[[Any], bool]) -> None:
        began = now()
        while not is_done(value := read()) and now() < began + LONGEST_REPAIR:
            time.sleep(0.5)
        self.log.note({"k": kind, "t0": began, "t1": now(), "r": value})

    def balance_eagerly(self) -> None:
        self.cluster.must("reconfigure", "balance-after", "10s")

    def leave_to_controller(self, *words: Any) -> bool:
        """Kills the command once it says that shards are moving. Returns false if it had ended by itself."""
        command = [self.cluster.program, *map(str, words), "--connect", f"127.0.0.1:{self.cluster.port}"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            is_moving = any(re.search(r"moved, [1-9]\d* moving", line) for line in process.stdout)
            process.kill()
        return is_moving and process.returncode < 0

    def new_weight(self) -> tuple[Any, ...]:
        return "reconfigure", "weight", self.rng.choice([30, 60, 150, 200]), self.leader()

    def weights_and_loss(self) -> None:
        """A leader's weight is halved, after one of its shards has been pinned to it."""
        leaders = self.cluster.names(self.region(), "leader")
        light, holders = self.rng.choice(leaders), self.holders("voters", "learners")
        shard = self.rng.choice([shard for shard, names in enumerate(holders[:-1]) if light not in names])
        giver = next(name for name in holders[shard] if name in leaders)
        self.cluster.must("reconfigure", "move", shard, giver, light)
        self.with_a_loss("reconfigure", "weight", 50, light)
        self.wait_until_healthy()
        self.tool("reconfigure", "resume")
        weights = {name: 50 if name == light else 100 for name in leaders}
        placed = {"weights": weights, "pin": [shard, light], "holders": self.holders("voters", "learners")}
        self.log.note({"k": "placement", "t0": now(), **placed})
        self.tool("reconfigure", "unpin", shard)
        self.tool("reconfigure", "weight", 100, light)

    def weights_and_churn(self) -> None:
        """The controller alone makes the moves, while leaders restart and their targets keep changing."""
        interrupted = 0
        for _ in range(5):
            interrupted += self.leave_to_controller(*self.new_weight())
            self.kill_leaders_in_turn()
        assert interrupted, "no move was left to the controller"
        self.tool("reconfigure", "resume")

    def votes_leave_and_return(self) -> None:
        leader = self.rng.choice(self.rng.choice(self.holders("voters")))
        self.do("kill", leader)
        self.await_value("votes of the dead", lambda: self.votes_of(leader), lambda votes: not votes)
        self.do("start", leader)
        self.await_value("votes of the returned", lambda: self.votes_of(leader), bool)

    def repair_while_paused(self) -> None:
        self.cluster.must("reconfigure", "balancing", "off")
        self.cluster.must("reconfigure", "repair-after", "5s")
        self.repaired_leader_returns()
        self.wait_until_healthy()
        for words in (["repair-after", "5m"], ["balancing", "on"], ["resume"]):
            self.cluster.must("reconfigure", *words)

    def stop_all_that_may(self) -> None:
        """Kills leaders for as long as the status allows it. It asks again as soon as those have started."""
        for is_moving in (False, False, True):
            if is_moving:
                assert self.leave_to_controller(*self.some_homes()), "no shard is moving"
            leaders, stopped, deadline = self.cluster.names(role="leader"), [], now() + 30
            while not stopped and now() < deadline:
                self.rng.shuffle(leaders)
                for group in [leaders[:2], *([name] for name in leaders[2:])]:
                    if not self.tool("status", "--may-stop", *group):
                        stopped += group
                        for name in group:
                            self.do("kill", name)
            since = now()
            self.hold()
            self.log.note({"k": "allowed stop", "t0": since, "t1": now(), "stopped": stopped})
            for name in stopped:
                self.do("start", name)
