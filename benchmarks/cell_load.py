"""The share of a core that each cell's owner takes, in a made-up fleet of any size with faults coming and going.

    python benchmarks/cell_load.py --pods 20 200 1000 --cell-size 2000

The fabric, noise and congestion are those of `larkfield-production`, and so is the rate of faults for each switch:
0.1% loss for 22 s. Decoding the messages is counted; encrypting them and the ledger are not. See journal/cells.md.
"""

import argparse
import math
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import structlog
from made_up_fleet import Fleet, draw_world

from hopsight.base.config import Promise
from hopsight.base.records import Reason
from hopsight.cli.warm_up import warm_up_localizer
from hopsight.cluster.encoding import decode, encode
from hopsight.cluster.messages import PROBER
from hopsight.cluster.node import keep_freed_memory
from hopsight.localizer.cells.cell import site_of
from hopsight.localizer.cells.cell_peers import CellPeers
from hopsight.localizer.localizer import Localizer
from hopsight.plan.site import Site
from hopsight.prober.caps import FOLLOW_UP_S
from hopsight.topology.load import fabric_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger

SCENARIO = Path(__file__).parents[1] / "drills" / "larkfield-production.yaml"
BOOT, WARM_UP_S, FAULT_S, FAULT_RATE = 1000.0, 3.0, 22.0, 0.001
FAULTS_PER_SWITCH_S, PODS_PER_PROBER = 300 / 12_000 / 120, 25


class Owner(CellPeers):
    """One cell's only holder, with a ledger of its own. It is also the decider's Post and Clerk."""

    name = "analyzer-0"

    def __init__(self, site: Site, cell: int, fleet: Fleet, agenda: Agenda, everyone: list["Owner"]) -> None:
        self.cell, self._probers, self._fleet, self._everyone = cell, site.fabric.prober_names, fleet, everyone
        self.cells = len(site.cells)
        self.ledger, self.reasons = MemoryLedger(agenda, lambda at, seal: None), np.zeros(0, np.uint8)
        self.shared: list[tuple[str, tuple]] = []
        self._orders: list[tuple[str, bytes]] = []
        self.decider = Localizer(site_of(site, cell), self, self, self)

    def tick(self, received: list[tuple[str, tuple]], now: float) -> float:
        """Returns the CPU seconds that it took."""
        encoded, self.shared = [(sender, encode(message)) for sender, message in self.shared + received], []
        began = time.process_time()
        self.decider.tick([(sender, decode(message)) for sender, message in encoded], now)
        spent_s, orders, self._orders = time.process_time() - began, self._orders, []
        for prober, message in orders:
            self._fleet.take_orders(decode(message), self.cell, self._probers.index(prober))
        return spent_s

    def live(self, role: str) -> list[str]:
        return self._probers if role == PROBER else [self.name]

    def holders(self) -> list[str]:
        return [self.name]

    def send(self, role: str, name: str, message: tuple) -> None:
        self._orders.append((name, encode(message)))

    def share(self, message: tuple, cells: Iterable[int] | None = None) -> None:
        for cell in {*(cells or ())} - {self.cell}:
            self._everyone[cell].shared.append((self.name, message))

    def ask(self, method: str, *args: Any, then: Callable[[Any], None], by: float = math.inf) -> None:
        if method == "publish_coverage":
            self.reasons = args[0].reasons
        then(getattr(self.ledger, method)(*args))


def scenario_with(pods: int, cell_size: int | None) -> Scenario:
    """As in the drills, a fleet of under 200 pods has fewer spines and borders."""
    scenario = load_scenario(SCENARIO)
    shape = {"pods": pods, "spines_per_plane": max(2, min(48, pods * 48 // 200)), "borders": 16 if pods >= 200 else 8}
    scenario.fabric = scenario.fabric.model_copy(update=shape)
    scenario.cluster.probers = max(2, pods // PODS_PER_PROBER)
    scenario.probing = scenario.probing.model_copy(update={"cell_size": cell_size})
    return scenario


def measure(scenario: Scenario, seconds: float, seed: int) -> None:
    site = Site.of(fabric_of(topology_of(scenario)), Promise(), scenario.system_probing, b"the load of cells")
    world = draw_world(site, scenario, random := np.random.default_rng(seed))
    world, switches = world._replace(most_loss=world.most_loss + 4 * FAULT_RATE), len(site.fabric)
    faulty = random.choice(switches, round(FAULTS_PER_SWITCH_S * switches * seconds), replace=False)
    onsets, background = BOOT + WARM_UP_S + random.uniform(0, seconds, len(faulty)), world.loss[faulty]
    fleet = Fleet(site, world, random, in_turns=False)
    agenda, owners = Agenda(BOOT), list[Owner]()
    owners += [Owner(site, cell, fleet, agenda, owners) for cell in range(len(site.cells))]
    cores = np.zeros(len(owners))
    while agenda.now < BOOT + WARM_UP_S + seconds:
        agenda.run_until(now := agenda.now + FOLLOW_UP_S + 1e-9)  # or rounding would make a decider skip a pass
        world.loss[faulty] = np.where((onsets <= now) & (now < onsets + FAULT_S), FAULT_RATE, background)
        for owner, received in zip(owners, fleet.round_by_cell(now), strict=True):
            cores[owner.cell] += owner.tick(received, now) / seconds * (now > BOOT + WARM_UP_S)
    alerts = [each for owner in owners for each in owner.ledger.alerts]
    paged_at = {site.fabric.number[event.switch]: at for at, event in reversed(alerts) if event.severity == "critical"}
    took_s = np.array([paged_at.get(switch, np.inf) for switch in faulty.tolist()]) - onsets
    took_s, uppers = took_s[onsets < agenda.now - site.promise.seconds], site.cells.uppers
    healthy = sum(np.count_nonzero(owner.reasons == Reason.watched) for owner in owners) / switches
    print(f"{switches:,} switches in {len(owners)} cells: {cores.sum():.2f} cores, the busiest {cores.max():.3f}")
    print(f"  above the pods {cores[:uppers].round(3).tolist()}; pods {cores[uppers:].mean():.3f} on average")
    print(f"  {np.count_nonzero(took_s <= site.promise.seconds)} of {len(took_s)} faults paged in time", end="")
    print(f", after {np.median(took_s):.1f} s at the median and {took_s.max():.1f} s at most" if len(took_s) else "")
    print(f"  {len(paged_at.keys() - {*faulty.tolist()})} false pages; {healthy:.1%} healthy at the end; ", end="")
    print(f"{fleet.sent['marked'] / (WARM_UP_S + seconds):,.0f} marked probes a second beyond the census", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--pods", type=int, nargs="+", default=[20, 200], help="each has 58 switches")
    parser.add_argument("--cell-size", type=int, default=2000)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    keep_freed_memory()
    warm_up_localizer()
    for pods in given.pods:
        measure(scenario_with(pods, given.cell_size), given.seconds, given.seed)


if __name__ == "__main__":
    main()
