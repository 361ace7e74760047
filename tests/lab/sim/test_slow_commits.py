"""Each commit of a batch takes most of a baseline round, as with slow disks under the stores."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import nodes
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation
from tests.lab.sim.test_controls import FABRIC, IN_EFFECT_S, PAUSE, RESUME, run

__all__ = ["run"]


def slow_down(monkeypatch, commit_s: float) -> None:
    ask = nodes.SimulatedLedgerClient.ask

    def ask_slowly(client: nodes.SimulatedLedgerClient, method: str, *args: object, **options: object) -> None:
        with monkeypatch.context() as patch:
            if method == "commit_intent":
                patch.setattr(nodes, "LEDGER_CALL_S", (0.7 * commit_s, 1.3 * commit_s))
            ask(client, method, *args, **options)

    monkeypatch.setattr(nodes.SimulatedLedgerClient, "ask", ask_slowly)


@pytest.mark.parametrize("commit_s", [0.3, 0.5])
def test_switches_stay_healthy_and_a_slight_loss_is_paged_in_time(monkeypatch, commit_s):
    slow_down(monkeypatch, commit_s)
    fault = {"at": 20, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "down"}
    simulation = Simulation(Scenario.model_validate({"duration": 31, "fabric": FABRIC, "events": [fault]}))
    reports = {}
    findings = findings_of(simulation.run(lambda at, picture: reports.update({at: picture.report()}), until=31))
    assert all(report.healthy == report.switches for at, report in reports.items() if 15 <= at < 20)
    assert not findings.false_alerts and not [str(timing) for timing in findings.timings if timing.late]


def test_a_pause_still_stops_every_probe_in_time(monkeypatch, run):
    slow_down(monkeypatch, 0.4)
    done = run(14, {6: PAUSE, 11: RESUME})
    assert done.count(5, 6) and not done.count(6 + IN_EFFECT_S, 11) and done.count(12, 14)
