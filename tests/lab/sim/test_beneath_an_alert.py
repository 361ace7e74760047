"""A ToR whose alert names a host's port: drains go by what the rest of it is shown to be."""

from itertools import groupby

import pytest

from hopsight.base.records import Reason
from hopsight.localizer.coverage.survey import Surveyor
from hopsight.status.wording import UNLOCATED, describe_fault
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
TOR, ENDS_AT = {"at": 0, "switch": "tor-0-0"}, 24
PORT = TOR | {"kind": "loss", "peer": "host-0-0-1", "direction": "down", "stage": "egress", "rate": 0.05}
UPLINK = TOR | {"at": 12, "kind": "loss", "peer": "leaf-0-1", "direction": "up", "stage": "egress"}
SPRAYS_WITHOUT_LOOPBACKS = TOR | {"kind": "decap_limit", "per_second": 0}, TOR | {"kind": "rebalance"}


def healthy_share(monkeypatch: pytest.MonkeyPatch, *events: dict) -> float:
    """The share of the views in the last 8 s in which the rest of the ToR is healthy."""
    report, own = Surveyor.report, []

    def noting(surveyor: Surveyor, *arguments):
        view, tor = report(surveyor, *arguments), surveyor._site.fabric.number[TOR["switch"]]
        if ENDS_AT - 8 < arguments[-1] - ZERO < ENDS_AT and view.reasons[tor] == Reason.alert_open:
            own.append(view.own_reasons[tor])
        return view

    monkeypatch.setattr(Surveyor, "report", noting)
    fields = {"duration": ENDS_AT, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [PORT, *events]}
    Simulation(Scenario.model_validate(fields)).run(until=ENDS_AT)
    return own.count(Reason.watched) / len(own)


def test_the_rest_is_healthy_if_nothing_else_is_wrong(monkeypatch: pytest.MonkeyPatch) -> None:
    assert healthy_share(monkeypatch) > 0.9


@pytest.mark.parametrize("rate", [0.02, 0.005])
def test_the_rest_of_a_tor_is_never_healthy_while_an_uplink_loses_what_no_alert_can_name(
    monkeypatch: pytest.MonkeyPatch, rate: float
) -> None:
    assert healthy_share(monkeypatch, *SPRAYS_WITHOUT_LOOPBACKS, UPLINK | {"rate": rate}) == 0


def test_the_alert_says_that_more_is_lost_than_it_names_for_as_long_as_that_is_so() -> None:
    """The localizer that said so is killed meanwhile."""
    restart = {"at": 14, "for": 1, "kind": "kill", "process": "analyzer-0"}
    events = [PORT, *SPRAYS_WITHOUT_LOOPBACKS, UPLINK | {"at": 5, "for": 19, "rate": 0.02}, restart]
    fields = {"duration": 40, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    (simulation := Simulation(Scenario.model_validate(fields))).run(until=40)
    told = simulation.ledger.alerts
    changes = [next(same) for _, same in groupby(told, lambda each: each[1].has_unlocated_loss)]
    _, (said_at, said), (ended_at, _) = changes
    assert 5 < said_at - ZERO < 15 and 24 < ended_at - ZERO < 39
    assert describe_fault(said).endswith(UNLOCATED) and said.peer == PORT["peer"]
    assert {event.page for _, event in told} == {1}
