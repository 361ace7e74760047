"""A prober is tried as a switch is, though it has no uplinks."""

import numpy as np

from hopsight.cluster.messages import LARGE
from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.evidence.losses import HOP
from hopsight.localizer.inference.full_size import spares_other_uplinks


def test_a_prober_that_loses_large_probes_has_no_other_uplink_to_spare(bench):
    fault, hops = np.zeros(1, FAULT)[0], np.zeros(4, HOP)
    fault["node"], hops["cell"] = len(bench.site.fabric), LARGE
    assert not spares_other_uplinks(bench.evidence.known, fault, hops)
