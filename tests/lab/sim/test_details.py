"""An alert says which traffic its fault spares, and nothing that was not shown."""

import pytest

from hopsight.base.records import AlertEvent
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01}
PLAIN = {"kind": "loss", "direction": "any", "traffic_class": None, "large_packets": False, "peer": None, "chip": None}
# Each run has several faults, far enough apart not to meet. Beside each is what its alert must say beyond PLAIN.
CASES = {
    "directions": [
        ({"switch": "leaf-0-0", "direction": "down"}, {"direction": "down"}),
        ({"switch": "leaf-1-1", "direction": "across"}, {"direction": "across"}),
        ({"switch": "spine-2-0", "direction": "up", "stage": "egress"}, {"direction": "up"}),
    ],
    "at the ends": [
        ({"switch": "tor-0-0", "direction": "up"}, {"direction": "up"}),
        ({"switch": "tor-1-0", "direction": "down", "stage": "egress"}, {"direction": "down"}),
        ({"switch": "border-0", "direction": "down"}, {"direction": "down"}),
    ],
    "class and size": [
        ({"switch": "leaf-0-0", "queue": "storage"}, {"traffic_class": "storage"}),
        ({"switch": "leaf-1-1", "min_bytes": 1000}, {"large_packets": True}),
        ({"switch": "spine-2-0"}, {}),
    ],
    "parts": [
        ({"switch": "leaf-0-0", "peer": "tor-0-0"}, {"peer": "tor-0-0", "direction": "up"}),
        ({"switch": "tor-1-0", "peer": "host-1-0-2", "stage": "egress"}, {"peer": "host-1-0-2", "direction": "down"}),
    ],
}


def said(events: list[dict], **fabric: object) -> dict[str, list[AlertEvent]]:
    fields = {"seed": 1, "duration": 5, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {"classes": ["default", "storage"], "probing": {"headroom": 1}}
    events = [{"at": 0, "kind": "loss", "rate": 0.02} | event for event in events]
    simulation, found = Simulation(Scenario.model_validate(fields | {"events": events})), {}
    simulation.run()
    for _, event in simulation.ledger.alerts:
        found.setdefault(event.switch, []).append(event)
    return found


def details(event: AlertEvent) -> dict:
    return {name: value for name in PLAIN if (value := getattr(event, name)) != PLAIN[name]}


@pytest.mark.parametrize("case", CASES)
def test_an_alert_comes_to_say_all_that_is_true_and_never_more(case):
    found = said([fault for fault, _ in CASES[case]])
    assert {switch: details(events[-1]) for switch, events in found.items()} == {
        fault["switch"]: expected for fault, expected in CASES[case]
    }
    for fault, expected in CASES[case]:
        assert all(details(event).items() <= expected.items() for event in found[fault["switch"]])


def test_east_west_loss_on_a_chips_only_link_is_said_to_go_neither_up_nor_down():
    events = said([{"switch": "spine-0-0", "direction": "across", "chip": 1}], spine_chips=2)["spine-0-0"]
    assert all(event.chip in (None, 1) and event.peer in (None, "leaf-0-0") for event in events)
    assert {event.direction for event in events} <= {"any", "across"}
