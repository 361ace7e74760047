"""Cut-through switches pass a damaged frame on, so it is dropped beyond the switch that damaged it."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
BIT_ERRORS = {"at": 0, "kind": "loss", "switch": "tor-0-1", "direction": "up", "stage": "ingress", "per_bytes": 1500}


@pytest.mark.parametrize(
    ("cut_through", "rate"),
    [
        pytest.param(["tor-*", "leaf-*"], 0.3, id="they die at the spines"),
        pytest.param(["*"], 0.024, id="0.1% of them die at the probers"),
    ],
)
def test_a_tor_that_damages_replies_is_named_and_no_switch_that_passes_them_on(cut_through: list[str], rate: float):
    events = [{"at": 0, "kind": "cut_through", "switch": switches} for switches in cut_through]
    events.append(BIT_ERRORS | {"rate": rate, "within": 5})
    fields = {"duration": 5, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": {"mirror_loss": 0.002}}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run()
    assert {alert.switch for alert in record.claims} == {"tor-0-1"}
    assert not [str(problem) for problem in findings_of(record).problems]
