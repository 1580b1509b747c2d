"""Usage: deep.py LIANA LEADER_PROGRAM FOLDER. The measurements of deep.sh, which describes the variables.

Compaction's cost comes in cycles, and most of it may come at a cycle's end. So only whole cycles are
counted. With tiered compaction, a *cycle* ends with a merge of the whole store. Levelled compaction is
steady, and never touches a cold range, so there a cycle ends when a quarter of the tables' bytes have been
rewritten. The first cycle after the load is not counted.
"""

import json
import os
import signal
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean

from deep_cluster import Cluster, copy_stopped

LIANA, LEADER_PROGRAM, FOLDER = sys.argv[1], sys.argv[2], Path(sys.argv[3])
SCALE, RATE = int(os.environ["SCALE"]), int(os.environ.get("RATE", "16000"))
STORE_BYTES = float(os.environ.get("STORE_GB", "285")) * 1e9 / SCALE
# A user takes 10 KB of tables. The writes and the feed add about a quarter to the loaded graph.
USERS = int(STORE_BYTES * 0.8 / 10_000)
SHARDS = max(RATE // 1000, 4)
CORES = len(os.sched_getaffinity(0))
FOLLOWERS = int(os.environ.get("FOLLOWERS", max(CORES // 5, 1)))
WORKERS = int(os.environ.get("THREADS", "2"))
TURNOVER = float(os.environ.get("TURNOVER", "1"))
# A shard of 2 GB keeps a feed of 256 MiB by default.
FEED_BYTES = int(STORE_BYTES / 8 / SHARDS)
# A cluster that spans regions paces its commits about this far apart.
COMMIT_GAP_US = 20_000
GB = 1e9


def leader_flags(workers: int, feed_bytes: int = FEED_BYTES, scale: int = SCALE) -> list[str]:
    flags = [
        "--memory",
        f"{os.environ['LEADER_MIB']}MiB",
        "--threads",
        str(workers),
        "--feed-size",
        f"{feed_bytes}B",
    ]
    return flags + (["--store-scale", str(scale)] if scale > 1 else [])


def bench(cluster: Cluster, action: str, *flags: object) -> list[str]:
    payloads = ["--payloads", os.environ["PAYLOADS"]] if "PAYLOADS" in os.environ else []
    common = [
        "--address",
        f"127.0.0.1:{cluster.port}",
        "--users",
        USERS,
        "--threads",
        FOLLOWERS,
        "--route",
        *payloads,
    ]
    return [str(word) for word in [LIANA, "bench", action, *common, *flags]]


@dataclass
class Period:
    """What the leader did during some seconds of writes."""

    cost: Counter[str] = field(default_factory=Counter)
    saved: list[int] = field(default_factory=list)
    disk_bytes: list[int] = field(default_factory=list)
    errors: Counter[str] = field(default_factory=Counter)
    slowest_ms: int = 0

    def each(self, counter: str) -> float:
        return self.cost[counter] / sum(self.saved)

    def pace(self) -> str:
        codes = Counter(error.split()[0] for error in self.errors.elements())
        return (
            f"{mean(self.saved):,.0f} writes/s for {len(self.saved)} s, "
            f"and {min(self.saved):,} in the slowest second; "
            f"{self.cost['stalls']} stalls, {self.errors.total()} failed, "
            f"and the slowest took {self.slowest_ms} ms"
        ) + "".join(f"\n  {count} got {code}" for code, count in codes.most_common())


class Writes:
    """A running `liana bench write`."""

    def __init__(self, cluster: Cluster, *flags: object) -> None:
        self.cluster, self.counters = cluster, cluster.counters()
        command = bench(cluster, "write", "--check-one-in", 10, *flags)
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.process.stdin and self.process.stdout
        self.input, self.output = self.process.stdin, self.process.stdout
        self.second(Period())

    def second(self, period: Period) -> dict[str, int]:
        """Adds the next second to the period, and returns the sizes of the leader's files."""
        line = self.output.readline()
        if not line.startswith("{"):
            raise SystemExit("the load generator has failed")
        report = json.loads(line)
        files = self.cluster.file_sizes()
        period.cost.subtract(self.counters)
        self.counters = self.cluster.counters()
        period.cost.update(self.counters)
        period.saved.append(report["saved"])
        period.disk_bytes.append(sum(files.values()))
        period.errors.update(report["errors"])
        period.slowest_ms = max(period.slowest_ms, report["slowest_ms"])
        return files

    def cycle(self, period: Period) -> None:
        old = {path: size for path, size in self.cluster.file_sizes().items() if path.endswith(".sst")}
        kept_share = 0.1 if self.cluster.is_tiered() else 0.75
        while True:
            files = self.second(period)
            if sum(size for path, size in old.items() if path in files) <= sum(old.values()) * kept_share:
                return

    def stop(self) -> None:
        print(file=self.input, flush=True)
        while self.output.readline().startswith("{"):
            pass

    def check(self) -> None:
        verdict, _ = self.process.communicate()
        if self.process.returncode:
            raise SystemExit("the check of the writes has failed")
        print(f"After a kill, {verdict.strip()}.")


def load(cluster: Cluster) -> None:
    kept = Path(os.environ["LOADED"]) if "LOADED" in os.environ else None
    if kept and kept.exists():
        copy_stopped(kept, cluster.folder)
        return
    # Larger buffers and the page cache shorten the load. The first cycle then restores the model's levels.
    cluster.create(FOLLOWERS, SHARDS)
    cluster.leader_program = cluster.follower_program
    cluster.start(leader_flags(min(CORES, SHARDS), feed_bytes=0, scale=min(SCALE, 32)), is_new=True)
    subprocess.run(bench(cluster, "load"), check=True)
    cluster.kill()
    cluster.leader_program = LEADER_PROGRAM
    if kept:
        copy_stopped(cluster.folder, kept)


def measure_cycles(writes: Writes) -> Period:
    writes.cycle(Period())
    period, cycles = Period(), 0
    while cycles == 0 or period.cost["written rest"] < TURNOVER * STORE_BYTES:
        writes.cycle(period)
        cycles += 1
    print(f"Over {cycles} whole cycles: {period.pace()}.")
    print_costs(writes.cluster, period)
    return period


def print_costs(cluster: Cluster, period: Period) -> None:
    cpu = ", ".join(
        f"{kind} {period.each(f'cpu {kind}'):.1f}" for kind in ("compaction", "flush", "read", "rest")
    )
    print(f"  µs for a write: {cpu}")
    parts = {
        "compaction": "written compaction",
        "flush": "written flush",
        "logs": "written rest",
        "and read": "read",
    }
    print(
        "  KB for a write:",
        ", ".join(f"{name} {period.each(part) / 1000:.2f}" for name, part in parts.items()),
    )
    sizes = [size * SCALE / GB for size in period.disk_bytes]
    print(f"  GB at full scale: {sizes[0]:.0f} at first, {sizes[-1]:.0f} at last, {max(sizes):.0f} at most")
    print(f"  The leader held {cluster.peak_memory() >> 20} MiB at most.")


def restart(cluster: Cluster, workers: int) -> None:
    cluster.kill()
    log_bytes = sum(size for path, size in cluster.file_sizes().items() if path.endswith(".log"))
    seconds = cluster.start(leader_flags(workers))
    print(f"The restart took {seconds:.1f} s, with {log_bytes / 1e6:.1f} MB of write-ahead log.")


def measure_misses(cluster: Cluster) -> None:
    """Renders pages at random, so that nearly every read goes to the disk. Each answer is checked."""
    renders = bench(
        cluster, "run", "--rate", 2000 * WORKERS, "--reads-per-write", 0, "--skew", 0, "--warm-up", 0
    )
    # The tables' summaries are loaded by the first reads.
    subprocess.run([*renders, "--seconds", "2"], check=True, stdout=subprocess.DEVNULL)
    before = cluster.counters()
    subprocess.run([*renders, "--seconds", "4"], check=True, stdout=subprocess.DEVNULL)
    cost = cluster.counters() - before
    micros = (cost["cpu read"] + cost["cpu rest"]) / cost["fills"]
    print(f"A cold miss took {micros:.1f} µs, besides compaction, in {cost['fills']:,} misses.")


def flood(cluster: Cluster, seconds: int) -> None:
    cluster.kill()
    cluster.start(leader_flags(min(int(os.environ.get("FLOOD_THREADS", max(CORES // 2, WORKERS))), SHARDS)))
    writes = Writes(cluster, *(["--rate", os.environ["FLOOD_RATE"]] if "FLOOD_RATE" in os.environ else []))
    period = Period()
    for _ in range(seconds):
        writes.second(period)
    writes.stop()
    print(f"On {CORES} cores: {period.pace()}.")
    print(f"  A write took {period.each('cpu'):.0f} µs and {period.each('written') / 1000:.1f} KB.")
    print_costs(cluster, period)
    restart(cluster, WORKERS)
    writes.check()


def main(cluster: Cluster) -> None:
    print(f"A store of {STORE_BYTES / GB:.1f} GB at 1:{SCALE}, with {USERS} users in {SHARDS} shards.")
    load(cluster)
    flood_seconds = int(os.environ.get("FLOOD", "30"))
    if TURNOVER == 0:
        flood(cluster, flood_seconds)
        return
    cluster.start(leader_flags(WORKERS))
    writes = Writes(cluster, "--rate", RATE, "--batch-interval-us", COMMIT_GAP_US)
    period = measure_cycles(writes)
    writes.stop()
    restart(cluster, WORKERS)
    measure_misses(cluster)
    writes.check()
    if flood_seconds:
        flood(cluster, flood_seconds)
    print(f"{period.each('cpu'):.1f} µs and {period.each('written') / 1000:.2f} KB for a write")


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    nodes = Cluster(os.environ["SERVER"], LEADER_PROGRAM, FOLDER / "cluster")
    try:
        main(nodes)
    finally:
        nodes.kill()
