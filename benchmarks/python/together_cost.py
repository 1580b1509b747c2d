"""Measures and prints what a render costs in together.py."""

import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleet_cost import TICKS_PER_SECOND, packets, quantile_ms, stolen_seconds
from probes import metrics, proc_field
from together_cluster import REGION, Cluster

Row = dict[str, Any]
TIERS = {"leaders": "leader", "followers": "follower", "proxies": "proxy"}
# The format of each column. Costs are in µs for a render, and so are the counts from `misses` on.
COLUMNS = {
    "trial": ">20",
    "renders/s": "9.0f",
    "on time": "8.3%",
    "p50 ms": "6.1f",
    "p99 ms": "6.1f",
    "servers": "7.1f",
    "followers": "9.1f",
    "leaders": "7.1f",
    "network": "7.1f",
    "workers": "7.1f",
    "readers": "7.1f",
    "compacting": "10.1f",
    "proxies": "7.1f",
    "misses": "6.2f",
    "switches": "8.2f",
    "packets": "7.2f",
    "KB read": "7.2f",
    "KB written": "10.2f",
    "steal": "5.1%",
}


def process_counters(pid: int) -> Counter[str]:
    """Microseconds of CPU, bytes of disk and context switches, in all and by kind of thread."""
    user, kernel = map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13])
    counts = Counter({key: proc_field(f"/proc/{pid}/io", key) for key in ("read_bytes", "write_bytes")})
    counts["cpu"] = (user + kernel) * 1_000_000 // TICKS_PER_SECOND
    counts["kernel"] = kernel * 1_000_000 // TICKS_PER_SECOND
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name = re.sub(r"-\d+$", "", (thread / "comm").read_text().strip())
            # Compactions and io_uring have threads that end, so they count as what remains of the total.
            if name != "rocksdb:low" and not name.startswith("iou-"):
                ran, queued, slices = map(int, (thread / "schedstat").read_text().split())
                counts.update({f"thread {name}": ran // 1000, "queued": queued // 1000, "switches": slices})
    return counts


def sample(cluster: Cluster) -> dict[str, float]:
    ports = [str(cluster.port + number) for number in range(len(cluster.followers))]
    totals: dict[str, float] = {"time": time.time(), "steal": stolen_seconds()}
    addresses = cluster.http_addresses()
    for tier, role in TIERS.items():
        for name, pid in cluster.tier(role).items():
            counts: dict[str, float] = dict(process_counters(pid))
            if name in addresses:
                page = metrics(addresses[name])
                counts |= {key: page[key] for key in page if re.match(r"\w+_(total|sum|count)\b", key)}
            for key, value in counts.items():
                totals[f"{tier} {key}"] = totals.get(f"{tier} {key}", 0) + value
    return totals | {"packets": packets(ports)}


def punctuality(report: Row) -> Row:
    stats = report["regions"][REGION]
    writes = sum(region["writes"] for region in report["regions"].values())
    saved = sum(count for region in report["regions"].values() for _, count in region["write_latency"])
    return {
        # A plan's ref may be empty, so a render is counted for every ten items that were really read.
        "renders/s": sum(stats["reads"]) / 10 / report["seconds"],
        "on time": sum(it["on_time"] for it in stats["seconds"])
        / sum(it["renders"] for it in stats["seconds"]),
        "p50 ms": quantile_ms(stats["latency"], 0.5),
        "p90 ms": quantile_ms(stats["latency"], 0.9),
        "p99 ms": quantile_ms(stats["latency"], 0.99),
        "write p50 ms": quantile_ms(stats["write_latency"], 0.5) if stats["write_latency"] else None,
        "failed writes": writes - saved,
        "seconds": stats["seconds"],
    }


def costs(before: dict[str, float], after: dict[str, float], rate: float) -> Row:
    seconds = after["time"] - before["time"]
    each = {key: (value - before.get(key, 0)) / seconds / rate for key, value in after.items()}

    def total(prefix: str) -> float:
        return sum(value for key, value in each.items() if key.startswith(prefix))

    return {tier: total(f"{tier} cpu") for tier in TIERS} | {
        "servers": total("followers cpu") + total("leaders cpu"),
        "network": total("leaders thread network"),
        "workers": total("leaders thread worker"),
        "readers": total("leaders thread read"),
        "compacting": total("leaders cpu") - total("leaders thread") + total("leaders thread rocksdb:high"),
        "misses": total("leaders liana_fills_total"),
        "switches": total("leaders switches"),
        "packets": each["packets"],
        "KB read": total("leaders read_bytes") / 1000,
        "KB written": total("leaders write_bytes") / 1000,
        "steal": each["steal"] * rate,
        "each": {key: value for key, value in each.items() if value},
    }


def header() -> str:
    return " ".join(name.rjust(int(re.findall(r"\d+", form)[0])) for name, form in COLUMNS.items())


def line(row: Row) -> str:
    return " ".join(format(row[name], form) for name, form in COLUMNS.items() if name in row)
