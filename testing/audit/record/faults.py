"""The faults. Each is recorded with its span, and the next begins once the cluster is healthy again."""

import contextlib
import shutil
import time

from .recorder import now

# Both are longer than the 5 s of promises 4 and 6, so that every fault puts those promises to the test.
HOLD = 8
REST = 6.5
UNDO = {"kill": "start", "pause": "resume", "isolate": "heal"}


class Faults:
    def __init__(self, cluster, recorder, random, survives_region):
        self.cluster, self.recorder, self.random = cluster, recorder, random
        self.survives_region = survives_region

    @contextlib.contextmanager
    def during(self, kind, nodes, survivable=False, rest=REST):
        """The `with` block makes a fault and ends it. `survivable` says that promise 6 applies."""
        start = now()
        span = {}
        yield span
        end = now()
        self.recorder.note("fault", kind=kind, nodes=nodes, survivable=survivable, start=start, **span)
        status = self.cluster.retry(60, "status")
        self.recorder.note("healed", kind=kind, status=status.returncode, output=status.stdout)
        time.sleep(max(0, end + rest - now()))

    def hold(self, span):
        span["in_force"] = now()
        time.sleep(HOLD)
        span["until"] = now()

    def lose(self, action, target):
        nodes = self.cluster.nodes_of(target)
        is_region = target in self.cluster.regions
        kind = f"{action} {'region' if is_region else 'node'}"
        with self.during(kind, nodes, survivable=self.survives_region or not is_region) as span:
            self.cluster.fault(action, target)
            self.hold(span)
            self.undo(action, target)

    def any_leader(self):
        return self.random.choice(self.cluster.leaders)

    def any_region(self):
        return self.random.choice(self.cluster.regions)

    def kill_region(self):
        self.lose("kill", self.any_region())

    def isolate_region(self):
        self.lose("isolate", self.any_region())

    def kill_leader(self):
        self.lose("kill", self.any_leader())

    def pause_leader(self):
        self.lose("pause", self.any_leader())

    def cut_one_way(self):
        source, destination = self.random.sample(self.cluster.regions, 2)
        with self.during("cut one way", []) as span:
            self.cluster.fault("degrade", "--jitter-ms", 30, "--loss", 0.02)
            self.cluster.fault("cut", source, destination)
            self.hold(span)
            self.cluster.fault("heal")

    def restart_while_cut_off(self):
        """The region's followers restart, then all of its nodes, and then all again with a disk emptied."""
        region = self.any_region()
        nodes = self.cluster.nodes_of(region)
        leader = next(node for node in nodes if node in self.cluster.leaders)
        with self.during("restart while cut off", nodes):
            self.cluster.fault("isolate", region)
            for targets in ([node for node in nodes if node in self.cluster.followers], [region]):
                self.restart(targets)
                time.sleep(3)
            self.restart([region], lambda: self.empty(leader))
            time.sleep(HOLD)
            self.cluster.fault("heal")

    def kill_everything(self):
        with self.during("kill everything", list(self.cluster.region_of)):
            self.restart(self.cluster.regions)

    def kill_leaders_in_turn(self):
        with self.during("kill leaders in turn", self.cluster.leaders):
            for _ in range(5):
                self.restart([self.any_leader()])
                time.sleep(self.random.uniform(0.5, 2.5))

    def churn(self, seconds):
        deadline = now() + seconds
        with self.during("churn", self.cluster.leaders):
            while now() < deadline:
                leader = self.any_leader()
                action = self.random.choice(list(UNDO))
                self.cluster.fault(action, leader)
                time.sleep(self.random.uniform(0, 3))
                self.undo(action, leader)
                time.sleep(self.random.uniform(0.5, 3))

    def undo(self, action, target):
        self.cluster.fault(UNDO[action], *([] if action == "isolate" else [target]))

    def restart(self, targets, meanwhile=lambda: None):
        for target in targets:
            self.cluster.fault("kill", target)
        meanwhile()
        for target in targets:
            self.cluster.fault("start", target)

    def change_program(self, targets, program):
        nodes = [node for target in targets for node in self.cluster.nodes_of(target)]
        with self.during("change program", nodes, rest=0):
            for target in targets:
                self.cluster.fault("kill", target)
                self.cluster.fault("start", target, "--program", program)

    def save_disks(self):
        """Copies each leader's folder while it is paused, as a snapshot of its volume would."""
        with self.during("save disks", self.cluster.leaders, rest=0):
            for leader in self.cluster.leaders:
                self.cluster.fault("pause", leader)
                shutil.copytree(self.data(leader), self.data(leader).with_name("old"))
                self.cluster.fault("resume", leader)

    def data(self, leader):
        return self.cluster.dev / leader / "data"

    def empty(self, leader):
        shutil.rmtree(self.data(leader))

    def roll_back(self, leader):
        self.empty(leader)
        shutil.copytree(self.data(leader).with_name("old"), self.data(leader))

    def damage(self, leader):
        files = [path for path in self.data(leader).rglob("*") if path.suffix in (".sst", ".log")]
        files = [path for path in files if path.stat().st_size > 4096 and "damaged-" not in str(path)]
        for path in self.random.sample(files, min(2, len(files))):
            with open(path, "r+b") as file:
                file.seek(self.random.randrange(path.stat().st_size - 512))
                file.write(self.random.randbytes(512))

    def spoil_disk(self, kind, spoil):
        leader = self.any_leader()
        with self.during(kind, [leader]):
            self.restart([leader], lambda: spoil(leader))

    def empty_disk(self):
        self.spoil_disk("empty disk", self.empty)

    def old_disk(self):
        self.spoil_disk("old disk", self.roll_back)

    def damaged_disk(self):
        self.spoil_disk("damaged disk", self.damage)

    def each_once(self):
        faults = [
            *(self.kill_region, self.isolate_region, self.kill_leader, self.pause_leader, self.cut_one_way),
            *(self.restart_while_cut_off, self.kill_everything, self.kill_leaders_in_turn),
            *(self.empty_disk, self.old_disk, self.damaged_disk),
        ]
        self.random.shuffle(faults)
        return faults
