"""Loss between a ToR and its hosts. Either could be the cause, so it raises a notice, never an alert."""

from collections.abc import Callable
from itertools import accumulate
from operator import mul
from random import Random

from hopsight.localizer.boundaries import DEAD_FLOW_PROBES, Path, Reach
from hopsight.localizer.coverage import LAST_HOP_LOSSES, LINGER_S, Surveyor
from hopsight.localizer.mirrors import Mirrors
from hopsight.messages import Order
from hopsight.plan import LOWEST_PORT, Burst

PAIR_PROBES, PAIR_GAP_S = 2 * DEAD_FLOW_PROBES, 1.0
SPILL_MARGIN = 2  # so that loss further on takes from a rack's count, on average


class LastHops:
    def __init__(self, mirrors: Mirrors, surveyor: Surveyor, order: Callable[[int, Order], None]) -> None:
        self._mirrors, self._surveyor, self._order = mirrors, surveyor, order
        self._last_death: dict[int, tuple[int, float]] = {}  # for each ToR: the NIC, and when
        self._paired_at: dict[int, float] = {}
        self._random = Random(0)

    def read(self, paths: list[Path], now: float) -> None:
        """Bursts that were sent side by side."""
        if not self._mirrors.are_heard:
            return  # its ToR seems to have no mirror, so a flow that died at a leaf would seem to have died beyond it
        to_hosts = [path for path in paths if path.trail.flow.nic >= 0]
        answering = {path.trail.flow.nic for path in to_hosts if 2 * path.trail.answered > path.trail.sent}
        for path in to_hosts:
            trail = path.trail
            if trail.answered == trail.sent:
                continue
            host_side = self._host_side(path)
            if path.dead_at == host_side and not self._surveyor.is_troubled(path.tor):
                self._died(path, trail.flow.nic in answering, now)
            if 2 * trail.answered > trail.sent:
                excess = _singles(path, host_side) - SPILL_MARGIN * _spill(path, host_side)
                self._surveyor.lost_on_last_hop(path.tor, excess, now)

    def _host_side(self, path: Path) -> int:
        """The last mirror point on the way to the host: the leaf's, if the ToR has no working mirror."""
        end = 2 * path.trail.outward_hops
        if self._mirrors.is_dark(path.tor) and not any(path.trail.copies[end - 2 : end + 2]):
            end -= 2
        return max(point for point in path.points if point < end)

    def _died(self, path: Path, host_answers: bool, now: float) -> None:
        """A stalled host is silent to every flow, and a black hole takes only some. Hosts stall all the time, so
        a flow is sent again beside a fresh one only once a second NIC of the rack has had one die."""
        tor, flow = path.tor, path.trail.flow
        nic, at = self._last_death.get(tor, (flow.nic, now))
        self._last_death[tor] = flow.nic, now
        if host_answers:
            self._surveyor.lost_on_last_hop(tor, LAST_HOP_LOSSES, now)
        elif nic != flow.nic and now - at < LINGER_S and now >= self._paired_at.get(tor, -PAIR_GAP_S) + PAIR_GAP_S:
            self._paired_at[tor] = now
            fresh = flow._replace(port=self._random.randrange(LOWEST_PORT, 65536))
            self._order(path.trail.prober, Order([Burst(flow, PAIR_PROBES), Burst(fresh, PAIR_PROBES)]))


def _singles(path: Path, host_side: int) -> int:
    """Probes that vanished one by one. Heavier loss elsewhere would break a stalled host's one silence into many."""
    trail = path.trail
    singles = sum(f.runs for f in trail.breaks if f.point == host_side and 2 * f.runs > f.probes)
    return singles if 2 * singles >= trail.sent - trail.answered else 0


def _spill(path: Path, host_side: int) -> float:
    """How many replies that were dropped further on are expected to have lost their copies too."""
    later = [point for point in path.points if point > host_side]
    chances = accumulate(map(path.miss_chance, later), mul)
    return path.spill(Reach([], list(zip(later, chances, strict=True)), 0.0))
