"""A ToR's loss of replies, where some go on to a far lossier leaf."""

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import cells_hit
from hopsight.localizer.evidence.places import LEAVING, PROBES
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ENOUGH, LOUD, WIDE_MARGIN
from hopsight.topology.graph import NONE, UP, UPPER, ports_of


def loss_in_view(evidence: Evidence, weighing: Weighing) -> tuple[float, float]:
    """A ToR's rate and events, by the replies that go up to its sound leaves; or zeros. What it loses on the way to a
    far lossier leaf is put on that leaf, while the replies that get through there are counted for the ToR."""
    graph, places, fault, rows = evidence.site.graph, evidence.places, weighing.fault, weighing.rows
    own = weighing.own_hops
    is_reply = (rows["loss"]["nic"] >= 0) & (own["way"] == UP)
    if fault["node"] < evidence.site.fabric.first_tor or fault["port"] != NONE or fault["pattern"] != RANDOM:
        return 0.0, 0.0
    ports = np.array(ports_of(graph, int(fault["node"]), UPPER), np.int64)  # a prober has none
    sound = ports[evidence.known.faults["rate"][graph.peer[ports]] < max(LOUD, WIDE_MARGIN * fault["rate"])]
    if len(sound) in (0, len(ports)):
        return 0.0, 0.0
    probed = places.total[places.of_port[sound, 0] + LEAVING][:, cells_hit(places, fault, pinned=False), PROBES].sum()
    shares = weighing.shares * (is_reply & are_among(own["ports"][:, LEAVING], sound))
    rate = min(rows["loss"]["probes"] @ shares / max(probed, ENOUGH), fault["rate"] * len(ports) / len(sound))
    return float(rate), float(rows["loss"]["events"] @ shares)
