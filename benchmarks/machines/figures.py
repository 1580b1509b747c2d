#!/usr/bin/env python3
"""figures.py FOLDER OUTPUT turns the machines' results into four tables in the folder OUTPUT.

FOLDER has a subfolder for each machine, which is a copy of its RESULTS.

    trials.csv     each trial's lateness, latencies and costs
    machines.csv   how each machine spent its time during the load and each trial
    seconds.csv    each region's share on time in each second of each trial
    phases.csv     when half, 90% and all of the machines had finished loading and warming
"""

import csv
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from records import Latencies, Machine, quantile

Row = dict[str, Any]
QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}
PROGRAMS = ("node", "proxy", "clients")
THREADS = ("network", "worker", "read", "sync")
# A follower counts as warm once it misses this share of its reads, which is about twice what it ends at.
WARM = 0.15
HITS, MISSES = "reads_total{result=hit}", "reads_total{result=miss}"


class Period(NamedTuple):
    name: str
    start: int
    seconds: int


def total(rates: Counter[str], prefix: str) -> float:
    return sum(value for name, value in rates.items() if name.startswith(prefix))


def mean_ms(rates: Counter[str], histogram: str, label: str = "") -> float:
    count = total(rates, f"{histogram}_seconds_count{label}")
    return round(1000 * total(rates, f"{histogram}_seconds_sum{label}") / count, 2) if count else 0


def miss_share(rates: Counter[str]) -> float:
    return rates[MISSES] / (rates[HITS] + rates[MISSES]) if rates[MISSES] else 0


def share_on_time(seconds: list[Row]) -> float:
    return round(sum(it["on_time"] for it in seconds) / max(sum(it["renders"] for it in seconds), 1), 5)


def use_of_time(machine: Machine, period: Period) -> Row:
    """Shares of the machine's cores. `other` is the network's tunnel, interrupts and our probes."""
    rates = machine.rates(period.start, period.seconds)
    cores = {use: sum(rates[f"{it}_{use}"] for it in PROGRAMS) for use in ("user", "kernel")}
    cores |= {use: rates[use] for use in ("io_wait", "stolen", "idle")}
    cores["other"] = machine.cores - sum(cores.values())
    cores["queued"] = sum(rates[f"{it}_queued"] for it in PROGRAMS)
    moments = (machine.at(period.start + second) for second in range(period.seconds))
    row: Row = {"period": period.name, "host": machine.host, "region": machine.region, "role": machine.role}
    row |= {use: round(used / machine.cores, 3) for use, used in cores.items()}
    row |= {it: round(rates[it]) for it in ("packets", "bytes", "disk_read", "disk_written")}
    return row | {
        "tcp_timeouts": round(rates["tcp_timeouts"] * period.seconds),
        "reads": round(total(rates, "reads_total") + total(rates, "fills_total")),
        "read_ms": mean_ms(rates, "command_duration", "{command=read}"),
        "late_reads": round(total(rates, "late_reads_total") * period.seconds),
        "oversleep_ms": round(1000 * max(it.get("scheduling_delay_seconds", 0) for it in moments), 1),
        "starved": int((machine.folder / f"{period.name}.starved").exists()),
    }


def lateness(hosts: list[Machine], trial: str) -> Row:
    regions: dict[str, list[tuple[Row, bool]]] = {}
    for host in hosts:
        regions.setdefault(host.region, []).extend(
            zip(host.stats(trial)["seconds"], host.void_seconds(trial), strict=False)
        )
    everywhere = [it for seconds in regions.values() for it in seconds]
    return {
        "on_time": share_on_time([second for second, _ in everywhere]),
        "worst_region": min(share_on_time([second for second, _ in it]) for it in regions.values()),
        "worst_region_without_void": min(
            share_on_time([second for second, is_void in it if not is_void]) for it in regions.values()
        ),
        "void_seconds": round(sum(is_void for _, is_void in everywhere) / len(everywhere), 3),
    }


def latencies(hosts: list[Machine], trial: str) -> Row:
    stats = [host.stats(trial) for host in hosts]
    parts = {"render": Latencies(it["latency"] for it in stats)}
    parts |= {f"round{at + 1}": Latencies(it["rounds"][at] for it in stats) for at in range(3)}
    row: Row = {
        f"{part}_{name}_ms": round(times.quantile(share), 1)
        for part, times in parts.items()
        for name, share in QUANTILES.items()
    }
    pings = [trips for host in hosts for idle in host.read(f"{trial}.pings") for trips in idle]
    return row | {
        "round_mean_ms": round(sum(parts[f"round{at}"].mean() for at in (1, 2, 3)) / 3, 2),
        "start_delay_mean_ms": round(Latencies(it["start_delay"] for it in stats).mean(), 2),
        "write_p50_ms": round(Latencies(it["write_latency"] for it in stats).quantile(0.5)),
        "ping_p50_ms": quantile((median for median, _ in pings), 0.5),
        "ping_p99_ms": quantile((p99 for _, p99 in pings), 0.5),
    }


def costs(machines: list[Machine], period: Period, renders: float) -> Row:
    tiers: dict[str, Counter[str]] = {role: Counter() for role in ("follower", "leader", "application")}
    for machine in (it for it in machines if it.role in tiers):
        tiers[machine.role].update(machine.rates(period.start, period.seconds))
    followers, leaders, hosts = tiers.values()
    programs = {"follower": (followers, "node"), "leader": (leaders, "node")}
    programs |= {"proxy": (hosts, "proxy"), "clients": (hosts, "clients")}
    row: Row = {
        f"{name}_{use}_us": round(1e6 * rates[f"{kind}_{use}"] / renders, 1)
        for name, (rates, kind) in programs.items()
        for use in ("user", "kernel")
    }
    row |= {f"{role}_packets": round(rates["packets"] / renders, 2) for role, rates in tiers.items()}
    row |= {f"{kind}_us": round(1e6 * total(leaders, f"node_thread_{kind}") / renders, 1) for kind in THREADS}
    counts = {"switches": "node_switches", "fills": "fills_total", "disk_reads": "disk_reads"}
    row |= {f"leader_{name}": round(total(leaders, it) / renders, 2) for name, it in counts.items()}
    row["leader_bytes_written"] = round(leaders["disk_written"] / renders)
    row["write_stalls"] = round(total(leaders, "store_write_stalls_total") * period.seconds)
    late = {name: rate for name, rate in followers.items() if name.startswith("late_reads") and rate}
    return row | {
        "application_bytes": round(hosts["bytes"] / renders),
        "misses": round(miss_share(followers), 4),
        "follower_read_mean_ms": mean_ms(followers, "command_duration", "{command=read}"),
        "store_read_mean_ms": mean_ms(leaders, "store_operation_duration", "{operation=read}"),
        "sync_mean_ms": mean_ms(leaders, "store_operation_duration", "{operation=sync}"),
        "shed": round(total(followers, "shed_total") * period.seconds),
        "late_reads_stage": max(late, key=late.__getitem__, default="=}").partition("=")[2][:-1],
        "relieved_nodes": max(
            it.at(period.start + period.seconds).get("controller_slow_nodes", 0) for it in machines
        ),
    }


def trial_row(machines: list[Machine], hosts: list[Machine], period: Period) -> Row:
    stats = [host.stats(period.name) for host in hosts]
    offered = sum(second["renders"] for it in stats for second in it["seconds"])
    failed = sum(it["failed"] for it in stats)
    saved = sum(count for it in stats for _, count in it["write_latency"])
    row = {"trial": period.name, "hosts": len(hosts), "renders_per_s": round(offered / period.seconds)}
    row |= lateness(hosts, period.name) | {"failed": failed, "wrong": sum(it["wrong"] for it in stats)}
    row |= {
        "writes_per_s": round(saved / period.seconds),
        "failed_writes": sum(it["writes"] for it in stats) - saved,
    }
    row |= {"stalest_s": round(max(it["stalest_seconds"] for it in stats), 2)}
    return row | latencies(hosts, period.name) | costs(machines, period, (offered - failed) / period.seconds)


def second_rows(hosts: list[Machine], period: Period) -> Iterator[Row]:
    for region in dict.fromkeys(host.region for host in hosts):
        series = [host.stats(period.name)["seconds"] for host in hosts if host.region == region]
        for at, seconds in enumerate(zip(*series, strict=False)):
            yield {
                "trial": period.name,
                "region": region,
                "second": at,
                "on_time": share_on_time(list(seconds)),
            }


def phase_row(name: str, seconds: dict[str, float]) -> Row:
    row = {"phase": name, "half": quantile(seconds.values(), 0.5), "most": quantile(seconds.values(), 0.9)}
    return row | {"last": max(seconds.values()), "last_host": max(seconds, key=seconds.__getitem__)}


def seconds_to_load(host: Machine) -> float:
    return float(re.findall(r" in ([\d.]+) s", (host.folder / "load.txt").read_text())[0])


def seconds_to_warm(follower: Machine, start: int) -> float:
    for second in range(round(follower.samples[-1]["time"]) - start):
        rates = follower.rates(start + second, 1)
        if rates[HITS] > 100 and miss_share(rates) <= WARM:
            return second + 1
    return float("inf")


def write(path: Path, rows: list[Row]) -> None:
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def main() -> None:
    folder, output = map(Path, sys.argv[1:])
    machines = [Machine(it.parent) for it in sorted(folder.glob("*/machine"))]
    hosts = [it for it in machines if it.role == "application"]
    reported: dict[Period, list[Machine]] = {}
    for host in hosts:
        for report in host.folder.glob("*.json"):
            period = Period(
                report.stem, host.read(f"{report.stem}.began"), round(host.read(report.name)["seconds"])
            )
            reported.setdefault(period, []).append(host)
    trials = sorted(reported, key=lambda it: it.start)
    loaded = {host.host: seconds_to_load(host) for host in hosts}
    load = Period("load", hosts[0].read("load.began"), round(quantile(loaded.values(), 0.9)))
    warmed = {it.host: seconds_to_warm(it, trials[0].start) for it in machines if it.role == "follower"}
    output.mkdir(parents=True, exist_ok=True)
    write(output / "phases.csv", [phase_row("load", loaded), phase_row("warm", warmed)])
    write(output / "trials.csv", [trial_row(machines, reported[it], it) for it in trials])
    write(output / "seconds.csv", [row for it in trials for row in second_rows(reported[it], it)])
    working = [it for it in machines if it.role not in ("idle", "observer")]
    write(
        output / "machines.csv",
        [
            use_of_time(it, period)
            for period in (load, *trials)
            for it in working
            if it.is_recorded_at(period.start)
        ],
    )


if __name__ == "__main__":
    main()
