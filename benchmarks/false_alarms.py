"""The false-alarm budget at Larkfield's size: the localizer on background counts, against the arithmetic.

    python benchmarks/false_alarms.py

Loose thresholds also do without the test that tells a switch from its neighbours, which only ever removes
alarms. It exits 0 if the real thresholds raised none.
"""

import sys
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

import typer

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import load_scenario
from hopsight.lab.sim.background import FIRST_BURST, Background, Weather
from hopsight.lab.sim.budget import alarms_per_burst
from hopsight.lab.sim.pool import in_parallel
from hopsight.localizer.verdict import Thresholds
from hopsight.site import Site
from hopsight.topology.load import build_fabric

# At the usual loss, 400 scouts a second go missing and 30 of those leads lose a second probe. At ten times
# the loss, leads take all of the fleet's allowance for marked probes.
USUAL, TENFOLD = Weather(loss=2e-6, leads_per_s=30), Weather(loss=2e-5, leads_per_s=55)
REAL, LOOSE = Thresholds(), (0.0, 2.0, 4.0)
STRETCH_S, MONTH_S, HOPS = 1800, 30 * 86_400, 8


class Trial(NamedTuple):
    weather: Weather
    thresholds: Thresholds


@cache
def larkfield() -> Site:
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield.yaml")
    return Site.of(build_fabric(topology_of(scenario)), Promise(), Probing(), b"background")


def run(job: tuple[Trial, float, int]) -> tuple[Trial, Counter[str]]:
    """Each stretch starts a new localizer, which has yet to learn the background."""
    trial, seconds, seed = job
    return trial, Background(larkfield(), *trial, seed).run(seconds) + Counter(seconds=round(seconds))


def main(hours: float = 24, tenfold_hours: float = 1, loose_hours: float = 1, stretch_s: int = STRETCH_S) -> None:
    """Hours of the fleet: at the real thresholds, at those with ten times the loss, and at each loose one."""
    lengths = {Trial(TENFOLD, REAL): tenfold_hours}
    lengths |= {Trial(USUAL, Thresholds(fault, switch=-1.0)): loose_hours for fault in LOOSE}
    lengths[Trial(USUAL, REAL)] = hours
    stretches = [
        (trial, min(stretch_s, 3600 * length - start))
        for trial, length in lengths.items()
        for start in range(0, round(3600 * length), stretch_s)
    ]
    larkfield()
    totals: defaultdict[Trial, Counter[str]] = defaultdict(Counter)
    for trial, counts in in_parallel(run, [(*stretch, seed) for seed, stretch in enumerate(stretches)]):
        totals[trial] += counts
        so_far = f"{totals[trial]['alarms']} alarms in {totals[trial]['seconds'] / 3600:.1f} h"
        print(f"loss {trial.weather.loss:g}, threshold {trial.thresholds.fault:g}: {so_far}", file=sys.stderr)
    print("    loss  threshold  hours  probes/s      drops  alarms  predicted  predicted a month")
    for trial in [trial for trial in lengths if trial in totals]:
        counts, (weather, thresholds) = totals[trial], trial
        predicted = counts["first_bursts"] * alarms_per_burst(weather.loss, FIRST_BURST, HOPS, thresholds.fault)
        print(
            f"{weather.loss:8.0e} {thresholds.fault:10.0f} {counts['seconds'] / 3600:6.1f} "
            f"{counts['probes'] / counts['seconds']:9,.0f} {counts['drops']:10,} {counts['alarms']:7} "
            f"{predicted:10.3g} {predicted * MONTH_S / counts['seconds']:18.3g}"
        )
    raise typer.Exit(any(counts["alarms"] for trial, counts in totals.items() if trial.thresholds == REAL))


if __name__ == "__main__":
    typer.run(main)
