#!/usr/bin/env python3
"""Prints one CSV row of figures for each report of `liana bench run` or `liana bench merge`."""

import csv
import json
import sys
from pathlib import Path


def figures(path):
    report = json.loads(Path(path).read_text())
    seconds, summary = report["seconds"], report["summary"]
    renders = summary["renders_per_s"]
    servers = {name: server for name, server in report["servers"].items() if server}
    followers = [server for name, server in servers.items() if "-follower-" in name]
    leaders = [server for name, server in servers.items() if "-leader-" in name]

    def rate(counter, tier=(*followers, *leaders)):
        return sum(server[counter] for server in tier) / seconds

    def most(counter, tier):
        return max(server[counter] for server in tier)

    def on_time(tally):
        return sum(it["on_time"] for it in tally["seconds"]) / sum(it["renders"] for it in tally["seconds"])

    shares = sorted(map(on_time, report["regions"].values()))
    reads = rate("hits") + rate("misses")
    return {
        "trial": Path(path).stem,
        "nodes": len(report["servers"]),
        "renders_per_s": round(renders),
        "on_time_worst_region": round(summary["on_time_worst_region"], 5),
        "on_time_median_region": round(shares[len(shares) // 2], 5),
        "regions_passed": sum(share >= 0.999 for share in shares),
        "passed": summary["passed"],
        "wrong_answers": summary["wrong_answers"],
        "cores_used": round(summary["server_cores"], 2),
        "renders_per_s_per_core_used": round(summary["renders_per_s_per_core"]),
        "follower_us": round(1e6 * rate("cpu_seconds", followers) / renders, 1),
        "leader_us": round(1e6 * rate("cpu_seconds", leaders) / renders, 1),
        "generator_us": round(1e6 * summary["load_generator_cores"] / renders, 1),
        "busiest_follower_cores": round(most("cpu_seconds", followers) / seconds, 2),
        "busiest_leader_cores": round(most("cpu_seconds", leaders) / seconds, 2),
        "reads_per_s": round(reads),
        "follower_hits": round(rate("hits") / reads, 4),
        "leader_hits": round(1 - rate("store_reads") / rate("fills"), 4),
        "reads_reaching_a_store": round(rate("store_reads") / reads, 4),
        "writes_per_s": round(sum(tally["writes"] for tally in report["regions"].values()) / seconds),
        "bytes_per_s_between_regions": round(rate("exported_bytes")),
        "bytes_per_s_to_followers": round(rate("streamed_bytes")),
        "largest_follower_mib": round(most("resident_bytes", followers) / 2**20),
        "largest_leader_mib": round(most("resident_bytes", leaders) / 2**20),
    }


rows = [figures(path) for path in sys.argv[1:]]
writer = csv.DictWriter(sys.stdout, rows[0], lineterminator="\n")
writer.writeheader()
writer.writerows(rows)
