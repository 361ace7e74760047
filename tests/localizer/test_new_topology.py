"""What a localizer takes over from one that had another topology, in which every switch has another number."""

from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.config import Promise
from hopsight.base.records import AlertEvent
from hopsight.cluster.messages import LARGE, SORTS
from hopsight.ledger.remembered import Fact, Memory
from hopsight.localizer.alerts.events import SIGNED, Events
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.facts import Facts
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, ENTERING, LEAVING, SIDE
from hopsight.localizer.keeper import Keeper
from hopsight.localizer.search.trial import Aim
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, LOWER, NONE, ports_of

GROWN = {"borders": 3}


def remembered_by(bench, *stored: Memory) -> Memory:
    """What its localizer hands out once it has read those records."""
    keeper = Keeper(bench.site, SimpleNamespace(ask=lambda _, then: then([*stored])))
    keeper.begin(Facts(bench.evidence), bench.now - 1)
    assert not keeper.hand_out()
    for at in (bench.now - 1, bench.now):
        keeper.tick(at)
    return Memory.decode(keeper.hand_out())


def hand_over(old, new) -> None:
    remembered_by(new, remembered_by(old))


@pytest.mark.parametrize(
    ("switch", "how"),
    [("leaf-1-0", {"ahead": "tor-1-2"}), ("leaf-1-0", {"ahead": "tor-*"}), ("leaf-1-0", {"large_only": True})],
    ids=["a link", "one side", "large packets"],
)
def test_an_open_alert_is_followed_at_the_same_part(new_bench, switch, how):
    """If the whole switch were followed, its sound ports would earn the all-clear for one that is shut."""
    old, new = new_bench(), new_bench(**GROWN)
    for bench in (old, new):
        bench.drop(switch, 0.05, **how)
        for large in (False, True):
            bench.probe(bench.to_hosts("leaf-1-*"), rate=48_000, large=large)
    proof, wanted = old.verdict(switch), new.verdict(switch).fault
    event = Events(old.evidence).of(proof, Aim(DOWN, 0, int(proof.fault["port"])), old.now)
    fault, aim = Events(new.evidence).read_signature(new.number[switch], event)
    assert old.number[switch] != new.number[switch]
    assert ([fault[name] for name in SIGNED], aim.port) == ([wanted[name] for name in SIGNED], wanted["port"])


@pytest.mark.parametrize(
    ("switch", "said", "ways", "stage", "slot"),
    [
        ("leaf-1-0", {"peer": "tor-1-2"}, 15, LEAVING, BY_PORT),
        ("tor-1-2", {"peer": "leaf-1-0", "large_packets": True}, 15, LEAVING, BY_PORT),
        ("tor-1-2", {"peer": "leaf-1-0"}, 15, ENTERING, BY_PORT),
        ("leaf-1-0", {}, 10, LEAVING, BY_SIDE),
    ],
    ids=["a link down", "large packets on a link up", "a link in", "one side"],
)
def test_an_alert_from_before_the_upgrade_is_followed_at_the_same_part(bench, switch, said, ways, stage, slot):
    """The old signature has only whether copies were shown, the ways through the switch, and the stage."""
    graph, node = bench.evidence.site.graph, bench.number[switch]
    event = AlertEvent(switch=switch, seq=1, state="firing", kind="loss", at=0, signature=[1, ways, stage], **said)
    fault, aim = Events(bench.evidence).read_signature(node, event)
    port = next((at for at in ports_of(graph, node) if graph.peer[at] == bench.number.get(event.peer)), NONE)
    assert (fault["slot"], fault["port"], aim.port) == (slot + stage, port, port)
    places = bench.evidence.places
    assert fault["place"] == (
        places.of_port[port, 0] + stage if said else places.first[node] + SIDE + 2 * stage + LOWER
    )
    assert fault["sort"] == aim.cell & LARGE == event.large_packets


def test_a_link_is_followed_though_its_alert_names_the_whole_switch_for_two_faults(new_bench):
    old, new = new_bench(), new_bench(**GROWN)
    old.drop("leaf-1-0", 0.05, ahead="tor-1-2")
    old.probe(old.to_hosts("leaf-1-*"), rate=48_000)
    events, proof = Events(old.evidence), old.verdict("leaf-1-0")
    event = events.of_whole_switch(events.of(proof, Aim(DOWN, 0), old.now), old.number["leaf-1-0"])
    fault, _ = Events(new.evidence).read_signature(new.number["leaf-1-0"], event)
    assert event.peer is None and new.site.graph.peer[fault["port"]] == new.number["tor-1-2"]


def test_the_whole_switch_is_followed_once_the_link_has_left_the_topology(new_bench):
    old, new = new_bench(), new_bench(tors_per_pod=3)
    old.drop("leaf-1-0", 0.05, ahead="tor-1-3")
    old.probe(old.to_hosts("leaf-1-*"), rate=48_000)
    event = Events(old.evidence).of(old.verdict("leaf-1-0"), Aim(DOWN, 0), old.now)
    fault, _ = Events(new.evidence).read_signature(node := new.number["leaf-1-0"], event)
    assert (event.peer, fault["port"], fault["place"]) == ("tor-1-3", NONE, new.evidence.places.first[node])


def test_an_alerts_end_says_that_its_link_has_gone_and_a_renamed_link_is_found_by_its_interface(bench, request):
    names = bench.evidence.site.fabric.port_name
    request.addfinalizer(partial(names.__setitem__, slice(None), list(names)))  # all benches share the fabric
    names[:] = [f"Ethernet{port}" for port in range(len(names))]
    bench.drop("leaf-1-0", 0.05, ahead="tor-1-3")
    bench.probe(bench.to_hosts("leaf-1-*"), rate=48_000)
    events, proof, node = Events(bench.evidence), bench.verdict("leaf-1-0"), bench.number["leaf-1-0"]
    event = events.of(proof, Aim(DOWN, 0), bench.now)
    renamed = event.model_copy(update={"peer": "old-name", "signature": [*event.signature[:-1], 0]})
    assert events.read_signature(node, renamed)[0]["port"] == proof.fault["port"]
    assert events.why_unproved(node, event) is events.why_unproved(node, renamed) is None
    assert "no longer has" in events.why_unproved(node, renamed.model_copy(update={"interface": None}))


@pytest.mark.parametrize(
    ("classes", "traffic"),
    [(["default", "storage"], 1), (["storage", "default"], 0), (["storage"], 0), (["default"], ANY)],
    ids=["the same", "in another order", "another is removed", "its own is removed"],
)
def test_an_alert_is_followed_in_its_class_and_its_end_says_if_that_is_no_longer_probed(bench, classes, traffic):
    bench.drop("leaf-1-0", 0.05, ahead="tor-*")
    bench.probe(bench.to_hosts("leaf-1-*"), rate=48_000, traffic=1)
    site, proof, node = bench.site, bench.verdict("leaf-1-0"), bench.number["leaf-1-0"]
    proof.fault["traffic"] = 1
    event = Events(bench.evidence).of(proof, Aim(DOWN, SORTS), bench.now)
    probing = site.probing.model_copy(update={"classes": {name: site.probing.classes[name] for name in classes}})
    events = Events(Evidence(Site.of(site.fabric, Promise(), probing, b"hand-built"), bench.now))
    fault, aim = events.read_signature(node, event)
    assert (fault["traffic"], aim.cell) == (traffic, SORTS * max(traffic, 0))
    assert ("probing.classes no longer has" in (events.why_unproved(node, event) or "")) == (traffic == ANY)
    older = event.model_copy(update={"signature": [*event.signature[: len(SIGNED) + 3], event.signature[-1]]})
    assert events.read_signature(node, older)[0]["place"] == proof.fault["place"]
    assert events.why_unproved(node, older) is None


@pytest.mark.parametrize("dies", ["long before", "during the change"])
def test_a_dead_switch_can_still_be_named_and_one_that_was_never_heard_cannot(new_bench, dies):
    old, new = new_bench(), new_bench(hosts_per_tor=5)
    old.missing["tor-1-3"] = 1
    old.probe(old.loopbacks(), seconds=1)
    if dies == "long before":
        old.missing["tor-1-1"] = 1
        old.probe(old.loopbacks("tor-0-*"), seconds=5)
    hand_over(old, new)
    new.missing = {"tor-1-1": 1, "tor-1-3": 1}
    new.probe(new.loopbacks("tor-0-*"), seconds=4)
    could_be_named = new.evidence.would_show_death()[np.array([new.number["tor-1-1"], new.number["tor-1-3"]])]
    assert could_be_named.tolist() == [True, False]


def test_a_switch_that_dies_while_all_nodes_are_stopped_for_the_change_can_still_be_named(new_bench):
    old, new = new_bench(), new_bench(hosts_per_tor=5)
    old.missing["tor-1-3"] = 1
    old.probe(old.loopbacks(), seconds=1)
    hand_over(old, new)
    new.missing = {"tor-1-1": 1, "tor-1-3": 1}
    new.probe(new.loopbacks("tor-0-*"), seconds=4)
    could_be_named = new.evidence.would_show_death()[np.array([new.number["tor-1-1"], new.number["tor-1-3"]])]
    assert could_be_named.tolist() == [True, False]


def test_a_rack_stays_reached_until_its_hosts_have_other_addresses(new_bench):
    old, new, renumbered = new_bench(), new_bench(hosts_per_tor=5, **GROWN), new_bench()
    old.evidence.links.reached_at[old.number["tor-1-1"]] = old.now
    remembered_by(new, memory := remembered_by(old))
    assert np.flatnonzero(new.evidence.starved.were_reached).tolist() == [new.number["tor-1-1"]]
    remembered_by(renumbered, replace(memory, racks=memory.racks + (1 << 24)))
    assert not renumbered.evidence.starved.were_reached.any()


def test_a_switch_with_another_address_has_another_mirror_session(new_bench):
    old, new = new_bench(), new_bench()
    old.probe(old.loopbacks(), seconds=1)
    memory = remembered_by(old)
    assert memory.facts[old.number["tor-1-1"]] & Fact.mirrored
    assert not (remembered_by(new, replace(memory, addresses=memory.addresses + 1)).facts & Fact.mirrored).any()


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_backup_does_not_say_that_a_switch_is_still_off(bench, is_outdated):
    memory = remembered_by(bench)
    facts = Fact.off * (np.array(memory.names) == "leaf-1-0").astype(np.uint8)
    remembered_by(bench, replace(memory, facts=facts, is_outdated=is_outdated))
    assert bench.evidence.links.were_off == [bench.number["leaf-1-0"]] * (not is_outdated)
