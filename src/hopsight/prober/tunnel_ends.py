"""On dual stack, a switch may end IP-in-IP in one family and not in the other, as while IPv6 is being set up.

Loopbacks of the other would all die there, on links that the first shows to be up, and it would seem to drop that whole
family. So they are withheld from it until a test loopback of their family has come back by it. No localizer hears of
the tests. A switch that returns neither family gets IPv4, by which the localizers see that. See journal/ipv6.md.
"""

import math
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import numpy as np

from hopsight.cluster.messages import PROMPT
from hopsight.plan.restriction import Restriction, spans
from hopsight.plan.rounds import BOOST, SEGMENT, SWITCHES, THRIFTY, segment
from hopsight.plan.site import Site
from hopsight.prober.rows import Round
from hopsight.prober.singly import TEST_PORT
from hopsight.topology.addresses import families_of, has_family
from hopsight.topology.dual_stack import FAMILIES
from hopsight.topology.reach import reach_of
from hopsight.topology.renumbering import Renumbering, carry
from hopsight.topology.routes import MAX_HOPS

TRIES, EVERY_SLICES = 4, 50  # chosen: each takes another way, so some get round a neighbour that ends none
MOST_SEGMENTS, MOST_PROBES = 128, 8192  # chosen: in one round. A fleet of 12,000 switches then takes two seconds
PATIENCE_S = 0.1  # chosen: several times as long as a loopback takes through full queues


class TunnelEnds:
    def __init__(self, site: Site, prober: int, seed: int) -> None:
        self._site, self._random, fabric = site, np.random.default_rng(seed), site.fabric
        has_both = np.logical_and(*(has_family(fabric, fabric.address, family) for family in FAMILIES))
        self._is_tested = has_both & (families_of(fabric) == FAMILIES) & reach_of(site.graph)[prober, : len(fabric)]
        # Both are by whether IPv6, which is also the number of a class of that family; and by switch.
        self._has_returned, self.is_withheld = np.zeros((2, len(FAMILIES), len(fabric)), bool)
        self._sent: list[Round] = []
        self._next_slice = 0
        self._withhold()

    def take_over(self, old: "TunnelEnds", change: Renumbering) -> None:
        carry(change.switches, old._has_returned.T, self._has_returned.T)
        self._withhold()

    def is_due(self, next_slice: int) -> bool:
        return self._has_open and next_slice >= self._next_slice

    def segments(self, restriction: Restriction, next_slice: int, borrow: Callable[[float], float]) -> np.ndarray:
        """The loopbacks that test whether each switch ends each family's tunnels. `borrow` gives what the allowance can
        spare of so many probes."""
        self._next_slice, level = next_slice + EVERY_SLICES, self._site.fabric.level
        is_settled = self._has_returned | ~self._is_tested | restriction.is_excluded
        edges = sorted({0, self._site.fabric.first_tor, len(level), *(1 + np.flatnonzero(np.diff(level))).tolist()})
        stretches = [
            (traffic, switches)
            for start, stop in pairwise(edges)
            for traffic in range(len(FAMILIES))
            for switches in spans(range(start, stop), is_settled[traffic])
        ]
        stretches = [stretches[at] for at in self._random.permutation(len(stretches))[:MOST_SEGMENTS]]
        wanted = TRIES * sum(len(switches) for _, switches in stretches)
        each = TRIES * borrow(min(wanted, MOST_PROBES)) / max(wanted, 1)
        shape = {"purpose": BOOST, "marked": False, "visits": 1, "port": TEST_PORT, "every": THRIFTY}
        keys = self._random.integers(1 << 36, size=len(stretches)).tolist()
        rows = [
            segment(SWITCHES, own.start, math.ceil(each * len(own)), span=len(own), traffic=traffic, key=key, **shape)  # type: ignore[arg-type]
            for (traffic, own), key in zip(stretches, keys, strict=True)
        ]
        return np.array(rows if each else [], SEGMENT)

    def note_sent(self, sent: Round) -> None:
        self._sent.append(sent)

    def settle(self, counters: Counter[str], now: float) -> None:
        """Notes which tests have returned. The rows of a round that is reported may be another's."""
        while self._sent and now > self._sent[0].ended_at + PATIENCE_S:
            if not (sent := self._sent.pop(0)).is_reported:
                back = np.flatnonzero(sent.rows["state"] >= PROMPT)
                probes = sent.plan.probes(self._site.routing, back)
                traffic = np.repeat(sent.plan.segments["traffic"], sent.plan.counts)[back]
                tests, hops = np.nonzero(np.arange(MAX_HOPS) < probes["hops"][:, None])
                self._has_returned[traffic[tests], probes["route"][tests, hops]] = True
                self._withhold()
                has_one = self._is_tested & np.logical_xor(*self._has_returned)
                counters["switches_with_one_tunnel"] = int(has_one.sum())

    def _withhold(self) -> None:
        """Updates `is_withheld` in place, since the writers read it."""
        by_ipv4, by_ipv6 = self._has_returned
        self.is_withheld[:] = self._is_tested & np.array([by_ipv6 & ~by_ipv4, ~by_ipv6])
        self._has_open = bool((self._is_tested & ~self._has_returned).any())
