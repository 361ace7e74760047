"""Details of a right alert, where the probes that would show them are scarce or cannot be placed."""

from hopsight_lab.record.record import Alert
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.004, "mirror_delay_ms": [5, 800]}
TOR = "tor-0-0"


def claims_for_tor(duration: float, *events: dict) -> list[Alert]:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return [alert for alert in Simulation(Scenario.model_validate(fields)).run().claims if alert.switch == TOR]


def test_a_tors_rate_is_right_though_its_hosts_never_answer_and_its_copies_are_interleaved() -> None:
    firewall = {"at": 0, "kind": "host_firewall", "rack": "tor-*", "icmp": False}
    copies = {"at": 0, "kind": "interleaved_copies", "switch": "*"}
    loss = {"at": 1, "kind": "loss", "switch": TOR, "rate": 0.08, "direction": "down", "stage": "egress"}
    assert any(alert.loss > 0.02 for alert in claims_for_tor(12, firewall, copies, loss)), "its rate is not told"


def test_a_bundle_is_named_whose_member_takes_only_the_largest_packets_on_their_way_up() -> None:
    scenario = draw_scenario("bundles", 62000003)
    scenario.duration, scenario.events = 13, [scenario.events[5]]
    assert Simulation(scenario).run().claims[-1].peer, "its link is not named"
