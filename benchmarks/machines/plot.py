#!/usr/bin/env python3
"""Draws the results of runs on real machines. It needs matplotlib.

plot.py scale TRIALS_CSV PNG               each trial's cost and lateness, as figures.py prints them
plot.py faults SECONDS_CSV FAULTS PNG      renders on time in each second, as seconds.py prints them
"""

import csv
import sys

import matplotlib.pyplot as plt


def table(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def column(rows, name, scale=1):
    return [float(row[name]) * scale for row in rows]


def scale(trials_path):
    figure, (left, right) = plt.subplots(1, 2, figsize=(10, 4), layout="tight")
    trials = [row for row in table(trials_path) if not row["trial"].startswith("warm")]
    for size in dict.fromkeys(row["nodes"] for row in trials):
        rows = [row for row in trials if row["nodes"] == size]
        rates = column(rows, "renders_per_s", 1 / int(size))
        left.scatter(rates, column(rows, "cpu_us"), label=f"{size} nodes", s=16)
        late = [max(100 - share, 0.001) for share in column(rows, "on_time_worst_region", 100)]
        right.scatter(rates, late, label=f"{size} nodes", s=16)
    left.set(xlabel="renders a second for each node", ylabel="µs of the servers' CPU for a render", ylim=0)
    right.axhline(0.1, color="grey", linestyle="--")
    right.set(xlabel="renders a second for each node", ylabel="% late in the worst region", yscale="log")
    return figure


def faults(seconds_path, faults_path):
    figure, axes = plt.subplots(figsize=(10, 4), layout="tight")
    rows = table(seconds_path)
    began = float(rows[0]["unix"])
    times = [time - began for time in column(rows, "unix")]
    for region in list(rows[0])[1:]:
        axes.plot(times, column(rows, region, 100), label=region, linewidth=1)
    with open(faults_path) as file:
        for start, end, kind, targets in map(str.split, file):
            axes.axvspan(float(start) - began, float(end) - began, color="grey", alpha=0.15)
            named = f"{targets.count(',') + 1} nodes" if "," in targets else targets
            axes.text(float(start) - began, 102, f"{kind}\n{named}".replace(" ", "\n"), size=6)
    axes.set(xlabel="seconds", ylabel="% of renders on time", ylim=(-2, 116))
    return figure


kind, *inputs, output = sys.argv[1:]
figure = {"scale": scale, "faults": faults}[kind](*inputs)
for axes in figure.axes:
    axes.grid(alpha=0.3)
    axes.legend(fontsize=8)
figure.savefig(output, dpi=100)
