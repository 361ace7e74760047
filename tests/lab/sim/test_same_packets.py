"""Pairs of causes, of which one must page and one must not, that bring hopsight the same bytes at the same times.
No reading of its probes can tell them apart, so the page lists both."""

import hashlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest

from hopsight.status.wording import describe_fault
from hopsight.topology.schema import TopologyFile
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.wiring import build_tables
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import ports
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
TOR = "tor-0-1"
UNANSWERING = {"at": 0, "kind": "processor_limit", "switch": TOR, "per_second": 0}


def heard(
    duration: float, *events: dict, probers: int = 2, mistakes: Sequence[dict] = (), **fabric: object
) -> tuple[str, str]:
    """A digest of all the packets that came while the events lasted, and what the first alert says."""
    fabric = fabric if "file" in fabric else FABRIC | fabric
    fields = {"seed": 1, "fabric": fabric, "cluster": {"analyzers": 1, "probers": probers}, "events": events}
    fields |= {"topology_mistakes": mistakes}
    simulation, digest = Simulation(Scenario.model_validate(fields | {"duration": duration})), hashlib.sha256()
    keep = ports._keep

    def note(data: np.ndarray, trains: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        data, trains = keep(data, trains)
        if (trains["arrived_at"] < ZERO + duration).all():
            digest.update(data[: (trains["size"] * trains["count"]).sum()].tobytes() + trains["arrived_at"].tobytes())
        return data, trains

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ports, "_keep", note)
        patch.setattr(ports, "MOST_UNWRITTEN", 0)  # so that every copy passes there too
        patch.setattr(simulation, "_length_s", lambda: duration)  # what comes afterwards is not compared
        simulation.run()
    return digest.hexdigest(), "".join(describe_fault(alert) for _, alert in simulation.ledger.alerts[:1])


def test_a_dead_tor_and_one_that_is_off_in_a_fabric_of_two_levels() -> None:
    dead, off = (heard(4, {"at": 1, "kind": kind, "switch": TOR}, levels=2) for kind in ("switch_down", "switch_off"))
    shut = heard(4, *({"at": 1, "kind": "link_down", "switch": TOR, "peer": f"border-{n}"} for n in (0, 1)), levels=2)
    assert dead == off == shut
    assert dead[1] == (
        f"{TOR} and its rack are unreachable: it is dead, or it was switched off or its uplinks shut, "
        "or all its uplinks drop everything"
    )


def test_a_dead_tor_without_ip_in_ip_and_one_whose_mirror_stops_as_its_hosts_fall_silent() -> None:
    refusal = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    dies, dark = ({"at": 4, "kind": kind, "switch": TOR} for kind in ("switch_down", "mirror_off"))
    dead = heard(13, refusal, UNANSWERING, dies)
    assert dead == heard(13, refusal, UNANSWERING, dark, {"at": 4, "kind": "host_stall", "rack": TOR, "drop": 1})
    assert "its mirror and its hosts stopped together" in dead[1]


def test_a_tor_without_ip_in_ip_that_comes_back_dead_and_one_that_is_back_before_its_mirror_and_hosts() -> None:
    before = [{"at": 0, "kind": "decap_limit", "switch": TOR, "per_second": 0}, UNANSWERING]
    before.append({"at": 5, "for": 5, "kind": "switch_off", "switch": TOR})
    dead = heard(18, *before, {"at": 8, "kind": "switch_down", "switch": TOR})
    dark = {"at": 8, "kind": "mirror_off", "switch": TOR}, {"at": 8, "kind": "host_off", "rack": TOR}
    assert dead == heard(18, *before, *dark)
    assert "its mirror and its hosts stopped together" in dead[1]


def test_a_tor_that_eats_all_for_its_hosts_and_a_rack_that_is_off_below_one_that_drops_before_it_copies() -> None:
    faulty = heard(6, *({"at": 2} | loss for loss in drops([TOR], "down", "egress", **EATS)))
    assert faulty == heard(6, {"at": 2, "kind": "host_off", "rack": TOR} | EATS)


def test_a_dead_tor_and_its_leaves_dropping_everything_for_it() -> None:
    drops = [{"at": 1, "kind": "loss", "rate": 1, "stage": "egress", "switch": leaf, "peer": TOR} for leaf in LEAVES]
    dead = heard(3, {"at": 1, "kind": "switch_down", "switch": TOR})
    assert dead == heard(3, *drops)
    assert dead[1] == f"{TOR} forwards nothing: the fault is its own, or all its uplinks drop everything"


def test_a_tor_that_drops_flows_as_they_leave_and_bundles_whose_members_eat_them(monkeypatch) -> None:
    """The lab picks a member by the hash of the faulty end, so here all switches hash alike."""

    def hashing_alike(*arguments: object) -> list:
        workers = build_tables(*arguments)
        workers[0].nodes["seed"] = 1
        return workers

    monkeypatch.setattr("hopsight_lab.network.model.build_tables", hashing_alike)
    dead = {"at": 1, "kind": "loss", "rate": 1, "member": 1}
    own = [dead | {"switch": TOR, "peer": leaf, "stage": "egress"} for leaf in LEAVES]
    theirs = [dead | {"switch": leaf, "peer": TOR, "stage": "ingress"} | EATS for leaf in LEAVES]
    assert heard(3, *own, parallel_links=2) == heard(3, *theirs, parallel_links=2)


def test_a_probers_only_switch_dead_or_off_and_that_probers_link_cut() -> None:
    file = Path(__file__).parents[3] / "drills" / "topologies" / "two-probers-each-under-own-leaf.yaml"
    causes = [{"kind": kind, "switch": "svc1"} for kind in ("switch_down", "switch_off")]
    causes.append({"kind": "prober_loss", "prober": "prober-0", "rate": 1})
    dead, off, cut = (heard(7, {"at": 1} | cause, file=file) for cause in causes)
    assert dead == off == cut
    assert dead[1].endswith("it was switched off, or prober-0 lost its link to it")


def test_an_empty_racks_tor_dead_or_off() -> None:
    file = Path(__file__).parents[3] / "drills" / "topologies" / "empty-rack.yaml"
    dead, off = (
        heard(4, {"at": 1, "kind": kind, "switch": "leaf5"}, probers=1, file=file)
        for kind in ("switch_down", "switch_off")
    )
    assert dead == off


def test_an_empty_racks_tor_that_drops_everything_or_ends_no_ip_in_ip() -> None:
    file = Path(__file__).parents[3] / "drills" / "topologies" / "empty-rack.yaml"
    idle = {"at": 0, "kind": "decap_limit", "switch": "leaf1", "per_second": 1e9, "burst": 1e9}
    causes = {"kind": "loss", "rate": 1}, {"kind": "decap_limit", "per_second": 0}
    faulty, sound = (heard(4, idle, {"at": 1, "switch": "leaf5"} | cause, probers=1, file=file) for cause in causes)
    assert faulty == sound


def test_either_of_the_only_two_spines_dead_and_the_other_off() -> None:
    def stop(*kinds: str) -> str:
        events = ({"at": 1, "kind": kind, "switch": f"spine-0-{number}"} for number, kind in enumerate(kinds))
        return heard(4, *events, leaves_per_pod=1)[0]

    assert stop("switch_down", "switch_off") == stop("switch_off", "switch_down") == stop("switch_down", "switch_down")


@pytest.mark.parametrize(("leaves", "has_ip_in_ip"), [(2, True), (1, False)])
def test_a_pods_tors_all_dead_and_its_leaves_dropping_all_that_goes_down(leaves: int, has_ip_in_ip: bool) -> None:
    """Each must page, but no switch that is faulty in the one is so in the other."""
    gear = [{"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}] * (not has_ip_in_ip)
    deaths = [{"at": 2, "kind": "switch_down", "switch": f"tor-0-{number}"} for number in range(3)]
    loss = {"at": 2, "kind": "loss", "rate": 1, "stage": "egress"}
    drops = [loss | {"switch": f"leaf-0-{leaf}", "peer": death["switch"]} for leaf in range(leaves) for death in deaths]
    assert heard(6, *gear, *deaths, leaves_per_pod=leaves) == heard(6, *gear, *drops, leaves_per_pod=leaves)


def test_outages_and_a_queue_that_drops_everything_while_it_is_full() -> None:
    starts = np.random.default_rng(1).uniform(1, 5.9, 200).tolist()
    spells = [{"at": at, "for": 0.002, "switch": TOR, "direction": "down"} for at in starts]
    outages = heard(6, *(spell | {"kind": "loss", "rate": 1, "stage": "egress"} for spell in spells))
    assert outages == heard(6, *(spell | {"kind": "congestion", "rate": 1, "drop": 1} for spell in spells))
    assert "a queue that drops whole runs of packets while it is full" in outages[1]


def test_a_tor_that_drops_everything_and_one_that_stops_ending_ip_in_ip_as_its_rack_is_switched_off() -> None:
    refusal = {"at": 4, "kind": "decap_limit", "switch": TOR, "per_second": 0}
    idle = refusal | {
        "at": 0,
        "switch": "tor-1-1",
        "per_second": 1e9,
        "burst": 1e9,
    }  # so the lab keeps time alike in both
    faulty = heard(14, idle, {"at": 4, "kind": "loss", "switch": TOR, "rate": 1, "direction": "down"})
    assert faulty == heard(14, idle, refusal, {"at": 4, "kind": "host_off", "rack": TOR})
    assert faulty[1].startswith(f"nothing leaves {TOR}: it drops everything, or ")


def test_a_top_switchs_loss_on_its_way_down_and_that_of_its_link_to_the_only_prober() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "border-1", "rate": 0.13, "direction": "down", "eats_mirror": True}
    assert heard(4, loss, probers=1) == heard(4, loss | {"peer": "prober-0"}, probers=1)


def test_a_leafs_loss_on_its_way_down_and_that_of_its_only_uplink() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf-0-0", "rate": 0.01, "direction": "down"}
    whole = heard(3, loss, spines_per_plane=1)
    assert whole == heard(3, loss | {"peer": "spine-0-0"}, spines_per_plane=1)
    assert "the fault is on the link between leaf-0-0 and spine-0-0, or in leaf-0-0" in whole[1]


def test_a_tor_that_eats_all_in_short_outages_and_one_whose_hosts_drop_all_while_its_mirror_is_off() -> None:
    """No switch ends IP-in-IP here. With it, loopbacks that pass in those moments are copied in the first case
    alone."""
    refusal = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    spells = [{"at": 1 + turn / 4, "for": 0.02} for turn in range(15)]
    eats = {"kind": "loss", "switch": TOR, "rate": 1, "direction": "down", "eats_mirror": True}
    innocent = {"kind": "mirror_off", "switch": TOR}, {"kind": "host_down", "rack": TOR}
    faulty = heard(5, refusal, *(spell | eats for spell in spells))
    assert faulty == heard(5, refusal, *(spell | cause for spell in spells for cause in innocent))


def test_a_tor_that_drops_all_for_its_hosts_one_second_in_four_and_a_rack_that_is_off_then() -> None:
    spells, off = [{"at": at, "for": 1} for at in (3, 7, 11)], {"kind": "host_off", "rack": TOR}
    loss = {"kind": "loss", "switch": TOR, "rate": 1, "direction": "down", "stage": "egress"}
    faulty, innocent = (heard(13, *(spell | cause for spell in spells), erspan=1) for cause in (loss, off))
    assert faulty == innocent


def drops(switches: list[str], direction: str, stage: str, **more: object) -> list[dict]:
    return [{"kind": "loss", "switch": it, "rate": 1, "direction": direction, "stage": stage} | more for it in switches]


HOST, LEAF, NO_EGRESS, EATS = "host-0-1-2", "leaf-0-0", {"mirror_egress": False}, {"eats_mirror": True}
TORS, LEAVES, SPINES = ["tor-0-0", TOR, "tor-0-2"], [LEAF, "leaf-0-1"], ["spine-0-0", "spine-0-1"]
PROBERS = [{"kind": "prober_loss", "prober": f"prober-{number}", "direction": "down", "rate": 1} for number in (0, 1)]
# The cases of docs/outcomes.md that no design can decide, in its order: two causes, and the fabric.
UNCOVERED = {
    "a reply at a host's port": (drops([TOR], "up", "ingress", **EATS), [{"kind": "host_down", "rack": TOR}], {}),
    "the way to a host": (drops([TOR], "down", "egress", peer=HOST), [{"kind": "host_down", "host": HOST}], NO_EGRESS),
    "all for its hosts": (drops([TOR], "down", "egress"), [{"kind": "host_off", "rack": TOR}], {}),
    "one host's port": (drops([TOR], "down", "egress", peer=HOST), [{"kind": "host_off", "host": HOST}], {}),
    "no mirror": (
        drops([LEAF], "down", "ingress"),
        drops(SPINES, "down", "egress", peer=LEAF),
        NO_EGRESS | {"unmirrored": [LEAF]},
    ),
    "the only top switch": (drops(["border-0"], "down", "ingress", **EATS), PROBERS[:1], {"probers": 1, "borders": 1}),
    "a last uplink": (
        [*drops([LEAF], "up", "egress"), dead := {"at": 0, "for": 3, "kind": "switch_down", "switch": SPINES[0]}],
        [*drops([LEAF], "up", "egress", peer=SPINES[1]), dead],
        {},
    ),
    "all top switches": (drops(["border-0", "border-1"], "down", "ingress", **EATS), PROBERS, {}),
    "all of a pod": (drops(TORS, "down", "ingress", **EATS), drops(LEAVES, "down", "egress"), {}),
    "a pod's large packets": (
        drops(TORS, "down", "ingress", min_bytes=1000, **EATS),
        drops(LEAVES, "down", "egress", min_bytes=1000),
        {},
    ),
}


def in_spells(events: list[dict]) -> list[dict]:
    """Two events never draw the same packets by chance. So both causes take all, in the same moments."""
    spells = [{"at": 0.5, "for": 0.01}, {"at": 0.8, "for": 0.002}, {"at": 1, "for": 1.2}]
    return [spell | event for event in events for spell in spells[: 1 if "at" in event else None]]


@pytest.mark.parametrize("case", UNCOVERED)
def test_a_case_that_counts_as_uncovered(case: str) -> None:
    first, second, fabric = UNCOVERED[case]
    assert heard(3, *in_spells(first), **fabric) == heard(3, *in_spells(second), **fabric)


def test_outages_at_an_empty_racks_tor_and_its_links_being_shut_for_those_moments() -> None:
    file = Path(__file__).parents[3] / "drills" / "topologies" / "empty-rack.yaml"
    causes = drops(["leaf5"], "any", "ingress", **EATS), [{"kind": "switch_off", "switch": "leaf5"}]
    faulty, innocent = (heard(3, *in_spells(cause), probers=1, file=file) for cause in causes)
    assert faulty == innocent


def test_a_leaf_whose_black_hole_takes_its_own_copies_and_spines_that_drop_what_comes_from_it() -> None:
    in_band = {"at": 0, "kind": "in_band_copies", "switch": LEAF}
    causes = drops([LEAF], "up", "egress"), drops(SPINES, "up", "ingress", peer=LEAF, **EATS)
    own, theirs = (heard(3, *in_spells([in_band, *cause]), **NO_EGRESS) for cause in causes)
    assert own == theirs


def test_loss_at_a_switch_that_the_topology_lacks_and_on_its_neighbours_links_to_it(monkeypatch) -> None:
    def as_told(scenario: Scenario) -> TopologyFile:
        told = topology_of(scenario)
        told.switches = [switch for switch in told.switches if switch.name != LEAF]
        for switch in told.switches:
            switch.ports = [peer for peer in switch.ports if peer != LEAF]
            switch.chips = switch.chips[: len(switch.ports)]
        return told

    monkeypatch.setattr("hopsight_lab.sim.simulation.topology_as_told", as_told)
    first, second, _ = UNCOVERED["no mirror"]
    fields = NO_EGRESS | {"mistakes": [{"kind": "hosts_swapped", "name": "host-0-0-0", "other": "host-0-0-1"}]}
    fields |= {"unmirrored": [LEAF]}
    assert heard(3, *in_spells(first), **fields) == heard(3, *in_spells(second), **fields)


def test_egress_copies_do_tell_a_tor_from_its_host() -> None:
    """This shows that the digest tells a difference where there is one."""
    first, second, _ = UNCOVERED["the way to a host"]
    assert heard(3, *in_spells(first))[0] != heard(3, *in_spells(second))[0]
