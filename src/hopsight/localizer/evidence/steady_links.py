"""Links that routed probes have been crossing without a break.

A link that is shut, even for a moment, kills loopbacks while routing goes round it. A fault that takes only loopbacks
leaves the same losses, but routed probes go on crossing the link in every round of follow-up.
"""

import numpy as np

from hopsight.base.jit import hot, kernel, signed
from hopsight.cluster import messages
from hopsight.cluster.messages import PINNED, REPLIED, TALLIES, crossing_key
from hopsight.localizer.tuning import BLOCKING_DEATHS, RECENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import UPPER, ports_of

BREAK_S = 0.06  # derived: over one round of follow-up, in which a link may get no routed probe by chance
STEADY_S = 1.0  # chosen: a link that comes and goes more slowly than this is seen to be blocked


class SteadyLinks:
    def __init__(self, site: Site) -> None:
        self._graph, self._keys_per_slot = site.graph, int(crossing_key.py_func(1, 0, 0, site.classes))
        # For each port: from when and until when the routed probes that left by it were sent, since the last break.
        self._spells = np.full((len(site.graph.peer), 2), -np.inf)
        self._sent_by = -np.inf  # the end of the latest round of follow-up

    def add(self, look: messages.Evidence, sent_at: float) -> None:
        if _is_follow_up(look):
            self._sent_by = max(self._sent_by, sent_at + look.seconds)
            _extend(self._spells, look.crossings, self._keys_per_slot, sent_at, sent_at + look.seconds)

    def keep_lone_replies(self, look: messages.Evidence, links: np.ndarray, sent_at: float) -> list[int]:
        """The ToRs that no loopback leaves, and that copied one reply of this round of follow-up, which was not seen to
        leave either. Its loss is told of only later. `links` are the LINK of each port."""
        stopped = _replied_once(look.tallies, self._graph.sides, links).tolist() if _is_follow_up(look) else []
        return [tor for tor in stopped if self._spells[ports_of(self._graph, tor, UPPER), 1].max() <= sent_at]

    def are_steady(self, ports: np.ndarray) -> np.ndarray:
        """For each port: whether routed probes are leaving by it, and have been for STEADY_S."""
        since, until = self._spells[ports].T
        return np.asarray((since < until - STEADY_S) & (until > self._sent_by - 2 * BREAK_S))

    def lead_down_to(self, node: int) -> bool:
        """Whether that is so of all the links that come to that switch from above."""
        ports = self._graph.far_port[ports_of(self._graph, node, UPPER)]
        return bool(len(ports) and self.are_steady(ports).all())

    def were_up(self, ports: np.ndarray, sent_by: np.ndarray) -> np.ndarray:
        """For each port and time: whether that time lies in such a spell."""
        since, until = self._spells[ports].T
        return np.asarray((since < until - STEADY_S) & (since + BREAK_S < sent_by) & (sent_by < until - BREAK_S))


def _is_follow_up(look: messages.Evidence) -> bool:
    """Whether the look is at a follow-up round. The baseline's are too long to show a break."""
    return look.seconds < RECENT_S / 2


@hot
def _extend(spells, crossings, keys_per_slot, sent_at, sent_by):
    for crossing in crossings:
        port, is_leaving = divmod(signed(crossing["key"]) // keys_per_slot, 2)
        if is_leaving and 0 <= port < len(spells) and not crossing["key"] & PINNED:
            spells[port, 0] = sent_at if sent_at > spells[port, 1] + BREAK_S else spells[port, 0]
            spells[port, 1] = max(spells[port, 1], sent_by)


@kernel
def _replied_once(tallies, sides, links):
    """The ToRs with one answered run, of those whose first uplink stops loopbacks."""
    is_so = np.zeros(len(tallies), np.bool_)
    for number, tally in enumerate(tallies):
        tor, what = divmod(signed(tally["key"]), TALLIES)
        if what == REPLIED and tally["probes"] == 1 and 0 <= tor < len(sides) // 2:
            is_so[number] = links[sides[2 * tor + UPPER]]["deaths"] >= BLOCKING_DEATHS
    return tallies["key"][is_so] // TALLIES
