"""A whole fleet with nothing wrong, as counts: the production detective reads made-up trails, and no packet moves.

Background loss makes probers send marked bursts at random racks. What the detective orders is answered too.
Both are paid for from the probers' own kind of purse, which has an allowance for each.
"""

import math
from collections import Counter, deque
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import mirrors_egress
from hopsight.config import Promise
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.detective import Detective
from hopsight.localizer.localizer import SURVEY_S
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.verdict import Thresholds
from hopsight.messages import Break, MirrorHealth, Order, Trail
from hopsight.plan import LOWEST_PORT, Burst, Flow
from hopsight.prober.leads import CONFIRM_DROPS, EVIDENCE_DROPS
from hopsight.prober.purse import CONFIRMED, ORDINARY, URGENT, Purse
from hopsight.prober.pursuit import SIBLINGS
from hopsight.site import Site
from hopsight.topology.routes import climb
from hopsight.wire.probe import ID_BYTES

LEAD_BURSTS = [round(EVIDENCE_DROPS / Promise().loss)] * (SIBLINGS + 2)  # with the lead's own flow, and a bounce
STEP_S = 0.25  # about as long as an order takes to come back
MISSING_COPIES = 0.09  # 1% are lost, and 8% are still on the management path when a burst is summed up


@dataclass(frozen=True)
class Weather:
    loss: float  # at each switch
    leads_per_s: float  # those that get as far as marked bursts, if the allowance lets them

    @classmethod
    def at(cls, site: Site, loss: float) -> "Weather":
        """Marks a lead once it loses one more probe. Probers ask for two, but busy hosts make leads as well."""
        fabric, confirming = site.fabric, CONFIRM_DROPS / site.promise.loss
        path_loss = 2 * fabric.levels * loss
        missing = path_loss * float(site.rates.rack_rate(np.diff(fabric.rack_start)).sum())
        return cls(loss, min(missing, site.rates.focus / confirming) * -math.expm1(-path_loss * confirming))


class Traffic(NamedTuple):
    """What was sent marked, each second."""

    loss: float
    leads: float
    ordered_bursts: float
    ordered_probes: float

    @classmethod
    def of(cls, loss: float, counts: Counter[str]) -> "Traffic":
        return cls(loss, *(counts[name] / counts["seconds"] for name in cls._fields[1:]))


class Background:
    def __init__(self, site: Site, weather: Weather, thresholds: Thresholds, seed: int) -> None:
        self._site, self._weather = site, weather
        self._random, self._chance = Random(seed), np.random.default_rng(seed)
        self._orders: deque[tuple[int, Burst]] = deque()
        self._purse = Purse(site.rates, probers=1)
        self.counts: Counter[str] = Counter()
        mirrors, everyone = Mirrors(site.fabric), np.ones(len(site.fabric), np.uint32)
        mirrors.count("analyzer", MirrorHealth(everyone, everyone, 0 * everyone, {}), 0.0)
        mirrors.age(0.0, 0.0, everyone > 0)
        self._detective = Detective(
            site.fabric, mirrors, Surveyor(site, mirrors), self._order, self._accuse, thresholds
        )

    def run(self, seconds: float) -> Counter[str]:
        for step in range(round(seconds / STEP_S)):
            now, bursts = step * STEP_S, [self._orders.popleft() for _ in range(len(self._orders))]
            for _ in range(self._chance.poisson(self._weather.leads_per_s * STEP_S)):
                bursts += self._lead()
            self._purse.refill(now + STEP_S, pace=1.0)
            for prober, burst in bursts:
                self._detective.read([self._trail(prober, burst)], now)
            while self._detective.work(now):
                pass
            self._detective.culprits.clear()  # or a switch named once could not be named again
            if now % SURVEY_S == 0:
                self._detective.dossier.age(now, SURVEY_S)
        self.counts["seconds"] += round(seconds)
        return self.counts

    def _order(self, prober: int, order: Order) -> None:
        if self._purse.pay(order.bursts, ORDINARY if order.dragging else URGENT, ordered=True):
            self._orders += [(prober, burst) for burst in order.bursts]
            self.counts.update(ordered_bursts=len(order.bursts), ordered_probes=sum(b.probes for b in order.bursts))

    def _accuse(self, *_: object) -> None:
        self.counts["alarms"] += 1

    def _lead(self) -> list[tuple[int, Burst]]:
        fabric, random = self._site.fabric, self._random
        rack, prober = random.randrange(len(fabric.rack_start) - 1), random.randrange(len(fabric.prober_names))
        nics = fabric.rack_start[rack : rack + 2].tolist()
        bursts = [
            Burst(Flow(random.randrange(LOWEST_PORT, 65536), ID_BYTES, random.randrange(*nics)), probes)
            for probes in LEAD_BURSTS
        ]
        if not self._purse.pay(bursts, CONFIRMED):
            return []
        self.counts["leads"] += 1
        return [(prober, burst) for burst in bursts]

    def _path(self, flow: Flow) -> tuple[list[int], int]:
        """The switches out and back, the same each time for one flow, and how many are on the way out."""
        if flow.nic < 0:
            return list(flow.waypoints), len(flow.waypoints)
        fabric, hashed = self._site.fabric, Random(flow.nic << 16 | flow.port)
        back = climb(fabric, int(fabric.nic_switch[flow.nic]), hashed)
        out = list(flow.waypoints) or climb(fabric, back[0], hashed)[::-1]
        return out + back, len(out)

    def _trail(self, prober: int, burst: Burst) -> Trail:
        egress, (switches, outward) = self._site.fabric.egress, self._path(burst.flow)
        hops, sent = len(switches), burst.probes
        mirrored = [
            point % 2 == 0 or mirrors_egress.py_func(egress[switches[point // 2]], point // 2, outward, hops)
            for point in range(2 * hops)
        ]
        passed, last_seen = [sent] * (2 * hops), Counter[int]()
        for _ in range(self._chance.binomial(sent, hops * self._weather.loss)):
            point = 2 * self._random.randrange(hops)
            while point >= 0 and (not mirrored[point] or self._random.random() < MISSING_COPIES):
                point -= 1
            last_seen[point] += 1
            passed[max(point, 0) :] = [count - 1 for count in passed[max(point, 0) :]]
        missed = [round(n * MISSING_COPIES) if there else n for n, there in zip(passed, mirrored, strict=True)]
        copies = [passed[point] - missed[point] + last_seen[point] for point in range(2 * hops)]
        at_tor = 2 * outward - 2 if burst.flow.nic >= 0 else None
        breaks = [Break(point, 0, n, n, list(range(n)), point == at_tor) for point, n in last_seen.items()]
        self.counts.update(bursts=1, probes=sent, drops=last_seen.total())
        answered, numbered = sent - last_seen.total(), sent * (at_tor is not None)
        return Trail(
            prober,
            burst.flow,
            burst.tag,
            sent,
            answered,
            switches,
            outward,
            copies,
            passed,
            missed,
            breaks,
            numbered,
            0,
        )
