#!/usr/bin/env python3
"""plot.py CSV PNG draws the latency against load that curve.sh measured. It needs matplotlib."""
import csv
import sys

import matplotlib.pyplot as plt

with open(sys.argv[1]) as file:
    rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
rates = [row["renders_per_s"] / 1000 for row in rows]

figure, axes = plt.subplots(figsize=(7, 4), layout="tight")
for column, label in ("p999_ms", "p99.9"), ("p99_ms", "p99"), ("p50_ms", "p50"):
    axes.plot(rates, [min(row[column], 5000) for row in rows], marker="o", label=label)
axes.axhline(100, color="grey", linestyle="--", label="deadline")
axes.set(xlabel="thousands of renders a second, in five regions", ylabel="ms", yscale="log", title="Latency of a render")
axes.grid(alpha=0.3)
axes.legend()
figure.savefig(sys.argv[2], dpi=110)
