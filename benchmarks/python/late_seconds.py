#!/usr/bin/env python3
"""Helps to explain why some seconds of a run had late renders. It needs Linux.

  late_seconds.py record FOLDER SECONDS GENERATOR_PID   samples the machine and every thread once a second
  late_seconds.py report FOLDER FIRST_SECOND            prints each late period with its samples and the nodes' warnings

FOLDER holds the cluster in dev/, and the load generator's report in run.json. FIRST_SECOND is a Unix time.
"""
import json
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

PERIODS_SHOWN = 12
WARNINGS_SHOWN = 8
PROBE_SECONDS = 0.01


def machine():
    """Returns the machine's steal time and its pressure stall times so far, in milliseconds."""
    totals = {"stolen": 10 * int(Path("/proc/stat").read_text().split()[8])}
    for path in Path("/proc/pressure").glob("*"):
        totals[path.name] = int(path.read_text().split()[4].removeprefix("total=")) // 1000
    return Counter(totals)


def threads(processes):
    """Returns how many ms each thread has run and has waited for a core. Compactions are counted separately."""
    ran, queued, compacted = Counter(), Counter(), Counter()
    for process, pid in processes.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name, times = (task / "comm").read_text().strip(), (task / "schedstat").read_text().split()
            except OSError:
                continue
            # Compactions are meant to take whole cores, and to wait for them.
            if name.startswith("rocksdb:low"):
                compacted[task.name] = int(times[0]) // 10**6
            else:
                key = (f"{process}/{name}", task.name)
                ran[key], queued[key] = int(times[0]) // 10**6, int(times[1]) // 10**6
    return ran, queued, compacted


def longest_pause(until):
    """Returns the longest oversleep in ms. This process is nearly idle, so its pauses are the whole machine's."""
    longest = 0
    while (before := time.time()) < until:
        time.sleep(PROBE_SECONDS)
        longest = max(longest, time.time() - before - PROBE_SECONDS)
    return round(1000 * longest)


def record(folder, seconds, generator):
    processes = {path.parent.name: path.read_text().strip() for path in folder.glob("dev/*/pid")}
    processes["generator"] = generator
    first, before = int(time.time()), (machine(), *threads(processes))
    with open(folder / "samples.jsonl", "w", buffering=1) as samples:
        for second in range(first, first + int(seconds)):
            paused, after = longest_pause(second + 1), (machine(), *threads(processes))
            totals, ran, queued, compacted = (new - old for new, old in zip(after, before))
            totals["compacted"] = compacted.total()
            most = [max(((ms, key[0]) for key, ms in each.items()), default=(0, "")) for each in (ran, queued)]
            print(json.dumps({"second": second, "paused": paused, **totals, "ran": most[0], "queued": most[1]}), file=samples)
            before = after


def warnings(folder):
    by_second = defaultdict(list)
    for log in folder.glob("dev/*/log"):
        for line in log.read_text().splitlines():
            stamp, _, text = line.partition("Z ")
            if text.lstrip().startswith(("WARN", "ERROR")):
                moment = datetime.fromisoformat(stamp + "+00:00").timestamp()
                by_second[int(moment)].append(f"{stamp[17:23]} {log.parent.name}: {text.split(None, 1)[1]}")
    return by_second


def periods(seconds):
    """Groups the seconds into runs of adjacent ones."""
    runs = []
    for second in sorted(seconds):
        if runs and runs[-1][-1] == second - 1:
            runs[-1].append(second)
        else:
            runs.append([second])
    return runs


def describe(samples):
    def most(name):
        return max(sample.get(name, 0) for sample in samples)

    (ran, busiest), (queued, starved) = most("ran"), most("queued")
    return (
        f"{busiest} ran {ran} ms; {starved} waited {queued} ms for a core; compactions ran {most('compacted')} ms; "
        f"the machine paused for {most('paused')} ms, its host took {most('stolen')} ms, "
        f"and threads waited {most('io')} ms for the disk and {most('memory')} ms for memory"
    )


def report(folder, first):
    regions = {name: tally["seconds"] for name, tally in json.loads((folder / "run.json").read_text())["regions"].items()}
    samples = {sample["second"] - int(first): sample for sample in map(json.loads, open(folder / "samples.jsonl"))}
    late, logged = defaultdict(Counter), warnings(folder)
    for region, seconds in regions.items():
        for number, second in enumerate(seconds):
            if second["on_time"] < second["renders"]:
                late[number][region] = second["renders"] - second["on_time"]

    def late_in(period):
        return sum((late[number] for number in period), Counter())

    usual = sorted(samples.values(), key=lambda sample: sample["ran"])[len(samples) // 2]
    print(f"{late_in(list(late)).total()} renders were late, in {len(late)} seconds. In a usual second, {describe([usual])}.")
    for period in sorted(sorted(periods(late), key=lambda period: -late_in(period).total())[:PERIODS_SHOWN]):
        around = range(period[0], period[-1] + 2)
        delay = max(seconds[number]["start_delay_ms"] for seconds in regions.values() for number in period)
        print(f"seconds {period[0]} to {period[-1]}: late", ", ".join(f"{n} in {region}" for region, n in late_in(period).most_common()))
        print(f"    at worst, the load generator was {delay} ms behind;", describe([samples.get(number, usual) for number in around]))
        for line in [line for number in around for line in sorted(logged[int(first) + number])][:WARNINGS_SHOWN]:
            print("   ", line)


action, folder, *more = sys.argv[1:]
{"record": record, "report": report}[action](Path(folder), *more)
