"""Plans and counts the probes for hosts that are above the racks, such as the servers on a prober's own ToR.

They are large and unmarked, and have rounds of their own. Their counts go to `localizer/evidence/upper_hosts.py`.
See journal/wirings.md.
"""

from collections.abc import Callable
from itertools import groupby

import numpy as np

from hopsight.cluster.messages import PROMPT, QUEUED, UNSENT, UpperCounts
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import BOOST, NICS, SEGMENT, THRIFTY, pick, segment
from hopsight.plan.site import Site
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.tuning import HOST_TIMEOUT_S, UPPER_HEADROOM, UPPER_NIC_SHARE, VERIFY_SLICES
from hopsight.topology.reach import reach_of

ROUND_S = VERIFY_SLICES * SLICE_S


class UpperHosts:
    def __init__(self, site: Site, prober: int, seed: int) -> None:
        self._site, self._name, self._random = site, site.fabric.prober_names[prober], np.random.default_rng(seed)
        self._switch_of = np.array([site.fabric.number[name] for name in site.fabric.upper_switches], np.int64)
        self._reached = reach_of(site.graph) if len(self._switch_of) else np.zeros((0, 0), bool)
        self._was_answering = np.zeros(len(self._switch_of), bool)  # for each NIC, in the last round
        self._sent: list[Round] = []
        self._counts: list[UpperCounts] = []
        self._next_slice = 0

    def is_due(self, next_slice: int) -> bool:
        """Whether to plan a round. The last has then left."""
        if is_due := len(self._switch_of) > 0 and next_slice >= self._next_slice:
            self._next_slice = next_slice + VERIFY_SLICES
        return is_due

    def segments(self, restriction: Restriction, at_work: list[str], borrow: Callable[[float], float]) -> np.ndarray:
        """`borrow` gives what the allowance for follow-up can spare of so many probes."""
        site, rates, rows, wanted = self._site, self._site.rates, list[tuple](), list[float]()
        for_switch, sizes = min(UPPER_HEADROOM * rates.needed, rates.large + rates.small), np.bincount(self._switch_of)
        most = UPPER_NIC_SHARE * np.minimum(restriction.upper_limit, site.probing.nic_cap) / site.classes
        first = len(site.fabric.nic_address)
        for (switch, each), alike in groupby(zip(self._switch_of.tolist(), most.tolist(), strict=True)):
            nics = len([*alike])
            for traffic in range(site.classes) if self._prober_of(switch, at_work) == self._name else ():
                shape = {"purpose": BOOST, "marked": False, "traffic": traffic, "large": True, "every": THRIFTY}
                rows.append(segment(NICS, first, 0, span=nics, **shape))  # type: ignore[arg-type]
                wanted.append(ROUND_S * nics * min(for_switch / sizes[switch], each))
            first += nics
        segments, share = np.array(rows, SEGMENT), borrow(sum(wanted)) / max(sum(wanted), 1e-9)
        segments["runs"] = share * np.array(wanted) + self._random.random(len(rows))
        segments["key"] = self._random.integers(1 << 36, size=len(rows))
        return pick(segments, segments["runs"] > 0)

    def _prober_of(self, switch: int, at_work: list[str]) -> str | None:
        names = self._site.fabric.prober_names
        return next((name for name in at_work if name in names and self._reached[names.index(name), switch]), None)

    def note_sent(self, sent: Round) -> None:
        self._sent.append(sent)

    def settle(self, was_sound: Callable[[Round], bool], now: float) -> None:
        """Call it before any round is released. One in which the prober may itself have dropped some is not counted."""
        while self._sent and now > self._sent[0].ended_at + HOST_TIMEOUT_S:
            if was_sound(sent := self._sent.pop(0)) and now < sent.ended_at + 2 * HOST_TIMEOUT_S:
                self._count(sent)

    def take_counts(self) -> tuple[UpperCounts, ...]:
        counts, self._counts = tuple(self._counts), []
        return counts

    def _count(self, sent: Round) -> None:
        """A NIC counts only if it answered in the round before, and was slow in neither."""
        fabric, size, is_sent = self._site.fabric, len(self._switch_of), sent.rows["state"] != UNSENT
        nics, state = sent.rows["nic"][is_sent] - len(fabric.nic_address), sent.rows["state"][is_sent]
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
