"""Several bad links of one switch are told as those links, each with its own rate, servers and evidence."""

from itertools import pairwise

import pytest
from added_details import without_added_details

from hopsight.api.web.views import ladders_of
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert
from hopsight.status.wording import describe_fault, describe_place
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR, FIRST, SECOND = "tor-0-1", "host-0-1-2", "host-0-1-3"


def link(peer: str, at: float, rate: float, **fields: object) -> dict:
    return {"at": at, "kind": "loss", "switch": TOR, "peer": peer, "rate": rate} | fields


def told(duration: float, *events: dict, **fabric: object) -> list[AlertEvent]:
    fields = {"duration": duration, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    assert not findings_of(simulation.run()).problems
    return without_added_details([event for _, event in simulation.ledger.alerts if event.state != "acknowledged"])


def peers(event: AlertEvent) -> set[str | None]:
    return {part.peer for part in event.all_parts}


@pytest.mark.parametrize(
    ("faults", "servers"),
    [
        ([link(FIRST, 0, 0.005), link(SECOND, 3, 0.01)], 2),
        ([link(FIRST, 0, 0.02), link(SECOND, 0, 0.02), link("host-0-1-4", 0, 0.05, stage="egress")], 3),
        ([link("leaf-0-0", 0, 0.005), link("leaf-0-1", 5, 0.01)], 8),
    ],
    ids=["one cable after another", "three at once", "both uplinks"],
)
def test_each_is_a_part_and_the_whole_switch_is_never_named(faults: list[dict], servers: int) -> None:
    events, rates = told(9, *faults), {fault["peer"]: fault["rate"] for fault in faults}
    assert all(None not in peers(event) for event in events)
    assert (peers(events[-1]), events[-1].servers_affected, events[-1].page) == (set(rates), servers, len(faults))
    for part in events[-1].parts:
        assert rates[part.peer] / 4 < part.loss.estimate < 4 * rates[part.peer]
        assert part.servers_affected == (1 if part.peer.startswith("host") else 8)
        assert {frozenset(probe.link) for probe in part.evidence} == {frozenset([TOR, part.peer])}


def test_one_cables_repair_leaves_the_others_though_the_localizer_has_restarted() -> None:
    restart = {"at": 6, "for": 1, "kind": "kill", "process": "analyzer-0"}
    events = told(46, link(FIRST, 0, 0.02) | {"for": 10}, link(SECOND, 2, 0.02), restart)
    assert [(peers(event), event.page) for event in events] == [({FIRST}, 1), ({FIRST, SECOND}, 2), ({SECOND}, 2)]


def test_a_switch_that_dies_and_returns_pages_once_more_and_goes_back_to_its_cables() -> None:
    death = {"at": 5, "for": 4, "kind": "switch_down", "switch": TOR}
    events = told(24, link(FIRST, 0, 0.01), link(SECOND, 2, 0.02), death)
    assert (peers(events[-1]), events[-1].page, Alert(tuple(events)).worst.kind) == ({FIRST, SECOND}, 3, "down")


def test_a_switch_that_dies_as_the_localizer_restarts_pages_once_more_and_for_all_its_servers() -> None:
    restart = {"at": 3, "for": 1, "kind": "kill", "process": "analyzer-0"}
    events = told(16, link(FIRST, 0, 0.05), restart, {"at": 3, "kind": "switch_down", "switch": TOR})
    assert events[-1].kind == "down"
    assert {(event.page, event.peer, event.servers_affected) for event in events} == {(1, FIRST, 1), (2, None, 8)}


def test_an_acknowledged_cable_keeps_its_evidence_when_a_restarted_localizer_adds_another() -> None:
    restart = {"at": 3, "for": 1, "kind": "kill", "process": "analyzer-0"}
    events = told(10, link(FIRST, 0, 0.05), restart, link(SECOND, 3, 0.02))
    assert peers(events[-1]) == {FIRST, SECOND}
    assert all(part.evidence for event in events for part in (event, *event.parts))


def test_a_cable_that_loses_only_during_maintenance_never_pages() -> None:
    work = {"at": 2, "for": 4, "kind": "maintenance", "switch": TOR}
    passing, lasting = link("host-0-1-4", 3, 0.05) | {"for": 1}, link(SECOND, 7, 0.05)
    events = told(9, link(FIRST, 0, 0.02), work, passing, lasting)
    assert [(peers(event), event.page) for event in events[:2]] == [({FIRST}, 1), ({FIRST, SECOND}, 2)]
    for before, after in pairwise(events[1:]):  # only a first rate that was far too low is told again, with no page
        assert (peers(after), after.page) == ({FIRST, SECOND}, 2)
        old, new = ({part.peer: part.loss.estimate for part in event.all_parts}[SECOND] for event in (before, after))
        assert 2 * old < new < 2 * 0.05


def test_work_at_one_links_far_end_does_not_hold_back_the_page_for_another() -> None:
    work = {"at": 2, "kind": "maintenance", "switch": "leaf-0-0"}
    events = told(12, link("leaf-0-0", 0, 0.005), work, link(FIRST, 3, 0.05) | {"for": 3})
    assert (peers(events[-1]), events[-1].grew) == ({"leaf-0-0", FIRST}, "scope")


@pytest.mark.parametrize(
    ("fields", "ends"),
    [({}, ["leaf-0-0", TOR]), ({"stage": "egress", "eats_mirror": True}, [TOR, "leaf-0-0"])],
)
def test_a_bundle_is_named_whole_at_both_ends_and_its_evidence_lies_on_it(fields: dict, ends: list[str]) -> None:
    event = told(4, link("leaf-0-0", 0, 0.02, **fields), parallel_links=2)[-1]
    assert (event.interface, len(event.bundle), len(event.peer_interfaces)) == (None, 2, 2)
    assert "one of these 2 links" in describe_fault(event)
    assert {describe_place(probe) for probe in event.evidence} == {f"on the link from {ends[0]} to {ends[1]}"}
    for ladder in ladders_of(event.evidence):
        assert [*ladder.forward, *ladder.back][ladder.after_hop :][:2] == ends


def test_two_links_that_are_all_of_a_chips_on_one_side_stay_two_links_through_restarts() -> None:
    """The lab deals those two leaves to one of the spine's chips."""
    faults = [link(f"leaf-{pod}-0", at, 0.01, switch="spine-0-0", stage="egress") for pod, at in ((2, 0), (1, 2))]
    restarts = [{"at": at, "for": 1, "kind": "kill", "process": "analyzer-0"} for at in (2, 8)]
    events = told(15, *faults, *restarts, pods=4, hosts_per_tor=4, spine_chips=2)
    said = {(event.page, *sorted(map(str, peers(event)))) for event in events}
    assert said == {(1, "leaf-2-0"), (2, "leaf-1-0", "leaf-2-0")}


def test_a_link_that_loses_both_ways_is_told_as_that_link() -> None:
    both_ways = (link(TOR, 0, 0.004, switch="leaf-0-0", stage=stage) for stage in ("ingress", "egress"))
    assert {(event.peer, event.page) for event in told(4, *both_ways, tors_per_pod=3)} == {(TOR, 1)}


@pytest.mark.parametrize(("link_at", "whole_at"), [(6, 0), (0, 6)], ids=["after it", "before it"])
def test_a_bad_uplink_is_listed_beside_quieter_loss_on_the_whole_switch(link_at: float, whole_at: float) -> None:
    whole = {"at": whole_at, "kind": "loss", "switch": TOR, "rate": 0.01, "direction": "down", "stage": "egress"}
    last = told(14, link("leaf-0-0", link_at, 0.3, direction="down"), whole)[-1]
    assert (peers(last), last.page) == ({None, "leaf-0-0"}, 2)


def test_a_chips_alert_counts_only_the_servers_on_it() -> None:
    wiring = topology_of(Scenario.model_validate({"duration": 1, "fabric": FABRIC})).model_dump(exclude_unset=True)
    tor = next(switch for switch in wiring["switches"] if switch["name"] == TOR)
    tor["chips"] = [int(peer in {f"host-0-1-{number}" for number in range(5)}) for peer in tor["ports"]]
    fault = {"at": 1, "kind": "loss", "switch": TOR, "chip": 1, "rate": 0.02, "direction": "down", "stage": "egress"}
    fields = {"duration": 9, "fabric": {"wiring": wiring}, "cluster": {"analyzers": 1}, "events": [fault]}
    (simulation := Simulation(Scenario.model_validate(fields))).run()
    assert {event.servers_affected for _, event in simulation.ledger.alerts if event.chip == 1 and not event.peer} == {
        5
    }


def test_the_whole_switchs_part_has_its_own_rate_beside_a_bad_uplink() -> None:
    whole = {"at": 0, "kind": "loss", "switch": TOR, "rate": 0.01, "direction": "down", "stage": "egress"}
    last = told(14, link("leaf-0-0", 6, 0.3, direction="down"), whole)[-1]
    [rate] = (part.share_lost for part in last.parts if not part.peer)
    assert rate < 4 * 0.01, "it has the link's rate"
