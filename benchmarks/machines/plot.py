#!/usr/bin/env python3
"""Draws the results of runs on real machines. It needs matplotlib.

plot.py scale SCALE_CSV TRIALS_CSV PNG     throughput against nodes, and every trial behind it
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


def scale(scale_path, trials_path):
    figure, (left, right) = plt.subplots(1, 2, figsize=(10, 4), layout="tight")
    best, trials = table(scale_path), table(trials_path)
    nodes, rates = column(best, "nodes"), column(best, "renders_per_s", 1e-3)
    cores = column(best, "server_cores")
    left.plot(nodes, rates, marker="o", label="highest with 99.9% on time in every region")
    for size, rate, share in zip(nodes, rates, column(best, "on_time_worst_region"), strict=True):
        if share < 0.999:
            left.annotate(f"only {share:.2%}", (size, rate), (0, -14), textcoords="offset points", ha="right")
    nearly = [row for row in trials if float(row["on_time_worst_region"]) >= 0.99]
    of_size = [[row for row in nearly if float(row["nodes"]) == size] for size in nodes]
    left.plot(nodes, [max(column(rows, "renders_per_s", 1e-3)) for rows in of_size], marker="s", label="with 99%")
    in_step = [rates[0] * count / cores[0] for count in cores]
    left.plot(nodes, in_step, color="grey", linestyle="--", label="in step with the cores")
    left.set(xlabel="nodes", ylabel="thousands of renders a second", xlim=0, ylim=0)
    for size in dict.fromkeys(row["nodes"] for row in trials):
        rows = [row for row in trials if row["nodes"] == size]
        late = [max(100 - share, 0.001) for share in column(rows, "on_time_worst_region", 100)]
        right.scatter(column(rows, "renders_per_s", 1e-3), late, label=f"{size} nodes")
    right.axhline(0.1, color="grey", linestyle="--")
    right.set(xlabel="thousands of renders a second", ylabel="% late in the worst region", yscale="log")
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
            axes.text(float(start) - began, 102, f"{kind}\n{named}", size=8)
    axes.set(xlabel="seconds", ylabel="% of renders on time", ylim=(-2, 112))
    return figure


kind, *inputs, output = sys.argv[1:]
figure = {"scale": scale, "faults": faults}[kind](*inputs)
for axes in figure.axes:
    axes.grid(alpha=0.3)
    axes.legend(fontsize=8)
figure.savefig(output, dpi=100)
