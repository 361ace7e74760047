"""A link's outage takes nothing on other links. A whole switch's takes probes on several in the same moment."""

import numpy as np

from hopsight.cluster.messages import WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, SHOWN, last_hops, next_hops
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.weigh import Weighing
from hopsight.topology.graph import NONE

SAME_ROUND_S = 0.1  # derived: two probers' rounds of 80 ms that overlap end no further apart
LEAST_SHARED = 2  # chosen: looks; one may be chance
SHARED_SHARE = 0.25  # chosen: of the looks that show the link's outages; a late prober's controls miss many of those
LONGEST_SHARE = 0.1  # chosen: of the time. A link that is out for longer loses probes in nearly every look


def shares_outages_with_far_end(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the far end of the fault's link lost whole runs on its other links in the same rounds. A prober
    sends in bunches when it is late, so the number of controls that were spared says less than it seems to."""
    site, fault = evidence.site, weighing.fault
    is_brief = fault["pattern"] == OUTAGE and fault["rate"] < LONGEST_SHARE
    if not (is_brief and is_on_link.py_func(site.graph, fault)):
        return False
    moments = np.unique(weighing.rows["sent_by"][weighing.shares > 0.5])
    logged = evidence.log.after(weighing.rows["at"][0])
    last, ahead = last_hops(logged), next_hops(logged)
    theirs, other, mode = (last, ahead, SHOWN) if fault["mode"] == EATEN else (ahead, last, EATEN)
    is_theirs = (theirs["node"] == site.graph.peer[fault["port"]]) & (theirs["weights"][:, mode] > 0.5)
    is_theirs &= ~np.isin(other["node"], (fault["node"], NONE))
    is_theirs &= (logged["loss"]["flags"] & WHOLE_RUN > 0) & (logged["explained"] < fault["rate"] / 2)
    is_shared = (abs(moments[:, None] - np.unique(logged["sent_by"][is_theirs])) < SAME_ROUND_S).any(axis=1)
    return bool(is_shared.sum() >= max(LEAST_SHARED, SHARED_SHARE * len(moments)))
