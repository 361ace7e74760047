"""Real probers and analyzers send and read the arms that a scripted cell orders."""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np
import pytest

from hopsight.cluster import encoding
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    DIED,
    DUE,
    HOST,
    MISSED,
    PROBES,
    SEVERAL,
    SINGLE,
    ArmOrders,
    Census,
    Readings,
    Unmarked,
)
from hopsight.cluster.messages import PROBER, Baseline, Boosted, Evidence
from hopsight.localizer.node import LocalizerNode
from hopsight.plan.arms import NO_ARMS
from hopsight.plan.rounds import join
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE
from hopsight_lab.checks.outcomes import outcomes_true
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation
from tests.made_arms import arm

FABRIC = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
LOOP = ["border-0", "spine-0-0", "leaf-2-0", "tor-2-1", "leaf-2-1", "spine-1-0", "border-1"]
TOR, RATE, SECONDS = "tor-2-1", 4000, 2
MARKED, TO_HOSTS, UNMARKED = 1, 2, 3


class Heard:
    """All that the cells were sent."""

    def __init__(self) -> None:
        self.sites: dict[int, Site] = {}
        self.messages: dict[int, list] = defaultdict(list)

    def cell_of(self, switch: str) -> int:
        return next(cell for cell, site in self.sites.items() if owns(site, switch))

    def table(self, kind: type, field: str, cell: int) -> np.ndarray:
        return np.concatenate([getattr(it, field) for it in self.messages[cell] if isinstance(it, kind)])


def owns(site: Site, switch: str) -> bool:
    return switch in site.fabric.number and bool(site.scope.owned[site.fabric.number[switch]])


class Scripted:
    in_charge = is_warm = True

    def __init__(self, heard: Heard, arms_of: Callable[[Site], np.ndarray], site: Site, peers, *_) -> None:
        self._peers, self._heard, self._ordered_at, heard.sites[peers.cell] = peers, heard, 0.0, site
        self._orders = ArmOrders(arms_of(site) if owns(site, TOR) else NO_ARMS)

    def is_active(self) -> bool:
        return True

    def tick(self, received: list, now: float) -> float:
        if now >= simulation.ZERO:
            self._heard.messages[self._peers.cell] += [encoding.decode(encoding.encode(it)) for _, it in received]
        if now >= simulation.ZERO and now >= self._ordered_at + 0.1:
            self._ordered_at, is_over = now, now > simulation.ZERO + SECONDS - 0.1
            for prober in self._peers.live(PROBER):
                self._peers.send(PROBER, prober, ArmOrders(NO_ARMS) if is_over else self._orders)
        return now + 0.1


def three_arms(site: Site) -> np.ndarray:
    loop, shape = [site.fabric.number[name] for name in LOOP], {"rate": RATE, "run": 12}
    return join([
        arm(loop, [2, 3, 4], [3], number=MARKED, **shape),
        arm(loop[:3], [2, 3], [3, 4], number=TO_HOSTS, first=loop[3] - site.fabric.first_tor, **shape),
        arm(loop, number=UNMARKED, marked=0, rate=RATE, prober=1),
    ])  # fmt: skip


def run(monkeypatch, *events: dict, cell_size: int | None = None):
    heard = Heard()
    monkeypatch.setattr(
        simulation, "LocalizerNode", partial(LocalizerNode, decider=partial(Scripted, heard, three_arms))
    )
    monkeypatch.setattr(simulation.Simulation, "_length_s", lambda _: SECONDS + 3)
    fields = {"duration": SECONDS, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    fields |= {"probing": {"experiments": True, "cell_size": cell_size, "headroom": 1}}
    scenario = Scenario.model_validate(fields | {"events": [{"at": 0} | each for each in events]})
    return heard, simulation.Simulation(scenario).run()


def counts_of(heard: Heard, number: int, hop: int) -> tuple[np.ndarray, set]:
    """Their sum, and the ways that they were counted for."""
    site = heard.sites[cell := heard.cell_of(TOR)]
    rows = (rows := heard.table(Readings, "passages", cell))[(rows["arm"] == number) & (rows["hop"] == hop)]
    ways = {
        tuple(node if node < 0 else site.name_of(node) for node in way)
        for way in rows[["behind", "node", "ahead"]].tolist()
    }
    return rows["counts"].sum(axis=0), ways


@pytest.mark.parametrize("cell_size", [None, 4])
def test_a_cell_hears_of_its_own_arms_and_losses_in_its_own_numbers(monkeypatch, cell_size):
    fault = {"kind": "loss", "switch": TOR, "rate": 0.02}
    heard, record = run(monkeypatch, fault, {"kind": "host_down", "host": "host-2-1-0"}, cell_size=cell_size)
    site = heard.sites[cell := heard.cell_of(TOR)]
    tor = site.fabric.number[TOR]
    assert not [it for each in heard.messages.values() for it in each if isinstance(it, Evidence | Boosted)]
    assert {cell} == {at for at, each in heard.messages.items() if any(isinstance(it, Readings) for it in each)}

    counts, ways = counts_of(heard, MARKED, 3)
    assert ways == {tuple(LOOP[2:5])} and counts[BEFORE, PROBES] == pytest.approx(RATE * SECONDS, rel=0.15)
    assert counts[BEFORE, DIED] == 0 and counts[AFTER, DIED] == pytest.approx(0.02 * counts[AFTER, PROBES], rel=0.3)
    assert counts[AFTER, SINGLE] > 4 * counts[AFTER, SEVERAL] > 0
    for hop, way in ((3, ("leaf-2-0", TOR, HOST)), (4, (HOST, TOR))):
        counts, ways = counts_of(heard, TO_HOSTS, hop)
        assert {each[: len(way)] for each in ways} == {way}
        assert counts[BEFORE, DIED] < 0.2 * counts[AFTER, DIED], "a host that is down has lost nothing"
        assert counts[AFTER, DIED] == pytest.approx(0.02 * counts[AFTER, PROBES], rel=0.5)
    passages = heard.table(Readings, "passages", cell)
    assert {*passages["rack"].tolist()} == {NONE, tor - site.fabric.first_tor}
    assert {*site.fabric.nic_switch[passages["nic"][passages["nic"] != NONE]].tolist()} == {tor}

    losses = (losses := heard.table(Readings, "losses", cell))[losses["arm"] == MARKED]
    assert {*losses[["last", "limit"]].tolist()} == {(6, 8)}
    assert {tuple(site.fabric.names[hop] for hop in path[:7]) for path in losses["path"]} == {tuple(LOOP)}
    dropped = record.wire.probe_id[record.wire.marked & (record.wire.switch == record.layout.number[TOR])]
    assert np.isin(losses["probe_id"], dropped).all()

    tallies, lost = (heard.table(Unmarked, field, cell) for field in ("tallies", "losses"))
    assert {*tallies[["arm", "prober", "hops"]].tolist()} == {(UNMARKED, 1, 7)}
    assert tallies["telling"].sum() == tallies["answered"].sum() == pytest.approx(RATE * SECONDS, rel=0.15)
    assert lost["probes"][lost["arm"] == UNMARKED].sum() == pytest.approx(tallies["unanswered"].sum(), rel=0.15)
    steady = lost[lost["arm"] == 0]
    assert (steady["nic"] == NONE).any() and (steady["path"][steady["nic"] == NONE] == tor).any(axis=1).all()
    assert {*site.fabric.nic_switch[steady["nic"][steady["nic"] != NONE]].tolist()} == {tor}

    mirrors = (mirrors := heard.table(Census, "mirrors", cell))[mirrors["node"] == tor]
    assert mirrors["due"].sum() > 10 and mirrors["routed"].sum() > mirrors["looped"].sum() > 0
    assert Counter(map(type, heard.messages[cell]))[Baseline] and not [*outcomes_true(record)]


def test_marks_begin_early_enough_for_switches_that_copy_the_outer_dscp_inward(monkeypatch):
    copies = {}
    for switches in ("tor-0-0", "spine-*", "*"):
        heard, record = run(monkeypatch, {"kind": "uniform_dscp", "switch": switches})
        copies[switches] = record.run.copies_sent
        for number in (MARKED, TO_HOSTS):
            counts = counts_of(heard, number, 3)[0]
            assert counts[BEFORE, DUE] > RATE and counts[:, [DIED, MISSED]].sum() == 0
    assert copies["tor-0-0"] < 0.9 * copies["spine-*"] < 0.8 * copies["*"]


def test_a_switch_that_changes_its_mode_hides_marks_for_about_a_second(monkeypatch):
    heard, _ = run(monkeypatch, {"kind": "uniform_dscp", "switch": "*", "at": 0.5})
    counts = counts_of(heard, MARKED, 3)[0]
    assert 0 < counts[BEFORE, MISSED] < 1.3 * RATE and counts[:, DIED].sum() == 0
    last = [it.passages for it in heard.messages[0] if isinstance(it, Readings)][-5:]
    assert np.concatenate(last)["counts"][:, :, MISSED].sum() == 0
