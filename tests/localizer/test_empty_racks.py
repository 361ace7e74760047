"""A prober whose racks are all empty or excluded sends only loopbacks, and is probing all the same."""

from pathlib import Path

import numpy as np

from hopsight.cluster.messages import COUNT, Baseline
from hopsight.localizer.evidence.lapses import has_probed
from hopsight.prober.losses import SENT
from hopsight.topology.load import load_fabric

FABRIC = load_fabric(Path(__file__).parents[2] / "drills" / "topologies" / "empty-rack.yaml")


def test_an_empty_rack_beside_excluded_ones_counts_as_probed() -> None:
    racks = len(FABRIC) - FABRIC.first_tor
    report = Baseline(0.5, 0, np.zeros(racks), np.ones(1, COUNT), np.zeros((racks, SENT + 1)), np.zeros(0), False, {})
    assert has_probed(FABRIC, report)
    assert not has_probed(FABRIC, report._replace(loopbacks=report.loopbacks[:0]))
