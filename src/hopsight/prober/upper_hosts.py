"""Plans and counts the probes for hosts that are above the racks, such as the servers on a prober's own ToR.

They are large and unmarked, and have rounds of their own. Their counts go to `localizer/evidence/upper_hosts.py`.
See journal/wirings.md.
"""

from collections.abc import Callable
from itertools import groupby
from typing import Self

import numpy as np

from hopsight.cluster.messages import PROMPT, QUEUED, UNSENT, UpperCounts
from hopsight.plan.classes import upper_nics_with
from hopsight.plan.rates import counted_rate
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import BOOST, NICS, THRIFTY, segment
from hopsight.plan.site import Site
from hopsight.prober.counted_rounds import ROUND_S, CountedRounds
from hopsight.prober.rows import Round
from hopsight.prober.tuning import HOST_TIMEOUT_S, UPPER_HEADROOM, UPPER_NIC_SHARE
from hopsight.topology.graph import NONE
from hopsight.topology.reach import reach_of
from hopsight.topology.renumbering import carry


class UpperHosts(CountedRounds[UpperCounts]):
    def __init__(self, site: Site, prober: int, seed: int) -> None:
        super().__init__(site, prober, seed, len(site.fabric.upper_switches) > 0, HOST_TIMEOUT_S)
        self._switch_of = np.array([site.fabric.number[name] for name in site.fabric.upper_switches], np.int64)
        self._reached = reach_of(site.graph) if len(self._switch_of) else np.zeros((0, 0), bool)
        self._was_answering = np.zeros(len(self._switch_of), bool)  # for each NIC, in the last round
        # By class and switch: the NICs that have an address in its family. The probes for the others are not sent.
        self._sizes = [np.bincount(self._switch_of, has) for has in upper_nics_with(site.fabric, site.probing)]
        self._earlier: dict[int, np.ndarray] = {}  # by round of an earlier topology: each probe's NIC, or NONE

    def take_over(self, old: Self) -> None:
        """Call it before the rounds in flight are renumbered, which forgets these NICs."""
        super().take_over(old)
        places = {nic: at for at, nic in enumerate(self._keys())}
        table = np.array([*(places.get(nic, NONE) for nic in old._keys()), NONE])
        carry(table[:-1], old._was_answering, self._was_answering)
        self._earlier = {sent.first: table[old._nics_of(sent)] for sent in self._sent}

    def _keys(self) -> list[tuple[str, str]]:
        return [*zip(self._site.fabric.upper_switches, self._site.fabric.upper_addresses, strict=True)]

    def _nics_of(self, sent: Round) -> np.ndarray:
        """For each of a round's probes, its NIC's place among those above the racks; NONE if it does not count."""
        if sent.first in self._earlier:
            return self._earlier[sent.first]
        return np.where(sent.rows["state"] == UNSENT, NONE, sent.rows["nic"] - len(self._site.fabric.nic_address))

    def segments(self, restriction: Restriction, at_work: list[str], borrow: Callable[[float], float]) -> np.ndarray:
        site, rates, rows, wanted = self._site, self._site.rates, list[tuple](), list[float]()
        for_switch, sizes = counted_rate(site.promise, rates, UPPER_HEADROOM), self._sizes
        most = UPPER_NIC_SHARE * np.minimum(restriction.upper_limit, site.probing.nic_cap) / site.classes
        first = len(site.fabric.nic_address)
        for (switch, each), alike in groupby(zip(self._switch_of.tolist(), most.tolist(), strict=True)):
            nics = len([*alike])
            for traffic in range(site.classes) if self._prober_of(switch, at_work) == self._name else ():
                shape = {"purpose": BOOST, "marked": False, "traffic": traffic, "large": True, "every": THRIFTY}
                if not sizes[traffic][switch]:
                    continue
                rows.append(segment(NICS, first, 0, span=nics, **shape))  # type: ignore[arg-type]
                wanted.append(ROUND_S * nics * min(for_switch / sizes[traffic][switch], each))
            first += nics
        return self._afforded(rows, np.array(wanted), borrow)

    def _prober_of(self, switch: int, at_work: list[str]) -> str | None:
        names = self._site.fabric.prober_names
        return next((name for name in at_work if name in names and self._reached[names.index(name), switch]), None)

    def _count(self, sent: Round) -> None:
        """Counts a round's probes to the hosts above the racks. A NIC counts only if it answered in the round before,
        and was slow in neither."""
        fabric, size, is_sent = self._site.fabric, len(self._switch_of), self._nics_of(sent) != NONE
        nics, state = self._nics_of(sent)[is_sent], sent.rows["state"][is_sent]
        classes = np.repeat(sent.plan.segments["traffic"], sent.plan.counts)[is_sent]
        is_prompt, is_missing = (state == PROMPT) | (state == QUEUED), state < PROMPT
        is_calm = np.bincount(nics, ~is_prompt & ~is_missing, size) == 0
        counts, self._was_answering = is_calm & self._was_answering, is_calm & (np.bincount(nics, is_prompt, size) > 0)
        order = np.lexsort((classes, nics))
        streams, is_lone = (nics * self._site.classes + classes)[order], np.zeros(len(nics), bool)
        is_lone[order[1:-1]] = is_prompt[order[:-2]] & is_prompt[order[2:]] & (streams[:-2] == streams[2:])
        for switch, traffic in sorted({*zip(self._switch_of[nics].tolist(), classes.tolist(), strict=True)}):
            own = counts[nics] & (self._switch_of[nics] == switch) & (classes == traffic)
            answered, lost = np.count_nonzero(own & is_prompt), np.count_nonzero(own & is_missing & is_lone)
            gaps = len(np.unique(nics[own & is_missing & ~is_lone]))
            self._counts.append(UpperCounts(fabric.names[switch], traffic, int(answered), int(lost), gaps))
