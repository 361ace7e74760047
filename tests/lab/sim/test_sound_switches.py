"""Settings in which a sound switch was once paged."""

from itertools import permutations
from pathlib import Path

import pytest

from hopsight.topology.schema import Mirror
from hopsight_lab.network import clos
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 20}
NOISE = {"mirror_loss": 0.026, "mirror_delay_ms": [2, 100]}


def run(duration: float, *events: dict, **fabric: object) -> Record:
    fields = {"fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE, "seed": 1}
    return Simulation(Scenario.model_validate({"duration": duration, "events": events, **fields})).run()


def alerts(duration: float, *events: dict, **fabric: object) -> list[str]:
    return [str(alert) for alert in run(duration, *events, **fabric).alerts]


def test_stalled_racks_whose_mirrors_mend_page_nobody() -> None:
    scenario = load_scenario(Path(__file__).parent / "scenarios" / "stalled-racks-mirrors-mend.yaml")
    assert not Simulation(scenario).run().alerts


def test_tors_that_stop_ending_ip_in_ip_just_as_their_hosts_stall_are_not_named() -> None:
    refusal = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 0}
    stall = {"at": 0.5, "for": 5, "kind": "host_stall", "rack": "tor-*", "delay_ms": [500, 12000], "drop": 0.2}
    lossy = {"at": 2, "for": 3, "kind": "mirror_loss", "switch": "tor-*", "rate": 0.5}
    assert not alerts(6, stall, lossy, refusal, erspan=1, mirror_egress=False)


@pytest.mark.parametrize(("peer", "shut_s", "every_s"), [("spine-1-0", 0.1, 0.7), ("tor-0-1", 0.45, 1.3)])
def test_a_link_that_is_shut_for_moments_at_a_time_pages_nobody(peer: str, shut_s: float, every_s: float) -> None:
    """Routing goes round it, so only the loopbacks that are pinned to it die."""
    down = {"kind": "link_down", "switch": "leaf-0-1", "peer": peer, "for": shut_s}
    assert not alerts(9, *(down | {"at": 0.5 + every_s * turn} for turn in range(round(8.5 / every_s))))


def test_one_that_drops_everything_for_moments_at_a_time_does() -> None:
    loss = {"at": 0.5, "kind": "loss", "rate": 1, "stage": "egress", "every": 0.9, "active": 0.3}
    assert alerts(6, loss | {"switch": "leaf-0-1", "peer": "tor-0-1"})


def named(first: dict, second: dict) -> set[str]:
    """Each by a page that lists no other cause."""
    record = among_three(first, second)
    assert not any(alert.either for alert in record.alerts)
    return {alert.switch for alert in record.alerts}


def among_three(first: dict, second: dict) -> Record:
    """Where each leaf has three spines, and each ToR three leaves."""
    fabric = FABRIC | {"pods": 2, "leaves_per_pod": 3, "spines_per_plane": 3, "hosts_per_tor": 12, "spine_chips": 2}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    fields = {"duration": 7, "seed": 1, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": noise}
    return Simulation(Scenario.model_validate(fields | {"events": [first, second]})).run()


@pytest.mark.parametrize(
    ("fault", "off", "off_at"),
    [
        ({"kind": "switch_down", "switch": "spine-0-1"}, "spine-0-0", 4),
        ({"kind": "switch_down", "switch": "spine-0-1"}, "spine-0-0", 2),
        ({"kind": "loss", "switch": "leaf-0-1", "rate": 0.6, "eats_mirror": True}, "leaf-0-0", 0),
    ],
    ids=["after the other died", "just before", "long before the other became lossy"],
)
def test_a_switch_that_is_off_is_not_named_for_what_its_twin_loses(fault: dict, off: str, off_at: float) -> None:
    """No copy shows which of the two a lost routed probe was sent to."""
    assert named({"at": off_at, "kind": "switch_off", "switch": off}, fault | {"at": 2.5}) == {fault["switch"]}


def test_a_twin_that_dies_too_is_named() -> None:
    first, second = ({"at": 2 + 2 * number, "kind": "switch_down", "switch": f"spine-0-{number}"} for number in (0, 1))
    assert named(first, second) == {"spine-0-0", "spine-0-1"}


def test_a_switch_that_goes_off_in_the_moment_that_its_twin_dies_shares_one_true_page_with_it(causes_paged) -> None:
    for off, dead in permutations(["spine-0-0", "spine-0-1"]):
        events = {"at": 2.5, "kind": "switch_off", "switch": off}, {"at": 2.5, "kind": "switch_down", "switch": dead}
        assert causes_paged(among_three(*events)) == [{("fault", "spine-0-0", "spine-0-1")}]


def stop_at_once(first: str, spines: int, seed: int, duration: float = 8) -> tuple[set[str], set[str]]:
    """As spine-0-1 dies, spine-0-0 has the event `first`. Gives the switches that are paged alone, and those paged as a
    group."""
    fabric = FABRIC | {"pods": 2, "tors_per_pod": 3, "spines_per_plane": spines, "hosts_per_tor": 10}
    events = [
        {"at": 2.5, "kind": first, "switch": "spine-0-0"},
        {"at": 2.5, "kind": "switch_down", "switch": "spine-0-1"},
    ]
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    fields = {"duration": duration, "seed": seed, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": noise}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    claims = simulation.run().claims
    together = {switch for alert in claims if alert.is_of_group for switch in alert.suspects}
    assert not together or together == {switch for kind, switch in simulation.noticed if kind == "ambiguous_loss"}
    return {alert.switch for alert in claims if not alert.is_of_group}, together


@pytest.mark.parametrize(("spines", "seed"), [(2, 1), (3, 1), (3, 2)])
def test_where_nothing_shows_which_is_off_both_get_a_notice_and_neither_is_paged_alone(spines: int, seed: int) -> None:
    assert stop_at_once("switch_off", spines, seed) == (set(), {"spine-0-0", "spine-0-1"})


def test_twins_that_die_together_are_not_taken_to_be_off() -> None:
    assert any(stop_at_once("switch_down", 2, seed)[0] for seed in (1, 2))


def test_twins_that_die_together_are_both_paged() -> None:
    for seed in range(1, 5):
        assert stop_at_once("switch_down", 3, seed, duration=12.5)[0] == {"spine-0-0", "spine-0-1"}


@pytest.mark.parametrize(("off", "dead"), [*permutations(["spine-0-0", "spine-0-1"])])
def test_egress_copies_tell_which_of_the_two_it_was(off: str, dead: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """A port that is down makes none. The lab's borders and leaves make none towards a spine in any case."""
    monkeypatch.setattr(clos, "_mirror", lambda shape, tier: Mirror(erspan=shape.erspan, egress="all"))
    events = {"at": 2.5, "kind": "switch_off", "switch": off}, {"at": 2.5, "kind": "switch_down", "switch": dead}
    assert named(*events) == {dead}


def is_only_top_switch_named(loss: dict) -> bool:
    """Whether that loss is alerted in a fabric with one prober."""
    events, cluster = [{"at": 1, "direction": "down", "rate": 0.01} | loss], {"analyzers": 1, "probers": 1}
    fields = {"duration": 12, "seed": 1, "fabric": FABRIC | {"borders": 1}, "cluster": cluster, "events": events}
    return bool(Simulation(Scenario.model_validate(fields)).run().alerts)


def test_the_only_top_switch_is_not_named_for_the_only_probers_own_loss() -> None:
    assert not is_only_top_switch_named({"kind": "prober_loss", "prober": "prober-0"})


def test_the_only_top_switch_is_named_for_what_it_eats_on_its_way_in() -> None:
    assert is_only_top_switch_named({"kind": "loss", "switch": "border-0", "eats_mirror": True})


@pytest.mark.parametrize(
    ("event", "switches", "is_named"),
    [
        ({"kind": "switch_off"}, ["tor-0-1", "tor-0-2"], False),
        ({"kind": "switch_down"}, ["tor-0-1"], True),
        ({"kind": "loss", "rate": 1, "direction": "down", "stage": "egress"}, ["border-0"], True),
        ({"kind": "loss", "rate": 1, "direction": "down", "stage": "egress", "peer": "tor-0-1"}, ["border-0"], True),
    ],
    ids=["racks are off", "a ToR is dead", "a top switch drops all", "one of its ports does"],
)
def test_egress_copies_tell_racks_that_are_off_in_a_fabric_of_two_levels(event, switches, is_named, monkeypatch):
    """The top switches drop the probes for a rack that is off, and send on those for one that is dead."""
    monkeypatch.setattr(clos, "_mirror", lambda shape, tier: Mirror(erspan=shape.erspan, egress="all"))
    found = alerts(5, *(event | {"at": 1, "switch": switch} for switch in switches), levels=2)
    assert bool(found) == is_named
    assert all(switches[0] in alert and "unreachable" not in alert for alert in found)


@pytest.mark.parametrize("kind", ["switch_off", "switch_down"])
def test_without_egress_copies_the_page_says_that_the_tor_is_dead_or_off(kind: str, causes_paged) -> None:
    record = run(4, {"at": 1, "kind": kind, "switch": "tor-0-1"}, levels=2)
    assert causes_paged(record) == [
        {("fault", "tor-0-1"), ("switched_off", "tor-0-1"), ("link", "tor-0-1", "border-0", "border-1")}
    ]


def test_a_chip_that_drops_all_between_two_pods_is_not_taken_for_a_link_that_flaps() -> None:
    loss = {"kind": "loss", "switch": "spine-0-0", "rate": 1, "direction": "across", "stage": "egress", "chip": 1}
    assert alerts(11, loss | {"at": 1}, pods=2, spines_per_plane=2, spine_chips=2)


def test_a_leaf_whose_mirror_stops_just_as_its_last_spine_dies_is_not_named() -> None:
    events = [
        {"at": 1, "kind": "link_down", "switch": "leaf-0-0", "peer": "spine-0-0"},
        {"at": 6.8, "kind": "mirror_off", "switch": "leaf-0-0"},
        {"at": 7, "kind": "switch_down", "switch": "spine-0-1"},
    ]
    fabric = FABRIC | {"pods": 2, "tors_per_pod": 3, "spines_per_plane": 2, "hosts_per_tor": 12}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    fields = {"duration": 14, "fabric": fabric, "noise": noise, "events": events, "seed": 1}
    assert {alert.switch for alert in Simulation(Scenario.model_validate(fields)).run().firing} <= {"spine-0-1"}


def test_no_leaf_is_named_for_a_dead_borders_losses_just_after_the_spines_mirrors_mend() -> None:
    """The mirrors mend as the scenario ends. Until then the replies that the border took were last seen at the
    leaves."""
    events = [
        {"at": 0, "kind": "mirror_limit", "switch": "spine-*", "per_second": 3000, "burst": 1},
        {"at": 1, "kind": "switch_off", "switch": "border-0"},
        {"at": 6, "kind": "switch_down", "switch": "border-1"},
    ]
    fabric = FABRIC | {"pods": 2, "tors_per_pod": 3, "spines_per_plane": 2, "borders": 3, "hosts_per_tor": 12}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    fields = {"duration": 15, "fabric": fabric, "noise": noise, "events": events, "seed": 4}
    assert [alert.switch for alert in Simulation(Scenario.model_validate(fields)).run().firing] == ["border-1"]
