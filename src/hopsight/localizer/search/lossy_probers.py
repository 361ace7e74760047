"""Which probers are to leave their racks to the others, because they lose probes themselves (journal/bugs/L13.md).

Unmarked probes cannot show a rack's 0.1% on top of its prober's 0.2%, and marked ones can watch only a few dozen racks.
"""

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.search.screen import MOST_TOR_NOISE
from hopsight.topology.reach import reach_of

MOST_WATCHED_RACKS = 40  # measured: in a fleet of 50, faults beside such a prober were missed


def to_stand_down(evidence: Evidence, now: float) -> list[str]:
    """None, unless as many sound probers are left, and those can reach every switch. The probers' own cell decides."""
    site, baselines = evidence.site, evidence.baselines
    rates = evidence.known.faults["rate"][len(site.fabric) :].tolist()
    lossy = [name for name, rate in zip(site.fabric.prober_names, rates, strict=True) if rate > MOST_TOR_NOISE]
    fleet = site.scope.folding.fleet if site.scope.folding else site.fabric
    if not (lossy and site.scope.owned[len(site.fabric)]) or len(fleet) - fleet.first_tor <= MOST_WATCHED_RACKS:
        return []
    sound = [name for name, told in baselines.fresh(now).items() if name not in lossy and not told.deaf]
    return lossy if len(sound) >= len(lossy) and reach_of(site.graph).all() else []
