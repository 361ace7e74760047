"""Draws docs/pictures/cost.png from docs/cost.csv, whose rows are drills' `cpu_seconds` over their durations."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

DOCS, ROLES = Path(__file__).parents[1] / "docs", ("prober", "analyzer", "store", "api")

with (DOCS / "cost.csv").open() as file:
    rows = list(csv.DictReader(file))
switches, cores = [int(row["switches"]) for row in rows], [[float(row[role]) for row in rows] for role in ROLES]
totals = [sum(column) for column in zip(*cores, strict=True)]
figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
axes.stackplot(switches, cores, labels=["probers", "analyzers and localizers", "stores", "APIs"], alpha=0.8)
axes.plot(switches, totals, "ko")
for x, total in zip(switches, totals, strict=True):
    axes.annotate(f"{total:.1f}", (x, total), xytext=(-6, 7), textcoords="offset points", ha="center")
axes.set(xlabel="switches", ylabel="cores, the lab aside", ylim=(0, 14), title="Measured cost on UDP trains")
axes.legend(loc="upper left")
figure.savefig(DOCS / "pictures" / "cost.png", dpi=100)
