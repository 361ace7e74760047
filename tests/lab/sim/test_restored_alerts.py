"""The ledger goes back to a backup that holds an alert as open. Only one that stands is paged anew."""

import math
from typing import NamedTuple

import pytest

from hopsight.base.records import AlertEvent, Loss
from hopsight.localizer.alerts.alerting import RESOLVED_BEFORE
from hopsight.status.coverage import Picture
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
RESTORED_AT = 4


class Told(NamedTuple):
    stands_after_s: float
    events: list[tuple[float, AlertEvent]]  # with the seconds since the restore


def restore(
    switch: str, duration: float, *events: dict, seed: int = 1, rate: float = 0.001, knew: bool = False
) -> Told:
    """With `knew`, the localizers have read the alert's resolution, which the backup lacks."""
    fields = {"seed": seed, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    loss = Loss(estimate=rate, low=rate / 2, high=rate * 2, lost=9, of=round(9 / rate))
    fired = AlertEvent(switch=switch, seq=1, state="firing", kind="loss", direction="down", at=1, loss=loss)
    latest, stood_at = simulation.ledger._latest, []
    if knew:
        latest[switch] = fired.model_copy(update={"seq": 2, "state": "resolved", "at": 2})

    def watch(at: float, picture: Picture) -> None:
        if at == RESTORED_AT:
            latest[switch] = fired
        if at > RESTORED_AT and switch in picture.standing:
            stood_at.append(at - RESTORED_AT)

    simulation.run(watch)
    told = [(at - ZERO - RESTORED_AT, event) for at, event in simulation.ledger.alerts if event.switch == switch]
    return Told(min(stood_at, default=math.inf), told)


def loss_at(switch: str, rate: float = 0.001) -> dict:
    return {"at": RESTORED_AT - 0.2, "kind": "loss", "switch": switch, "rate": rate, "direction": "down"}


def test_one_that_was_mended_never_stands_and_resolves() -> None:
    told = restore("tor-0-1", 45)
    assert (told.stands_after_s, [event.state for _, event in told.events]) == (math.inf, ["resolved"])


@pytest.mark.parametrize("switch", ["tor-0-1", "spine-0-1"])
@pytest.mark.parametrize("rate", [0.001, 0.2])
def test_one_whose_fault_goes_on_stands_in_time_to_page(switch: str, rate: float) -> None:
    """The api node looks once a second."""
    told = restore(switch, 14, loss_at(switch), rate=rate)
    assert told.stands_after_s < 9
    assert all(event.state != "resolved" for _, event in told.events)


def test_one_whose_switch_shows_nothing_stands_in_time_to_page() -> None:
    assert restore("leaf-0-1", 14, {"at": 0, "kind": "switch_off", "switch": "leaf-0-1", "for": 14}).stands_after_s < 9


def test_one_that_the_localizer_knows_was_resolved_is_resolved_again_at_once() -> None:
    told = restore("tor-0-1", 10, knew=True)
    ((after_s, event),) = told.events
    assert (told.stands_after_s, event.state, event.note) == (math.inf, "resolved", RESOLVED_BEFORE)
    assert after_s < 2


def test_a_fault_that_has_come_back_after_a_restored_alert_was_resolved_is_a_new_alert() -> None:
    told = restore("tor-0-1", 14, loss_at("tor-0-1"), knew=True)
    assert [event.state for after_s, event in told.events if after_s < 10][:2] == ["resolved", "firing"]
