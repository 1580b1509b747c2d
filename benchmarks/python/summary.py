#!/usr/bin/env python3
"""summary.py FIGURE REPORT [ARGUMENTS...] prints one figure from a report of `liana bench --json`.

The figures are listed at the end of this file.
"""
import json
import sys

# The length, in seconds, of the sliding window in which the worst share on time is looked for.
WINDOW = 5


def share(seconds):
    return sum(s["on_time"] for s in seconds) / max(1, sum(s["renders"] for s in seconds))


def regions(report):
    return [tally["seconds"] for tally in report["regions"].values()]


def rate(report):
    return round(sum(s["renders"] for seconds in regions(report) for s in seconds) / report["seconds"])


def worst_region(report):
    return f"{min(map(share, regions(report))):.6f}"


def cores(report, node, fraction):
    """That fraction of the cores that a node used."""
    return f"{report['servers'][node]['cpu_seconds'] / report['seconds'] * float(fraction):.4f}"


def on_time(report):
    windows = [seconds[i : i + WINDOW] for seconds in regions(report) for i in range(len(seconds) - WINDOW + 1)]
    worst, window = min(map(share, regions(report))), min(map(share, windows))
    return f"{worst:.3%} on time in the worst region, {window:.3%} in its worst {WINDOW} s"


def cost(report):
    """The servers' CPU for each render, by tier."""
    servers, renders = report["servers"], rate(report) * report["seconds"]
    total = lambda field, tier: sum(server[field] for name, server in servers.items() if tier in name)
    followers, leaders = (total("cpu_seconds", tier) / renders * 1e6 for tier in ("follower", "leader"))
    hits, misses = total("hits", "follower"), total("misses", "follower")
    return (
        f"{followers + leaders:.1f} µs a render (followers {followers:.1f}, leaders {leaders:.1f}), "
        f"{hits / (hits + misses):.1%} hits, {float(worst_region(report)):.3%} on time"
    )


def recovery(report, least=0.99, start=0):
    late = [i for seconds in regions(report) for i, second in enumerate(seconds[start:]) if share([second]) < least]
    return f"every region has {least:.1%} on time in each second from second {max(late, default=-1) + 1} on"


def flood(report, peak, length):
    """The report is of a flood of that many seconds, and of what came after it."""
    during = [second for seconds in regions(report) for second in seconds[: int(length)]]
    per_second = sum(second["on_time"] for second in during) / int(length)
    failed = sum(second["failed"] for second in during) / sum(second["renders"] for second in during)
    afterwards = min(share(seconds[int(length) + WINDOW :]) for seconds in regions(report))
    delay = max(second["start_delay_ms"] for second in during)
    return (
        f"{per_second:.0f} renders/s on time, {per_second / int(peak):.0%} of the highest rate ({failed:.0%} of renders "
        f"failed, and the load generators were at most {delay} ms behind); "
        f"after it, {recovery(report, 0.999, int(length))}, and the worst has {afterwards:.3%} from second {WINDOW} on"
    )


figure, path, *more = sys.argv[1:]
with open(path) as file:
    figures = {
        "rate": rate,
        "worst-region": worst_region,
        "cores": cores,
        "on-time": on_time,
        "cost": cost,
        "recovery": recovery,
        "flood": flood,
    }
    print(figures[figure](json.load(file), *more))
