"""Mirrors that are dark for most of each second, as when their analyzer is paused again and again."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TORS = "tor-0-0", "tor-0-2", "tor-1-1"


def test_loss_that_never_pages_does_not_page_for_taking_its_copies_too() -> None:
    eats = {"at": 1, "kind": "loss", "rate": 0.0002, "direction": "down", "eats_mirror": True, "expect": "either"}
    events = [eats | {"switch": tor} for tor in TORS]
    events += [{"at": at, "for": 0.8, "kind": "mirror_off", "switch": tor} for at in range(2, 14) for tor in TORS]
    fields = {"seed": 6100002, "duration": 14, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    findings = findings_of(Simulation(Scenario.model_validate(fields | {"events": events})).run())
    assert not findings.false_alerts
    assert not [str(problem) for problem in findings.problems if problem.check == "no_needless_pages"]
