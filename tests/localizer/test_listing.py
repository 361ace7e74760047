"""Which lost probes an alert lists."""

import numpy as np

from hopsight.base.records import Evidence
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import new_fault, on_port
from hopsight.localizer.evidence.losses import EATEN, next_hops
from hopsight.localizer.evidence.places import ENTERING
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.trial import Aim
from hopsight.topology.graph import DOWN, UP, UPPER, port_towards

TOR = "tor-1-1"


def test_listed_probes_are_of_different_moments(bench):
    bench.drop(TOR, 0.001, ahead="leaf-*")
    bench.probe(bench.to_hosts(TOR) * 4 + bench.loopbacks("tor-1-*"), seconds=1.5, rate=60_000)
    times = bench.verdict(TOR).rows["at"]
    assert len(np.unique(times)) == len(times) >= 3


def test_no_probe_is_listed_that_was_lost_two_hops_on_with_the_copies_between(new_bench) -> None:
    """One such probe in each round, beside a fault that takes about as many."""
    proved = 0
    for seed in range(20):
        bench, strays = new_bench(seed=seed), set()
        for _ in bench.rounds(2):
            bench.drops, bench.missing = [], {}
            bench.drop("leaf-1-1", 0.001)
            bench.send(bench.loopbacks("leaf-[01]-*"), 125)
            bench.drops, bench.missing = [], {"spine-*": 1}
            bench.drop("border-*", 1, behind="spine-*", eats_copy=True)
            strays.add(bench._next_id)
            bench.send(bench.loopbacks("leaf-1-1"), 1, 1)
        if isinstance(proof := bench.verdict("leaf-1-1"), Proof):
            assert strays.isdisjoint(proof.rows["loss"]["probe_id"].tolist()), seed
            proved += 1
    assert proved >= 5


def test_a_page_for_outages_lists_no_loopback_that_an_unknown_policer_may_have_taken(new_bench) -> None:
    for seed in range(4):
        bench = new_bench(seed=seed)
        bench.drop(TOR, 0.02, ahead="leaf-*", shape="whole")
        bench.drop(TOR, 0.01, behind="leaf-*", ahead="leaf-*", shape="whole")
        bench.drop(TOR, 0.001, behind="leaf-*", ahead="leaf-*", shape="tail")
        bench.probe(bench.to_hosts(TOR) * 4 + bench.loopbacks(TOR) * 2 + bench.loopbacks("tor-1-*"), run=4)
        assert (bench.verdict(TOR).rows["loss"]["nic"] >= 0).all()


def test_the_rate_of_outages_leaves_out_what_an_unknown_policer_took(new_bench) -> None:
    for seed in range(4):
        bench = new_bench(seed=seed)
        bench.drop(TOR, 0.02, ahead="leaf-*", shape="whole")
        bench.drop(TOR, 0.01, behind="leaf-*", ahead="leaf-*", shape="whole")
        bench.drop(TOR, 0.001, behind="leaf-*", ahead="leaf-*", shape="tail")
        bench.probe(bench.to_hosts(TOR) * 4 + bench.loopbacks(TOR) * 2 + bench.loopbacks("tor-1-*"), 4, run=4)
        loss = Events(bench.evidence).of(bench.verdict(TOR), Aim(UP, 0), bench.now).loss
        assert loss.estimate < 0.023, "the policer's drops are counted"


def test_one_whose_own_copies_between_were_lost_is_listed_only_as_where_its_copies_stop(bench, monkeypatch) -> None:
    """The rest of its run is copied, so it leaves just the trace of one that the leaf dropped."""
    trace, strays = bench._trace, set()

    def with_a_stray(route: list[str], *more: object) -> tuple[np.ndarray, np.ndarray]:
        traces, lost = trace(route, *more)
        traces["seen"][0, 3] &= (1 << 2 * (len(route) - 2)) - 1
        lost[0, 3] = True
        return traces, lost

    bench.drop("leaf-1-1", 0.002, ahead="spine-*")
    for _ in bench.rounds(2):
        bench.send(bench.loopbacks("leaf-[01]-*"), 125)
        with monkeypatch.context() as patch:
            patch.setattr(bench, "_trace", with_a_stray)
            strays.add(bench._next_id + 3)
            bench.send(bench.loopbacks("leaf-1-1"), 1)
    listed = Events(bench.evidence).of(bench.verdict("leaf-1-1"), Aim(UP, 0), bench.now).evidence
    assert {(it.last_seen, it.next[:6]) for it in listed if int(it.probe_id) in strays} == {("leaf-1-1", "spine-")}
    said = " ".join(Evidence.model_json_schema()["description"].split())
    assert "where its mirror copies stop" in said and "a later switch" in said


def test_probes_lost_towards_a_neighbour_that_loses_on_its_other_links_too_are_listed_last(new_bench) -> None:
    """What that spine drops with its copies leaves the same trace as what the border drops on its way there."""
    for seed in range(5):
        bench = new_bench(seed=seed)
        bench.drop("border-1", 0.001, ahead="spine-*")
        bench.drop("spine-0-0", 0.0003, behind="border-*", eats_copy=True)
        bench.probe(bench.loopbacks("border-*"), seconds=3, rate=48_000)
        listed = Events(bench.evidence).of(bench.verdict("border-1"), Aim(DOWN, 0), bench.now).evidence
        assert "spine-0-0" not in {it.next for it in listed}


def test_probes_bound_for_a_faulty_neighbour_are_listed_last(bench) -> None:
    """That ToR's proof names only its other uplink, though all of it drops probes with their copies."""
    leaf, known = "leaf-1-1", bench.evidence.known
    bench.drop(leaf, 0.002, ahead="tor-*")
    bench.drop(TOR, 0.004, behind="leaf-*", eats_copy=True)
    other_uplink = port_towards(bench.site.graph, tor := bench.number[TOR], UPPER, bench.number["leaf-1-0"])
    known.set(tor, on_port(known.places, new_fault(tor, mode=EATEN, rate=0.004), other_uplink, ENTERING))
    bench.probe(bench.loopbacks("leaf-1-*"), 4, rate=48_000)
    rows = bench.verdict(leaf).rows
    assert tor not in next_hops(rows)["node"]
