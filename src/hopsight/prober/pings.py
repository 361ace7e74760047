"""Probes to a ToR's own address, which its processor answers with a reset as a host does.

A localizer asks for them when a ToR sends no copies, returns no loopbacks and has no host that answers. A reply then
shows that it is not dead. No reply shows nothing, since many switches filter such packets. See journal/pings.md.
"""

import numpy as np

from hopsight.cluster.messages import PROMPT
from hopsight.plan.racks import Racks
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import BOOST, NICS, SEGMENT, THRIFTY, segment
from hopsight.plan.site import Site
from hopsight.prober.rows import Round

PINGS, EVERY_SLICES = 4, 50  # chosen: 8 a second are far below a processor's policer, and some get past heavy loss
PATIENCE_S = 0.25  # chosen: for a busy processor


class Pings:
    def __init__(self, site: Site, seed: int) -> None:
        self._fabric, self._random = site.fabric, np.random.default_rng(seed)
        self._first = len(site.fabric.target_address) - site.fabric.first_tor  # added to a ToR's number, its target
        self._sent: list[Round] = []
        self._next_slice = 0

    def segments(self, asked: tuple[str, ...], racks: Racks, restriction: Restriction, next_slice: int) -> np.ndarray:
        """The pings for the `asked` ToRs that are above this prober's `racks`; none until a round is due."""
        fabric, rows = self._fabric, list[tuple]()
        for tor in (fabric.number.get(name, 0) for name in asked if next_slice >= self._next_slice):
            if tor - fabric.first_tor in racks and not restriction.is_excluded[tor]:
                key = int(self._random.integers(1 << 36))
                rows.append(
                    segment(NICS, self._first + tor, PINGS, purpose=BOOST, marked=False, key=key, every=THRIFTY)
                )
        return np.array(rows, SEGMENT)

    def note_sent(self, sent: Round) -> None:
        self._sent.append(sent)
        self._next_slice = sent.first_slice + EVERY_SLICES

    def take_answered(self, now: float) -> tuple[str, ...]:
        """The ToRs that have replied since the last call. The rows of a round that is reported may be another's."""
        tors = set[int]()
        while self._sent and now > self._sent[0].ended_at + PATIENCE_S:
            if not (sent := self._sent.pop(0)).is_reported:
                tors.update((sent.rows["nic"][sent.rows["state"] >= PROMPT] - self._first).tolist())
        return tuple(self._fabric.names[tor] for tor in sorted(tors))
