"""When hopsight last stopped watching each switch, because a prober, an analyzer or the stores failed.

A flapping fault may have shown in such a lapse, so the clean probes on either side of it give no all-clear.
"""

import math
from collections import defaultdict

import numpy as np

from hopsight.cluster.messages import Baseline
from hopsight.localizer.tuning import RECENT_S
from hopsight.prober.losses import SENT
from hopsight.prober.rows import SLICE_S
from hopsight.topology.domains import domain_numbers, domains_of
from hopsight.topology.fabric import Fabric

MISSED_REPORTS_S = 2.5 * RECENT_S  # derived: two reports in a row, of a prober or an analyzer, have not come

Lapse = tuple[float, float]  # the times of the reports on either side of it
NO_LAPSE: Lapse = -math.inf, -math.inf


def has_probed(fabric: Fabric, baseline: Baseline) -> bool:
    """Whether a report shows probes to its racks' hosts, or loopbacks if a rack has no host. Its other racks may all be
    excluded."""
    is_empty = fabric.is_empty_rack[fabric.first_tor + baseline.own_racks()]
    return bool(baseline.hosts[:, SENT].any() or (len(baseline.loopbacks) and is_empty.any()))


class Lapses:
    def __init__(self, fabric: Fabric) -> None:
        self._fabric, racks = fabric, len(fabric) - fabric.first_tor
        self._probed_at = np.full(racks, -np.inf)  # each rack's last report
        self._probed_by = np.zeros(racks, np.int64)  # and the prober that made it
        self._of_rack = np.full((racks, 2), -np.inf)
        self._domain_of, self._of_copies = domain_numbers(fabric), NO_LAPSE
        self._of_any_rack = [NO_LAPSE] * len(domains_of(fabric))
        self._idle_s = defaultdict[str, float](float)  # each prober's, since it last reported any probe
        self._copied_at: dict[str, float] = {}  # when each analyzer that gets copies last said so

    def hear_prober(self, prober: str, baseline: Baseline, now: float) -> None:
        """Notes the gaps in probing that a prober's report shows. A rack has a lapse if its prober was idle, deaf or
        silent, or if another prober has taken it over."""
        self._idle_s[prober] += baseline.seconds if baseline.deaf else baseline.idle_s
        if not has_probed(self._fabric, baseline):
            return
        racks = baseline.own_racks()
        number, probed_at = self._fabric.prober_names.index(prober), self._probed_at[racks]
        has_lapse = (now - probed_at > MISSED_REPORTS_S) | (self._probed_by[racks] != number)
        has_lapse = (has_lapse | (self._idle_s.pop(prober) > SLICE_S)) & (probed_at > -np.inf)
        if has_lapse.any():
            self._of_rack[racks[has_lapse]] = lapse = float(probed_at[has_lapse].min()), now
            self._of_any_rack[self._domain_of[self._fabric.first_tor + racks[0]]] = lapse
        self._probed_at[racks], self._probed_by[racks] = now, number

    def hear_analyzer(self, analyzer: str, has_copies: bool, now: float) -> None:
        """Notes a gap in the copies when an analyzer falls silent. The copies that were on their way to an analyzer
        that has failed are lost, whichever switch made them."""
        for name, copied_at in list(self._copied_at.items()):
            if now - copied_at > MISSED_REPORTS_S:
                self._of_copies = self._copied_at.pop(name), now
        if has_copies:
            self._copied_at[analyzer] = now

    def last_at(self, node: int) -> Lapse:
        """The latest gap in the probes or copies that test this switch. A ToR goes by its own rack. In its domain any
        rack's may be those that test a switch further up."""
        rack, (since, until) = node - self._fabric.first_tor, self._of_any_rack[self._domain_of[node]]
        if 0 <= rack < len(self._of_rack):
            since, until = self._of_rack[rack].tolist()
        return (since, until) if until > self._of_copies[1] else self._of_copies
