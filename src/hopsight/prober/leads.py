"""A lead and what its unmarked bursts have shown, and the bursts of one focus round."""

from dataclasses import dataclass, field

import numpy as np

from hopsight.plan import Burst, Flow

GLANCE = 256  # probes
# Burst lengths, as the probes that a fault at the promised rate would drop from them.
CONFIRM_DROPS, PATIENT_DROPS, EVIDENCE_DROPS = 4, 16, 2
MEASURING_DROPS, CAUTION = 8, 0.6  # so many show the rate, of which that share is assumed


@dataclass
class Lead:
    flow: Flow
    place: int  # its rack's ToR, or the middle of its tour
    born_at: float
    path: list[int] | None = None
    tried: int = 0  # unmarked probes so far
    lost: int = 0  # of those
    loss: float = 0.0  # the rate to size marked bursts for, once there is reason to send any
    patient: bool = False
    reroutes: int = 0
    insisted: bool = False
    retraces: int = 0

    def take_in(self, answered: np.ndarray, on_hot_path: bool) -> tuple[int, int]:
        """Returns an unmarked burst's replies and drops. Silence to its end is a host stalling, unless it is total."""
        probes, replies = len(answered), int(np.count_nonzero(answered))
        lost = probes - replies - int(answered[::-1].argmax())
        self.tried, self.lost = self.tried + probes, self.lost + lost
        # One drop in a long burst may well be background loss. One or two in a glance overstate a quiet fault.
        enough = 3 if probes <= GLANCE else 1 if self.patient and on_hot_path else 2
        if not replies:
            self.loss = 1.0
        elif lost >= MEASURING_DROPS:
            self.loss = CAUTION * lost / probes
        elif self.lost >= enough:  # a few say little about the rate, so assume the one that the burst was sized for
            self.loss = CONFIRM_DROPS / max(probes, GLANCE)
        return replies, lost


@dataclass
class Focus:
    """The bursts of one round. `leads` has the lead that waits on each unmarked one and each tracer."""

    bursts: list[Burst] = field(default_factory=list)
    leads: dict[int, Lead] = field(default_factory=dict)
    looks_s: tuple[float, ...] = ()

    def add(self, burst: Burst, lead: Lead | None = None) -> None:
        if lead:
            self.leads[len(self.bursts)] = lead
        self.bursts.append(burst)

    def marked_first(self) -> "Focus":
        ordered = Focus(looks_s=self.looks_s)
        for at in sorted(range(len(self.bursts)), key=lambda at: not self.bursts[at].marked):
            ordered.add(self.bursts[at], self.leads.get(at))
        return ordered
