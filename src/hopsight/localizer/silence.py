"""What can be made of a burst whose host is slow or silent, so that few replies vouch for its probes or its copies.

A probe with no reply that was last seen short of its host may have been dropped, or may have lost only its last
copies. It becomes a clue at the first look at which lost copies would seldom explain it. Later looks correct that
clue: late replies take probes out of it, and make those that are left surer.
"""

from dataclasses import dataclass, field
from itertools import takewhile
from typing import NamedTuple

from hopsight.localizer.boundaries import SURPRISE, Clue, Path, Symptom

MEMORY_S = 10.0
# Times that drops must outnumber lost copies, so that nine in ten of the probes that an alert lists were dropped.
PURITY = 9


class View(NamedTuple):
    """What one look at a burst adds. Places are numbered as the mirror points that follow them."""

    clues: list[Clue]
    blind: set[int]  # the places where no drop would have been among those clues
    corrected: list[Clue]  # from earlier looks


@dataclass
class Watched:
    """A burst that will be looked at again."""

    since: float
    waiting: set[int]  # the mirror points at which no look has told yet
    told: list[tuple[Clue, float]] = field(default_factory=list)  # each with lost copies' part of its `innocent`

    def correct(self, clues: list[Clue]) -> list[Clue]:
        fresh = {clue.found.point: clue for clue in clues if clue.symptom is Symptom.LOSS and not clue.found.skipped}
        earlier, self.told = [(clue, spill) for clue, spill in self.told if not clue.is_closed], []
        for clue, spill in earlier:
            if better := fresh.get(clue.found.point):
                clue.found, clue.innocent = better.found, clue.innocent - spill + better.innocent
                self.told.append((clue, better.innocent))
            else:
                clue.found, clue.is_closed = clue.found._replace(probes=0, runs=0, probe_ids=[]), True
        return [clue for clue, _ in self.told]


class Silence:
    def __init__(self, promised_loss: float) -> None:
        self._promised_loss = promised_loss
        self._watched: dict[int, Watched] = {}

    def first_look_at(self, path: Path, now: float) -> float:
        return self._watched[path.trail.burst_id].since if self.has_seen(path) else now

    def has_seen(self, path: Path) -> bool:
        return path.trail.burst_id in self._watched

    def forget(self, now: float) -> None:
        for burst in list(takewhile(lambda burst: now - self._watched[burst].since > MEMORY_S, self._watched)):
            del self._watched[burst]

    def view(self, path: Path, clues: list[Clue], troubled: bool, tor_miss_chance: float, now: float) -> View:
        """`tor_miss_chance` is what the ToR lost of the copies of a tour that was sent side by side with it."""
        trail, tor_point = path.trail, 2 * path.trail.outward_hops - 2
        again = self.has_seen(path)
        if trail.flow.nic < 0:  # no host delays a tour, so one that is still lost is no news
            if trail.burst_id and not again:
                self._watched[trail.burst_id] = Watched(now, set())
            return View([], {*range(2 * len(path.hops))}, []) if again else View(clues, set(), [])
        before_tor = max((point for point in path.points if point < tor_point), default=-1)
        doubted = again or _may_have_reached_the_host(path, troubled, tor_miss_chance)
        burst = self._watched.get(trail.burst_id) or Watched(now, {tor_point, before_tor if doubted else tor_point})
        corrected = burst.correct(clues)

        weighed = {point for point in burst.waiting if path.is_numbered or self._would_show(path, point)}
        kept = []
        for clue in clues:
            point = clue.found.point
            if point > tor_point:
                clue.at = burst.since if clue.symptom is Symptom.DEAD_FLOW else now
                kept.append(clue)
            elif clue.found.skipped or clue.symptom is Symptom.CORRUPTION:
                if not again:
                    kept.append(clue)
            elif clue.is_drowned:
                weighed -= set() if path.is_numbered else {point}
            elif clue.symptom is Symptom.LOSS and clue.found.bunched:
                continue  # the mirror may have choked just as the host stalled; the rest of the burst hides how badly
            elif point not in burst.waiting:
                if not doubted:
                    kept.append(clue)
            elif _stands_out(clue, point in weighed) and (point == tor_point or clue.symptom is Symptom.LOSS):
                clue.at = burst.since  # the fault may have ended since, and clean crossings must not clear its switch
                kept.append(clue)
                weighed.add(point)
                burst.told += [(clue, clue.innocent)] * (clue.symptom is Symptom.LOSS)
        burst.waiting -= weighed
        if trail.burst_id:
            self._watched[trail.burst_id] = burst

        blind = {*range(tor_point + 2)} if doubted else {tor_point + 1}
        for point in weighed:
            blind -= {*range(point + 1, tor_point + 1 + (point == tor_point))}
        return View(kept, blind.union(path.beside_host), corrected)

    def _would_show(self, path: Path, point: int) -> bool:
        """Whether loss at the promised rate, just beyond a mirror point, would stand out from lost copies."""
        reach = path.reach(point, path.miss_chance)
        telling = max(1 / SURPRISE, self._promised_loss * path.trail.sent / SURPRISE)
        return reach.end < 1 and path.spill(reach) <= telling


def _may_have_reached_the_host(path: Path, troubled: bool, tor_miss_chance: float) -> bool:
    """Without replies, a probe last seen short of its ToR may well have got there while the ToR's copies stopped.
    Unless far more of them vanished on the way in than the ToR lost copies of a tour at the same time."""
    trail, tor_point = path.trail, 2 * path.trail.outward_hops - 2
    if sum(path.lost_at[tor_point - 2 : tor_point]) > SURPRISE * tor_miss_chance * trail.sent:
        return False
    return troubled or sum(path.lost_at[tor_point : tor_point + 2]) > trail.answered


def _stands_out(clue: Clue, would_show: bool) -> bool:
    return would_show or clue.found.probes >= PURITY * clue.innocent * clue.path.trail.sent
