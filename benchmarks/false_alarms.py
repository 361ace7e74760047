"""The false-alarm budget at Larkfield's size: the localizer on background counts, against the arithmetic.

    python benchmarks/false_alarms.py

Loose thresholds also do without the test that tells a switch from its neighbours, which only ever removes
alarms. It exits 0 if the real thresholds raised none.
"""

import gc
import sys
import time
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

import typer

from hopsight.config import Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import load_scenario
from hopsight.lab.sim.background import Background, Traffic, Weather
from hopsight.lab.sim.budget import alarms_per_s
from hopsight.lab.sim.pool import in_parallel
from hopsight.localizer.verdict import Thresholds
from hopsight.site import Site
from hopsight.topology.load import build_fabric

USUAL, TENFOLD = 2e-6, 2e-5
REAL, LOOSE = Thresholds(), (0.0, 1.0, 2.0, 3.0)
STRETCH_S, MONTH_S = 900, 30 * 86_400


class Trial(NamedTuple):
    loss: float
    thresholds: Thresholds


@cache
def larkfield() -> Site:
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield.yaml")
    return Site.of(build_fabric(topology_of(scenario)), Promise(), scenario.system_probing, b"background")


def run(job: tuple[Trial, float, int]) -> tuple[Trial, Counter[str]]:
    """Each stretch starts a new localizer, which has yet to learn the background."""
    (trial, seconds, seed), site = job, larkfield()
    gc.freeze()  # as a real node does
    counts = Background(site, Weather.at(site, trial.loss), trial.thresholds, seed).run(seconds)
    return trial, counts + Counter(cpu_ms=round(1000 * time.process_time()))


def main(
    hours: float = 24,
    tenfold_hours: float = 1,
    loose_hours: float = 2,
    loose_tenfold_hours: float = 0.5,
    seed: int = 1000,
) -> None:
    """Hours of the fleet: at the real thresholds and at each loose one, with the usual loss and with ten times that."""
    lengths: dict[Trial, float] = {}
    for loss, real, loose in ((TENFOLD, tenfold_hours, loose_tenfold_hours), (USUAL, hours, loose_hours)):
        lengths |= {Trial(loss, Thresholds(fault, switch=-1.0, witnesses=-9.0)): loose for fault in LOOSE}
        lengths[Trial(loss, REAL)] = real
    stretches = [
        (trial, min(STRETCH_S, 3600 * length - start))
        for trial, length in lengths.items()
        for start in range(0, round(3600 * length), STRETCH_S)
    ]
    fabric, totals = larkfield().fabric, defaultdict[Trial, Counter[str]](Counter)
    for trial, counts in in_parallel(run, [(*stretch, own) for own, stretch in enumerate(stretches, seed)]):
        totals[trial] += counts
        so_far = f"{totals[trial]['alarms']} alarms in {totals[trial]['seconds'] / 3600:.1f} h"
        print(f"loss {trial.loss:g}, threshold {trial.thresholds.fault:g}: {so_far}", file=sys.stderr)
    print("    loss  threshold  hours  leads/s  ordered/s      drops  cores  alarms  predicted  predicted a month")
    for trial in [trial for trial in lengths if trial in totals]:
        counts, seconds = totals[trial], totals[trial]["seconds"]
        traffic = Traffic.of(trial.loss, counts)
        rate = alarms_per_s(fabric, traffic, trial.thresholds)
        print(
            f"{trial.loss:8.0e} {trial.thresholds.fault:10.0f} {seconds / 3600:6.1f} {traffic.leads:8.1f} "
            f"{traffic.ordered_probes:10,.0f} {counts['drops']:10,} {counts['cpu_ms'] / 1000 / seconds:6.3f} "
            f"{counts['alarms']:7} {rate * seconds:10.3g} {rate * MONTH_S:18.3g}"
        )
    raise typer.Exit(any(counts["alarms"] for trial, counts in totals.items() if trial.thresholds == REAL))


if __name__ == "__main__":
    typer.run(main)
