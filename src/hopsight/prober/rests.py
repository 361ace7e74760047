"""A prober that keeps being paused stands down, and the others probe its racks until it has run steadily again.

Otherwise its racks would get few probes, or would change hands at each pause; and a rack that has just changed hands
gets little follow-up. One that no reply reaches stands down too, as when its links to the fabric are cut, and so
does one that reaches no analyzer, or neither holder of some cell, or that a localizer has shown to lose probes.
"""

import math

from hopsight.cluster.holders import Holders
from hopsight.cluster.messages import LOCALIZER, PROBER, Peers, Resting
from hopsight.prober.tuning import DEAF_REST_S, DEAF_ROUNDS, LOSSY_REST_S, MOST_PAUSED_S, REST_S

TELL_S = 0.05  # well within a heartbeat, so that the others do not hear that it is back before they hear this
UNHELD_S = 3.0  # derived: a cell whose holders have both failed has new ones sooner
FIRST_HELD_S = 10.0  # chosen: ample time for localizers that have just started to take on their cells


class Rests:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._until: dict[str, float] = {}  # for each prober, by this one's clock
        self._paused_s, self._woke_at, self._told_at = 0.0, -math.inf, -math.inf
        self._deaf_rounds, self._heard_at = 0, -math.inf
        self.lossy_until, self._holders_due_s = -math.inf, FIRST_HELD_S

    def note_holders(self, holders: Holders, running_s: float, now: float) -> None:
        """Rests while some cell gets none of this prober's reports. `running_s` is by a clock that leaves out its
        pauses. While it reaches no localizer at all, they may all be starting."""
        if not self._peers.live(LOCALIZER):
            self._holders_due_s = running_s + FIRST_HELD_S
        elif all(map(holders.of, range(holders.cells))):
            self._holders_due_s = running_s + UNHELD_S
        elif running_s > self._holders_due_s:
            self._until[self._peers.name] = max(self._until.get(self._peers.name, now), now + DEAF_REST_S)

    def note_lossy(self, told_at: float) -> None:
        self.lossy_until = told_at + LOSSY_REST_S
        self._until[self._peers.name] = max(self._until.get(self._peers.name, told_at), self.lossy_until)

    def note_pause(self, seconds: float, now: float) -> None:
        """Notes a pause of this prober. Pauses add up until it has run for REST_S without one."""
        self._paused_s = seconds + self._paused_s * (now - seconds - self._woke_at < REST_S)
        self._woke_at = now
        if self._paused_s > MOST_PAUSED_S:
            self._until[self._peers.name] = now + REST_S

    def note_round(self, is_deaf: bool, heard_at: float, now: float) -> None:
        """Notes, as a round of the baseline starts, whether this prober hears replies. One that is cut off rests."""
        self._deaf_rounds = (self._deaf_rounds * (heard_at == self._heard_at) + 1) * is_deaf
        self._heard_at = heard_at
        if self.is_cut_off:
            self._until[self._peers.name] = max(self._until.get(self._peers.name, now), now + DEAF_REST_S)

    @property
    def is_cut_off(self) -> bool:
        return self._deaf_rounds >= DEAF_ROUNDS

    def hear(self, prober: str, resting: Resting, now: float) -> None:
        self._until[prober] = now + resting.seconds - resting.age_s

    def at_work(self, probers: list[str], now: float) -> list[str]:
        """The probers that share the racks now. If all would rest, none does. It tells the others of its own rest."""
        self.tell(probers, self._until.get(self._peers.name, now) - now, now)
        return [name for name in probers if self._until.get(name, now) <= now] or probers

    def tell(self, probers: list[str], left_s: float, now: float) -> None:
        if left_s > 0 and now >= self._told_at + TELL_S:
            self._told_at = now
            for name in sorted(set(probers) - {self._peers.name}):
                self._peers.send(PROBER, name, Resting(left_s))
