"""A switch has one alert. One for a port or a chip must not hide a fault elsewhere in the switch."""

from added_details import without_added_details

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
HOST = "host-0-1-3"
PORT = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.05, "direction": "up", "peer": HOST}
RACK = {"at": 4, "kind": "loss", "switch": "tor-0-1", "rate": 0.002, "direction": "down", "stage": "egress"}


def parts_named(
    duration: float, *events: dict, seed: int = 1, **fabric: object
) -> list[tuple[float, str | int | None]]:
    """When the faulty switch's alert was written, and the peer or chip that it named."""
    fields = {
        "seed": seed,
        "duration": duration,
        "fabric": FABRIC | fabric,
        "cluster": {"analyzers": 1},
        "noise": NOISE,
    }
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    simulation.run()
    told = [(at - ZERO, event) for at, event in simulation.ledger.alerts if event.switch == events[0]["switch"]]
    assert all(event.state != "resolved" for _, event in told)
    news = without_added_details([event for _, event in told])
    return [(at, event.peer or event.chip) for at, event in told if event in news]


def test_a_ports_alert_names_the_whole_switch_for_as_long_as_its_rack_loses_too() -> None:
    (_, first), (widened_at, wide), (narrowed_at, last) = parts_named(30, PORT, RACK | {"for": 10})
    assert (first, wide, last) == (HOST, None, HOST)
    assert 4 < widened_at < 14 < narrowed_at


def test_a_whole_switchs_alert_does_not_end_up_on_a_louder_port() -> None:
    assert parts_named(14, PORT | {"at": 4}, RACK | {"at": 0})[-1][1] is None


def test_a_ports_alert_stays_narrow_beside_the_losses_of_a_leaf_and_of_stalled_hosts() -> None:
    stall = {"at": 4, "kind": "host_stall", "rack": "tor-0-1", "share": 0.3, "delay_ms": [0, 50], "drop": 0.01}
    assert {part for _, part in parts_named(12, PORT, RACK | {"switch": "leaf-0-0"}, stall)} == {HOST}


def test_a_chips_alert_does_not_hide_quiet_loss_on_the_whole_switch() -> None:
    chip = {"at": 0, "kind": "loss", "switch": "spine-0-1", "chip": 1, "rate": 0.05}
    whole = RACK | {"switch": "spine-0-1", "stage": "ingress", "rate": 0.001}
    for seed in range(1, 7):  # now and then it is found by luck
        assert parts_named(14, chip, whole, seed=seed, spine_chips=2, pods=4, tors_per_pod=2)[-1][1] is None


def test_a_chips_alert_stays_narrow_beside_the_losses_of_the_switches_above() -> None:
    chip = {"at": 0, "kind": "loss", "switch": "spine-0-1", "chip": 1, "rate": 0.05}
    above = RACK | {"at": 2, "switch": "border-0"}, RACK | {"at": 2, "switch": "border-1", "peer": "spine-0-1"}
    assert {part for _, part in parts_named(10, chip, *above, spine_chips=2, pods=4, tors_per_pod=2)} == {1}


def test_a_dead_links_alert_does_not_read_milder_for_a_second_fault() -> None:
    link = PORT | {"rate": 1, "peer": "leaf-0-0", "stage": "ingress", "direction": "down", "for": 16}
    whole = {"at": 6, "kind": "loss", "switch": "tor-0-1", "rate": 0.02}
    fields = {"duration": 28, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": [link, whole]}
    simulation = Simulation(Scenario.model_validate(fields))
    simulation.run()
    told = [(at - ZERO, event) for at, event in simulation.ledger.alerts if event.switch == "tor-0-1"]
    assert any(event.peer is None for at, event in told if at < 16)
    assert all(max(part.share_lost for part in event.all_parts) > 1 / 4 for at, event in told if at < 16)
    assert told[-1][1].loss.estimate < 4 * 0.02


def test_a_loud_uplinks_alert_does_not_hide_loss_on_its_whole_tor() -> None:
    link = {"at": 1, "kind": "loss", "switch": "tor-1-0", "peer": "leaf-1-0", "rate": 0.3}
    for rate in (0.002, 0.01, 0.03):
        whole = {"at": 8, "kind": "loss", "switch": "tor-1-0", "direction": "up", "rate": rate}
        named_in_time = [part for at, part in parts_named(18, link, whole) if at < 18]
        assert None in named_in_time
