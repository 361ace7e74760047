"""A busy prober whose core has time for only four fifths of what `healthy` needs."""

from hopsight.plan.rates import lean_pace
from hopsight.prober.pacer import BusyPacer
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 16, "tors_per_pod": 20, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
FAULTY, RACKS = ("tor-0-3", "tor-15-3"), 320


def test_many_of_its_racks_stay_healthy_and_a_fault_among_the_others_is_paged_too(monkeypatch) -> None:
    events = [{"kind": "loss", "switch": name, "at": 6, "rate": 0.001, "direction": "down"} for name in FAULTY]
    fields = {"duration": 16, "fabric": FABRIC, "cluster": {"probers": 1}, "noise": {"loss": 5e-6}, "events": events}
    review = BusyPacer.review

    def review_at_its_limit(pacer: BusyPacer, *_: float) -> None:
        review(pacer, 0.0, 1.3)
        pacer.pace = 0.8 * lean_pace(simulation.site.rates)

    monkeypatch.setattr(BusyPacer, "review", review_at_its_limit)
    simulation = Simulation(Scenario.model_validate(fields))
    record = simulation.run(until=16)
    healthy = [RACKS - sum(name.startswith("tor") for name in each.not_healthy) for each in record.coverage[-3:]]
    assert min(healthy) > 0.4 * RACKS
    assert sorted(alert.switch for alert in record.firing) == [*FAULTY]
    assert all(timing.seconds < 10 for timing in findings_of(record, CAMPAIGN_CHECKS).timings)
