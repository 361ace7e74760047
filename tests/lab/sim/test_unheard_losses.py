"""Most messages between a prober and its analyzer are lost or late. Its counts of probes get through far more often
than the news of its losses does."""

from known_bugs import assert_none

from hopsight.base.records import Reason
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.checks.coverage import overdue_never_healthy
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}


def test_no_overdue_fault_reads_healthy_and_sound_tors_do() -> None:
    flaky = {"at": 2, "for": 22, "kind": "flaky", "process": "analyzer-0", "rate": 0.99, "peers": "prober-*"}
    loss = {"kind": "loss", "rate": 0.001, "direction": "down", "stage": "egress", "min_bytes": 1000}
    events = [flaky, *(loss | {"at": 4 + number, "switch": f"tor-0-{number}"} for number in range(4))]
    fields = {"seed": 1, "duration": 24, "fabric": FABRIC, "cluster": {"analyzers": 1, "probers": 1}, "events": events}
    run, reasons = Simulation(Scenario.model_validate(fields)), set()
    sound = run.site.fabric.number["tor-1-0"]
    record = run.run(lambda at, picture: reasons.update([picture.reasons[sound]] if 5 <= at <= 24 else []))
    assert_none(problems_in(record, [overdue_never_healthy]))
    assert Reason.watched in reasons and Reason.loss_not_located not in reasons  # at times too few probes are heard of
