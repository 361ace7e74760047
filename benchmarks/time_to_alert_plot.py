"""Time to alert against loss rate, from saved campaigns.

python benchmarks/time_to_alert_plot.py production.json whisper.json --out docs/time-to-alert.png
"""

from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from matplotlib.figure import Figure

from hopsight_lab.sim import report


def main(saved: list[Path], out: Annotated[Path, typer.Option()]) -> None:
    due = [timing for findings in report.load(saved) for timing in findings.timings if timing.required]
    rates, seconds, allowed_s = np.array([(timing.rate, timing.seconds, timing.allowed_s) for timing in due]).T
    figure = Figure(figsize=(7, 4.2), layout="constrained")
    axes = figure.subplots()
    spread = np.exp(np.random.default_rng(0).uniform(-0.15, 0.15, len(due)))  # many faults share a rate
    axes.scatter(rates * spread, seconds, s=3, alpha=0.25, label="one fault")
    axes.scatter(rates, allowed_s, marker="_", color="grey", label="deadline")
    title = f"Time to alert: {len(due):,} simulated faults, {np.isinf(seconds).sum()} never alerted"
    axes.set(title=title, xscale="log", yscale="log", xlabel="loss rate", ylabel="seconds")
    axes.xaxis.set_major_formatter(lambda rate, _: f"{100 * rate:g}%")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    figure.savefig(out, dpi=110)


if __name__ == "__main__":
    typer.run(main)
