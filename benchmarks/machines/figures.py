#!/usr/bin/env python3
"""figures.py LIANA FOLDER merges the machines' reports, and prints one CSV row of figures for each trial.

FOLDER has a subfolder for each machine, with what offer.sh left there. The merged reports go into FOLDER itself, with
stalls.csv, which has a row for each machine in each trial.
"""

import csv
import json
import subprocess
import sys
from collections import Counter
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

    def on_time_without_generator_stalls(tally):
        return tally["without_generator_stalls"]["on_time"] / max(tally["without_generator_stalls"]["renders"], 1)

    regions = report["regions"].values()
    unstalled = sum(tally["without_generator_stalls"]["renders"] for tally in regions)
    shares = sorted(map(on_time, report["regions"].values()))
    reads = rate("hits") + rate("misses")
    return {
        "trial": Path(path).stem,
        "nodes": len(report["servers"]),
        "renders_per_s": round(renders),
        "on_time_worst_region": round(summary["on_time_worst_region"], 5),
        "on_time_without_generator_stalls": round(min(map(on_time_without_generator_stalls, regions)), 5),
        "share_in_generator_stalls": round(1 - unstalled / seconds / renders, 3),
        "on_time_median_region": round(shares[len(shares) // 2], 5),
        "regions_passed": sum(share >= 0.999 for share in shares),
        "passed": summary["passed"],
        "wrong_answers": summary["wrong_answers"],
        "stalest_seconds": round(max(tally["stalest_seconds"] for tally in regions), 2),
        "cpu_us": round(1e6 * summary["server_cores"] / renders, 1),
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


def traffic(folder: Path, trial: str) -> dict[str, int]:
    """Returns the nodes' connections and packets a second, from what count_sockets.py printed."""
    followers, leaders = [], []
    for path in folder.glob(f"*/{trial}.sockets"):
        record = json.loads(path.read_text())
        for name, counts in record["nodes"].items():
            rates = {key: count / record["seconds"] for key, count in counts.items() if key.endswith("_packets")}
            (leaders if "-leader-" in name else followers).append(Counter(counts | rates))

    def mean(nodes: list[Counter], *keys: str) -> int:
        return round(sum(node[key] for node in nodes for key in keys) / len(nodes))

    return {
        "follower_connections": mean(followers, "dialled"),
        "most_follower_connections": max(node["dialled"] for node in followers),
        "leader_connections": mean(leaders, "dialled", "accepted"),
        "most_leader_connections": max(node["dialled"] + node["accepted"] for node in leaders),
        "follower_packets_with_leaders": mean(followers, "dialled_packets"),
        "follower_packets_with_clients": mean(followers, "accepted_packets"),
        # Each such connection was dialled by one leader, and costs both.
        "leader_packets_with_leaders": 2 * mean(leaders, "dialled_packets"),
    }


def stalls(path):
    record = json.loads(path.read_text())
    lengths = [length for _, length in record.pop("stalls")]
    longest = max(lengths, default=0)
    return {"trial": path.stem, "machine": path.parent.name, **record, "stalls": len(lengths), "longest_ms": longest}


def merge(liana, folder, trial):
    merged = folder / f"{trial}.json"
    reports = folder.glob(f"*/{trial}.json")
    subprocess.run([liana, "bench", "merge", *reports, "--json", merged], stdout=subprocess.DEVNULL, check=False)
    return merged


def write_rows(rows, file):
    writer = csv.DictWriter(file, rows[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


def main():
    liana, folder = sys.argv[1], Path(sys.argv[2])
    trials = sorted({path.stem for path in folder.glob("*/*.json")})
    write_rows([figures(merge(liana, folder, trial)) | traffic(folder, trial) for trial in trials], sys.stdout)
    with open(folder / "stalls.csv", "w") as file:
        write_rows([stalls(path) for path in sorted(folder.glob("*/*.stalls")) if path.stat().st_size], file)


main()
