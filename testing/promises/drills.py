"""Episodes that name their fault exactly, the steps of an upgrade, and the loss of most disks."""

import asyncio
import shutil
import time

import steady
from clients import HOT, items_of, whole
from disks import Disks
from faults import REST
from wire import code, connect, load, now

EACH_FAULT = [
    *("kill_region", "cut_region", "kill_leader", "pause_leader", "lossy_one_way", "restart_region_in_cut"),
    *("kill_all", "kill_leaders_in_turn", "empty_disk", "saved_disk", "overwritten_sectors"),
]
DRILLS = [*EACH_FAULT, "save_disks", "churn", "change_release", "finalize_and_kill", "lose_most_disks"]


def each_fault(rng):
    return ["save_disks", *rng.sample(EACH_FAULT, len(EACH_FAULT))]


def upgrade(rng):
    """Faults among mixed releases, a rollback, a kill while finalising, and disks of the old format."""
    mixed = rng.sample(["empty_disk", "overwritten_sectors", "cut_region", "pause_leader"], 4)
    return [
        *("save_disks", *(name for fault in mixed for name in ("change_release", fault)), "change_release"),
        *("finalize_and_kill", "saved_disk", "kill_all", "empty_disk", "saved_disk"),
    ]


class Drills(Disks):
    def __init__(self, cluster, log, rng, slow_disks, history, plan):
        super().__init__(cluster, log, rng, slow_disks)
        self.history, self.plan, self.releases = history, plan, self.order_of_releases()

    def status(self):
        """A drill's cluster has fast disks and short distances, so no complaint is excused."""
        return self.cluster.run("status") if self.plan["steady"] else super().status()

    def rest(self):
        """The next fault follows a change of release at once."""
        return 0 if self.episode["name"] in ("save_disks", "change_release") else REST

    def restart(self, *targets, meanwhile=lambda: None):
        for target in targets:
            self.do("kill", target)
        meanwhile()
        for target in targets:
            self.do("start", target)

    def data(self, leader):
        return self.cluster.dev / leader / "data"

    def roll_back(self, leader):
        shutil.rmtree(self.data(leader))
        shutil.copytree(self.data(leader).with_name("saved"), self.data(leader))

    def kill_region(self):
        self.lose("kill", self.region())

    def kill_leader(self):
        self.lose("kill", self.leader())

    def pause_leader(self):
        self.lose("pause", self.leader())

    def lossy_one_way(self):
        self.do("degrade", "--jitter-ms", 30, "--loss", 0.02)
        self.do("cut", *self.rng.sample(self.cluster.regions, 2))
        self.hold()
        self.do("heal")

    def restart_region_in_cut(self):
        """The region's followers restart, then all of its nodes, and then all again with a disk emptied."""
        self.do("isolate", region := self.region())
        for targets in (self.cluster.names(region, "follower"), [region]):
            self.restart(*targets)
            time.sleep(3)
        self.restart(region, meanwhile=lambda: shutil.rmtree(self.data(self.leader(region))))
        self.hold()
        self.do("heal")

    def kill_leaders_in_turn(self):
        for _ in range(5):
            self.restart(self.leader())
            self.nap(0.5, 2.5)

    def churn(self):
        """Leaders fail every few seconds, so that many blocks, purges and backups are caught half-way."""
        deadline = now() + 90
        while now() < deadline:
            leader = self.leader()
            undo = {"kill": ("start", leader), "pause": ("resume", leader), "isolate": ("heal",)}
            self.do(action := self.rng.choice(list(undo)), leader)
            self.nap(0, 3)
            self.do(*undo[action])
            self.nap(0.5, 3)

    def save_disks(self):
        """Copies each leader's folder while it is paused, as a snapshot of its volume would."""
        for leader in self.cluster.names(role="leader"):
            self.do("pause", leader)
            shutil.copytree(self.data(leader), self.data(leader).with_name("saved"))
            self.do("resume", leader)

    def saved_disk(self):
        """It needs an earlier `save_disks`."""
        self.restart(leader := self.leader(), meanwhile=lambda: self.roll_back(leader))

    def overwritten_sectors(self):
        self.do("kill", leader := self.leader())
        files = [path for path in sorted(self.data(leader).rglob("*")) if path.suffix in (".sst", ".log")]
        files = [path for path in files if path.stat().st_size > 4096 and "damaged-" not in str(path)]
        for path in self.rng.sample(files, min(2, len(files))):
            with open(path, "r+b") as file:
                file.seek(self.rng.randrange(path.stat().st_size - 512))
                file.write(self.rng.randbytes(512))
            self.step("damage", leader, path.name)
        self.do("start", leader)

    def order_of_releases(self):
        first, second, third = self.rng.sample(self.cluster.regions, 3)
        new, old = str(self.cluster.program), f"{self.cluster.program}-previous"
        yield from [(first, new), (second, new), (first, old), (third, new), (first, new)]

    def change_release(self):
        region, program = next(self.releases)
        self.do("kill", region)
        self.do("start", region, "--program", program)

    def finalize_and_kill(self):
        deadline = now() + 60
        with self.beside("upgrade", "finalize"):
            self.nap(0.05, 0.5)
            self.restart(self.leader())
        while self.episode["tools"][-1]["status"]:
            assert now() < deadline, self.episode["tools"][-1]
            time.sleep(0.3)
            self.tool("upgrade", "finalize")

    def lose_most_disks(self):
        """Two of three disks are emptied and the third is rolled back. An operator then recovers."""
        with steady.running(self.history, self.plan, self.cluster):
            time.sleep(5)
            self.save_disks()
            time.sleep(5)
        events = [event for event in load(self.history, "steady*") if event.get("r") and not code(event["r"])]
        items = {item for event in events for w in event.get("ws", ()) for item in items_of(w)}
        reads = [["OBJ.GET" if kind == "OBJ" else "LINK.RANGE", *words] for kind, *words in map(whole, items)]
        self.ask("before loss", reads)
        leaders, survivor = self.cluster.names(role="leader"), self.leader()

        def lose_disks():
            for leader in leaders:
                self.roll_back(leader) if leader == survivor else shutil.rmtree(self.data(leader))

        self.restart(*leaders, meanwhile=lose_disks)
        time.sleep(8)
        self.ask(
            "lost",
            reads[:200] + [["OBJ.PUT", id, "post", "lost"] for id in [*HOT, *self.plan["one_id_per_shard"]]],
        )
        self.log.note({"k": "lost status", "status": self.cluster.run("status")})
        self.cluster.must("recover", "--all", "--accept-loss", "--allow-duplicates")
        time.sleep(5)
        self.ask("recovered", reads)
        positions = {(f"changes:{shard}", "0") for shard in range(self.plan["shards"])}
        positions |= {
            (stream, page[-1][0]) for event in events if "after" in event for stream, page in event["r"]
        }
        self.ask("old position", [["XREAD", "STREAMS", *pair] for pair in positions])
        tokens = [event["r"][0][2] for event in events if event["k"] == "write"]
        self.ask("old token", [[*reads[0], "SESSION", token] for token in tokens[-50:]])
        self.ask("recovered afresh", [[*read, "FRESH"] for read in reads], self.plan["followers"][:1])
        with steady.running(self.history, self.plan, self.cluster, phase=1):
            self.kill_leaders_in_turn()

    def ask(self, kind, commands, nodes=None):
        """Pipelines the commands to every follower, and records them as events of this kind."""

        async def ask_one(node):
            connection = await connect(self.log, node, "resp", "operator")
            for start in range(0, len(commands), 500):
                await asyncio.wait(
                    [connection.raw(*words, k=kind) for words in commands[start : start + 500]]
                )
            connection.close()

        for node in nodes or self.plan["followers"]:
            asyncio.run(ask_one(node))
