"""Which of a cell's holders is its owner.

All of them hear the same evidence. The fittest gives the orders and writes, so the others can take over at once.
"""

import math
from collections.abc import Callable

from hopsight.cluster import messages
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.localizer.cells.cell_peers import CellPeers
from hopsight.localizer.tuning import ACTIVE_S, ORDERS_S, PASS_S, WINDOW_S

STALL_S = 0.6  # derived: three of a standby's passes
CUT_OFF_S = 1.5  # derived: three of a prober's reports


class Leadership:
    def __init__(self, peers: CellPeers, claim: Callable[[], None]) -> None:
        """`claim` is called whenever this holder is sure that it is the owner."""
        self._peers, self._claim = peers, claim
        self.active_since = math.inf  # when it last began to gather evidence
        self._stalled_at = self._told_at = self._reported_at = self._cut_off_at = self._yields_until = -math.inf
        self._reached_all_at = self._defers_until = -math.inf
        self._at_work_at, self._said = -math.inf, messages.Watching(0, 0)
        self._others: dict[str, tuple[messages.Watching, float]] = {}  # each other localizer's last word, and when

    def hear(self, sender: str, message: tuple, now: float) -> None:
        match message:
            case messages.Baseline():
                self._reported_at = now
            case messages.Watching():
                self._others[sender] = message, now

    def note_tick(self, gap_s: float, now: float) -> None:
        if gap_s > CUT_OFF_S or now - self._at_work_at > STALL_S:
            self._stalled_at = now
        self._at_work_at = now
        if now - max(self._reported_at, self.active_since) > CUT_OFF_S:
            self._cut_off_at = now

    def note_work(self, at: float) -> None:
        """Tells the other holders between the steps of a long pass that this one has not stalled. Under many faults
        their passes would be as long, and a new owner must prove each fault anew."""
        self._stalled_at = at if at - self._at_work_at > STALL_S else self._stalled_at
        self._at_work_at = at
        self._tell_others(at)

    def _tell_others(self, now: float) -> None:
        if now >= self._told_at + ORDERS_S / 2:
            self._told_at = now
            for name in self._peers.holders():
                if name != self._peers.name:
                    self._peers.send(LOCALIZER, name, self._said)

    def is_warm(self, now: float) -> bool:
        """Whether this localizer has a full window of evidence."""
        return now - max(self.active_since, self._cut_off_at) > WINDOW_S

    def is_in_charge(self, may_lead: bool, now: float, can_write: bool = True) -> bool:
        """A localizer that has just come back, from a restart or from being cut off, knows too little to say what is
        healthy; and one that stalls is slow. One that has restarted while the stores are away can write no alert."""
        reaches = len(self._peers.live(PROBER)) + len(self._peers.live(ANALYZER))
        if all(theirs.reaches <= reaches for theirs, at in self._others.values() if now - at <= STALL_S):
            self._reached_all_at = now
        elif now - max(self._reached_all_at, self._stalled_at) > CUT_OFF_S:  # from a node that another still hears
            self._cut_off_at = now
        fitness = 4 * (can_write and now - self.active_since > WINDOW_S) + 2 * (now - self._cut_off_at > WINDOW_S)
        fitness += now - self._stalled_at > ACTIVE_S
        others = {name: rank for rank, name in enumerate(self._peers.holders())}
        own = others.pop(self._peers.name)
        self._said = messages.Watching(fitness, reaches)
        self._tell_others(now)
        heard = {name: theirs.fitness for name, (theirs, at) in self._others.items() if now - at <= STALL_S}
        has_listened = now - max(self.active_since, self._stalled_at) > STALL_S
        # A newcomer would tell the other cells that its own has no fault.
        may_presume = self._peers.cells == 1 or now - self.active_since > STALL_S
        may_lead = may_lead and bool(others or may_presume)  # to one that has just woken, the other holder seems dead
        in_charge = may_lead and all(
            (fitness, rank) > (heard[name], own) if name in heard else has_listened or (may_presume and own < rank)
            for name, rank in others.items()
        )
        if in_charge and (has_listened or (others.keys() <= heard.keys() and self._peers.live(PROBER))):
            self._claim()
        return in_charge

    def note_predecessor(self, hears_probers: bool, now: float) -> None:
        """The ledger had another holder's view in place of this one's."""
        if now - self._cut_off_at < CUT_OFF_S:  # it may reach the ledger again before it hears who took over
            self._yields_until, self._defers_until = now + CUT_OFF_S, now + ACTIVE_S * hears_probers

    def may_publish(self, now: float) -> bool:
        if now < self._defers_until and not self._peers.live(PROBER):  # its blind view would replace one that sees
            self._yields_until = max(self._yields_until, now + PASS_S)
        return now >= self._yields_until
