"""A prober whose racks are all empty or excluded sends only loopbacks, and is probing all the same."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np

from hopsight.localizer.evidence.lapses import has_probed
from hopsight.prober.losses import SENT
from hopsight.topology.load import load_fabric

FABRIC = load_fabric(Path(__file__).parents[2] / "drills" / "topologies" / "empty-rack.yaml")


def test_an_empty_rack_beside_excluded_ones_counts_as_probed() -> None:
    racks = len(FABRIC) - FABRIC.first_tor
    report = SimpleNamespace(first_rack=0, racks=np.zeros(racks), hosts=np.zeros((racks, SENT + 1)), loopbacks=[1])
    assert has_probed(FABRIC, report)
    report.loopbacks = []
    assert not has_probed(FABRIC, report)
