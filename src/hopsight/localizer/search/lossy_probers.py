"""Which probers are to leave their racks to the others, because they lose probes themselves (journal/bugs/L13.md).

Unmarked probes cannot show a rack's 0.1% on top of its prober's 0.2%, and marked ones can watch only a few dozen racks.
"""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.search.screen import LOUDER, MOST_TOR_NOISE
from hopsight.topology.domains import domains_of
from hopsight.topology.reach import reach_of


def to_stand_down(evidence: Evidence, now: float) -> list[str]:
    """The lossy probers, if as many of their domain are sound and reach all its switches. Their cell decides."""
    site, baselines = evidence.site, evidence.baselines
    rates = evidence.known.faults["rate"][len(site.fabric) :].tolist()
    most = MOST_TOR_NOISE * evidence.sought[LOUDER]
    lossy = [name for name, rate in zip(site.fabric.prober_names, rates, strict=True) if rate > most]
    if not (lossy and site.scope.owned[len(site.fabric)]):
        return []
    sound, found = {name for name, told in baselines.fresh(now).items() if not told.deaf}.difference(lossy), list[str]()
    for domain in domains_of(site.fabric):
        own, probers = (
            [name for name in lossy if name in domain.probers],
            np.isin(site.fabric.prober_names, domain.probers),
        )
        is_whole = reach_of(site.graph)[probers, : len(site.fabric)].all(where=domain.has_switch)
        found += own if len(sound.intersection(domain.probers)) >= len(own) and is_whole else []
    return found
