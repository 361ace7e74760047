"""A fault that no probe can meet keeps its alert, though a second fault of its switch comes and goes."""

import pytest

from hopsight_lab.record.record import Alert
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
WHOLE = {"kind": "loss", "switch": "tor-0-1", "rate": 0.02}
UPLINK = WHOLE | {"peer": "leaf-0-0", "stage": "egress"}
TO_HOSTS = WHOLE | {"direction": "down", "stage": "egress", "eats_mirror": True}
SHUT = {"kind": "link_down", "switch": "leaf-0-0", "peer": "tor-0-1"}
RESTART = {"at": 23, "for": 1, "kind": "kill", "process": "analyzer-0"}
CASES = {  # the first fault, what keeps probes from it, and the second
    "a shut link": (UPLINK, SHUT, WHOLE),
    "a link that drops on the way in": (UPLINK | {"stage": "ingress"}, SHUT, WHOLE),  # only the ToR can name this
    "a host that is off": (
        TO_HOSTS | {"peer": "host-0-1-2", "rate": 0.05},
        {"kind": "host_off", "host": "host-0-1-2"},
        WHOLE,
    ),
    "a rack that is off": (
        TO_HOSTS | {"eats_mirror": False, "stage": "ingress", "min_bytes": 1470},
        {"kind": "host_off", "rack": "tor-0-1"},
        UPLINK,
    ),
}


def alerts_in(seconds: float, events: list[dict], monkeypatch: pytest.MonkeyPatch) -> list[Alert]:
    fields = {"seed": 1, "duration": seconds, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    monkeypatch.setattr(simulation, "_length_s", lambda: seconds)
    alerts = simulation.run().alerts
    assert {alert.switch for alert in alerts} == {"tor-0-1"}
    assert alerts[0].seen_at < 7
    return alerts


def all_clears(seconds: float, events: list[dict], monkeypatch: pytest.MonkeyPatch) -> list[float]:
    return [alert.seen_at for alert in alerts_in(seconds, events, monkeypatch) if alert.state == "resolved"]


@pytest.mark.parametrize("case", CASES)
def test_an_all_clear_waits_until_the_faulty_part_is_back_in_use(case: str, monkeypatch: pytest.MonkeyPatch) -> None:
    first, change, second = CASES[case]
    events = [first | {"at": 2, "for": 60}, change | {"at": 7, "for": 57}, second | {"at": 20, "for": 5}]
    (at,) = all_clears(105, events, monkeypatch)
    assert at > 64, "an all-clear while the fault lasts"


@pytest.mark.parametrize("case", CASES)
def test_a_new_localizer_waits_too(case: str, monkeypatch: pytest.MonkeyPatch) -> None:
    first, change, second = CASES[case]
    events = [first | {"at": 2}, change | {"at": 7}, second | {"at": 20, "for": 12}, RESTART]
    assert not all_clears(72, events, monkeypatch), "an all-clear while the fault lasts"


def test_a_mended_link_leaves_the_alert_beside_one_that_is_out_of_use(monkeypatch: pytest.MonkeyPatch) -> None:
    port, off, _ = CASES["a host that is off"]
    second = port | {"at": 7, "for": 12, "peer": "host-0-1-5", "rate": 0.2}
    alerts = alerts_in(66, [port | {"at": 2}, off | {"at": 14}, second], monkeypatch)
    assert "host-0-1-5" in [alert.peer for alert in alerts]
    assert (alerts[-1].state, alerts[-1].peer) == ("updated", "host-0-1-2"), "it still names the mended link"
