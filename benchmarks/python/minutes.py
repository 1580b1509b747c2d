#!/usr/bin/env python3
"""Reports a long run minute by minute. It reads the nodes' metrics, so they may be on other machines.

  minutes.py await-compactions CLUSTER_FILE                      waits until no leader has a compaction backlog
  minutes.py record CLUSTER_FILE FIRST_SECOND MINUTES >SAMPLES   samples every node's metrics; FIRST_SECOND is a Unix time
  minutes.py report SAMPLES REPORT                               prints the samples beside the load generator's report
"""
import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

from probes import metrics, nodes_in

MIB = 1 << 20
WRITE_BUCKET = re.compile(r'liana_write_duration_seconds_bucket\{le="(.*)"\}')
HEADINGS = (
    "minute", "on time", "leader MiB", "follower MiB", "write p50 ms", "p99", "slowest", "write stalls", "store MiB", "cores",
)  # fmt: skip


def await_compactions(cluster_file):
    while any(metrics(address)["liana_store_compaction_backlog_bytes"] for _, address in nodes_in(cluster_file)):
        time.sleep(2)


def record(cluster_file, first_second, minutes):
    nodes = nodes_in(cluster_file)
    for minute in range(int(minutes) + 1):
        time.sleep(max(0, int(first_second) + 60 * minute - time.time()))
        print(json.dumps([(role, metrics(address)) for role, address in nodes]), flush=True)


def total(sample):
    sums = Counter()
    for _, figures in sample:
        sums.update(figures)
    return sums


def write_latency(change, share):
    """The upper bound, in milliseconds, of the histogram's bucket that this share of the writes reaches."""
    buckets = sorted((float(found[1]), change[name]) for name in change if (found := WRITE_BUCKET.fullmatch(name)))
    return next(f"{1000 * bound:g}" for bound, count in buckets if count >= share * buckets[-1][1])


def on_time(seconds):
    return sum(second["on_time"] for second in seconds) / max(1, sum(second["renders"] for second in seconds))


def row(minute, before, after, seconds):
    def largest_mib(role):
        return int(max(figures["process_resident_memory_bytes"] for node_role, figures in after if node_role == role) / MIB)

    change = total(after)
    change.subtract(total(before))
    return (
        minute,
        f"{on_time(seconds):.3%}",
        largest_mib("leader"),
        largest_mib("follower"),
        *(write_latency(change, share) for share in (0.5, 0.99, 1)),
        int(change["liana_store_write_stalls_total"]),
        int(total(after)["liana_store_bytes"] / MIB),
        f"{change['process_cpu_seconds_total'] / 60:.1f}",
    )


def report(samples_file, report_file):
    samples = [json.loads(line) for line in Path(samples_file).read_text().splitlines()]
    regions = [tally["seconds"] for tally in json.loads(Path(report_file).read_text())["regions"].values()]
    rows = [HEADINGS]
    for minute, (before, after) in enumerate(zip(samples, samples[1:])):
        seconds = [second for region in regions for second in region[60 * minute : 60 * minute + 60]]
        rows.append(row(minute + 1, before, after, seconds))
    for cells in rows:
        print("  ".join(f"{cell:>{max(8, len(heading))}}" for cell, heading in zip(cells, HEADINGS)))
    stalls = sum(cells[HEADINGS.index("write stalls")] for cells in rows[1:])
    print(f"{min(map(on_time, regions)):.3%} on time over {len(rows) - 1} minutes, with {stalls} write stalls")


action, *arguments = sys.argv[1:]
{"await-compactions": await_compactions, "record": record, "report": report}[action](*arguments)
