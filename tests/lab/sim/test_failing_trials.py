"""An exception that one suspect always raises."""

import pytest
from false_statements import with_events

from hopsight.localizer import node
from hopsight.localizer.alerts.alerting import Alerting
from hopsight.localizer.search.trials import Trials
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}


@pytest.mark.truth.with_args(with_events({"at": 2, "kind": "flaky", "process": "analyzer-0"}))
@pytest.mark.parametrize(("owner", "step"), [(Trials, "_weigh"), (Alerting, "_tell")], ids=["weighing", "wording"])
def test_a_trial_that_keeps_failing_holds_no_other_page_and_pages_as_blind(
    monkeypatch: pytest.MonkeyPatch, owner: type, step: str
) -> None:
    faults = {"tor-1-1": {"at": 2, "rate": 0.05}, "tor-0-1": {"at": 4, "rate": 0.001}}
    events = [{"kind": "loss", "switch": switch, "direction": "down"} | fault for switch, fault in faults.items()]
    fields = {"seed": 5, "duration": 14, "fabric": FABRIC, "probing": {"headroom": 1}, "events": events}
    run, real = Simulation(Scenario.model_validate(fields)), getattr(owner, step)

    def failing(self, trial, *arguments):
        if trial.node == run.site.fabric.number["tor-1-1"]:
            raise IndexError
        return real(self, trial, *arguments)

    monkeypatch.setattr(owner, step, failing)
    monkeypatch.setattr(node.log, "exception", lambda *_, **__: None)
    for localizer in run.localizers.values():
        localizer._survives_errors = True
    record = run.run()
    assert [(alert.switch, alert.seen_at < 14) for alert in record.firing] == [("tor-0-1", True)]
    late = [reading for reading in record.coverage if 12 <= reading.seen_at <= 14]
    assert late and all("tor-1-1" in it.not_healthy and ("blind", "") in it.notices for it in late)
