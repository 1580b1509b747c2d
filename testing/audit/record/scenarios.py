"""The scenarios. Each starts its own cluster, and leaves a history in `FOLDER/history`."""

import contextlib
import random
import threading
import time

from . import clients, ending, load
from .cluster import Cluster, serving
from .faults import Faults
from .postgres import Migration
from .recorder import Recorder, failed

THREE_REGIONS = ["--regions", "virginia,oregon,frankfurt", "--survive", "region"]
TWO_REGIONS = ["--regions", "virginia,oregon", "--survive", "node", "--copies", 2]
WRITERS = [*[clients.Writer] * 12, *[clients.BlindWriter] * 12]
EVERYONE = [
    *WRITERS,
    *[clients.Reader] * 6,
    *[clients.Visitor] * 6,
    *[clients.StrictReader] * 3,
    *[clients.TokenHolder, clients.Purger, clients.Consumer] * 2,
    *(clients.BackupTaker, Migration),
]


@contextlib.contextmanager
def running(run, flags, program=None, environment=None):
    (run.folder / "history").mkdir(parents=True)
    command = [program or run.program, "dev", "--dir", run.folder / "dev", "--port", run.port, *flags]
    sizes = ["--shards", 12, "--threads", 1, "--follower-memory", "1MiB", "--leader-memory", "64MiB"]
    with serving(command + sizes, run.folder / "dev.log", environment):
        cluster = Cluster(run.program, run.folder, run.port)
        recorder = Recorder(run.folder / "history", "operator", cluster.ports)
        yield cluster, recorder, Faults(cluster, recorder, random.Random(run.seed), "region" in flags)


@contextlib.contextmanager
def under_full_load(run, flags, program=None):
    with running(run, flags, program) as (cluster, recorder, faults):
        with load.renders(cluster), load.clients(cluster, recorder, EVERYONE, run.seed):
            time.sleep(3)
            faults.save_disks()
            yield faults
        ending.read_end_state(cluster, recorder)
    ending.restore_backups(cluster)


def region(run):
    """Every fault once, in a cluster that survives a region."""
    with under_full_load(run, THREE_REGIONS) as faults:
        for fault in faults.each_once():
            fault()


def node(run):
    """Every fault once, in a cluster that survives a node, and has two copies in each region."""
    with under_full_load(run, TWO_REGIONS) as faults:
        for fault in faults.each_once():
            fault()


def upgrade(run):
    """Faults among mixed releases, a rollback, a kill while finalising, and a disk of the old format."""
    old, new = f"{run.program}-previous", run.program
    with under_full_load(run, THREE_REGIONS, old) as faults:
        first, second, third = faults.random.sample(faults.cluster.regions, 3)
        mixed = [faults.empty_disk, faults.damaged_disk, faults.isolate_region, faults.pause_leader]
        faults.random.shuffle(mixed)
        for target, program in [(first, new), (second, new), (first, old), (third, new)]:
            faults.change_program([target], program)
            mixed.pop()()
        faults.change_program([first], new)
        with faults.during("kill while finalising", faults.cluster.leaders):
            delay = faults.random.uniform(0.05, 0.5)
            killer = threading.Timer(delay, faults.restart, [[faults.any_leader()]])
            killer.start()
            faults.cluster.retry(60, "upgrade", "finalize").check_returncode()
            killer.join()
        for fault in (faults.old_disk, faults.kill_everything, faults.empty_disk, faults.old_disk):
            fault()


def churn(run):
    """Leaders fail every few seconds, so that many blocks, purges and backups are caught half-way."""
    kinds = [
        *WRITERS,
        *[clients.Purger, clients.Purger, clients.Consumer] * 2,
        clients.TokenHolder,
        clients.EagerBackupTaker,
    ]
    with running(run, THREE_REGIONS) as (cluster, recorder, faults):
        with load.clients(cluster, recorder, kinds, run.seed):
            time.sleep(3)
            faults.churn(seconds=90)
        ending.read_end_state(cluster, recorder)
    ending.restore_backups(cluster, most=20)


def retention(run):
    """Consumers fall behind a short feed, while replicas fail and are rebuilt."""
    kinds = [*WRITERS, clients.Consumer, *[clients.SlowConsumer] * 6]
    with running(run, THREE_REGIONS, environment={"LIANA_FEED_SIZE": "4KiB"}) as (cluster, recorder, faults):
        with load.clients(cluster, recorder, kinds, run.seed):
            faults.save_disks()
            for fault in faults.each_once()[:7]:
                fault()


def loss(run):
    """Two of three disks are emptied and the third is rolled back. An operator then recovers."""
    with running(run, THREE_REGIONS) as (cluster, recorder, faults):
        with load.clients(cluster, recorder, [*WRITERS, clients.Consumer], run.seed):
            time.sleep(5)
            faults.save_disks()
            time.sleep(5)
        reads = ending.reads_of_all_items(cluster)
        for follower in cluster.followers:
            ending.read_all(recorder, "before loss", follower, reads)
        survivor = faults.any_leader()

        def lose_disks():
            for leader in cluster.leaders:
                (faults.roll_back if leader == survivor else faults.empty)(leader)

        faults.restart(cluster.leaders, lose_disks)
        time.sleep(8)
        probe_lost_shards(cluster, recorder, reads)
        cluster.run("recover", "--all", "--accept-loss").check_returncode()
        time.sleep(5)
        probe_recovered_shards(cluster, recorder, reads)
        with load.clients(cluster, recorder, [*WRITERS, *[clients.Consumer] * 2], run.seed, first_number=50):
            faults.kill_leaders_in_turn()


def probe_lost_shards(cluster, recorder, reads):
    writes = [["OBJ.PUT", id, "a_thing", "lost"] for id in clients.HOT_IDS]
    for follower in cluster.followers:
        recorder.call("lost", follower, reads[:200] + writes)
    status = cluster.run("status")
    recorder.note("lost status", status=status.returncode, output=status.stdout)


def probe_recovered_shards(cluster, recorder, reads):
    positions = {stream: ["0"] for stream in cluster.streams}
    for event in ending.events(cluster, "Consumer", "feed"):
        for stream, entries in [] if failed(event["replies"][0]) else event["replies"][0] or []:
            positions[stream].append(entries[-1][0])
    old_reads = [["XREAD", "STREAMS", stream, id] for stream, ids in positions.items() for id in ids]
    tokens = [
        event["commands"][0][-1]
        for event in ending.events(cluster, "Writer", "read")
        if "SESSION" in event["commands"][0]
    ]
    for follower in cluster.followers:
        ending.read_all(recorder, "recovered", follower, reads)
        ending.read_all(recorder, "old position", follower, old_reads)
        recorder.call("old token", follower, [[*reads[0], "SESSION", token] for token in tokens[-50:]])
    ending.read_all(recorder, "recovered", cluster.followers[0], [[*read, "FRESH"] for read in reads])


SCENARIOS = {scenario.__name__: scenario for scenario in (region, node, upgrade, churn, retention, loss)}
