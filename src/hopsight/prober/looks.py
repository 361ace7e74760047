"""Rounds that are summed up more than once, as their hosts' late replies come in. They outlive their batch's report."""

from dataclasses import dataclass

from hopsight.prober.rows import Round
from hopsight.ring import Ring

ANSWER_WAIT_S = 0.5  # for the owner's answer to the last look


@dataclass
class Kept:
    sent: Round
    looks_at: list[float]
    until: float
    reported: bool = False


class LaterLooks:
    def __init__(self, ring: Ring) -> None:
        self._ring, self._kept = ring, dict[int, Kept]()

    def keep(self, sent: Round, waits_s: tuple[float, ...]) -> None:
        if waits_s:
            looks_at = [sent.ended_at + wait_s for wait_s in waits_s]
            self._kept[sent.first] = Kept(sent, looks_at, looks_at[-1] + ANSWER_WAIT_S)

    def get(self, first: int) -> Round | None:
        """None also once its slot has gone to another round, since its replies are then no longer heard."""
        return self._kept[first].sent if first in self._kept and self._ring.holds(first) else None

    def release(self, first: int) -> None:
        """Any round that has been reported. Its rows are freed now, or after its last look."""
        if first in self._kept:
            self._kept[first].reported = True
        else:
            self._ring.release(first)

    def due(self, now: float) -> list[Round]:
        due = []
        for first, kept in list(self._kept.items()):
            if now >= kept.until and kept.reported:
                del self._kept[first]
                self._ring.release(first)
            elif kept.looks_at and now >= kept.looks_at[0]:
                kept.looks_at = [at for at in kept.looks_at if at > now]
                due.append(kept.sent)
        return due
