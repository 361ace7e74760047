"""Two of three analyzers fail together, as the promises allow."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}


def test_the_third_localizer_does_not_begin_from_nothing():
    """The two localizers that come back do not replace it with their own empty evidence either."""
    failures = [{"kind": "kill", "process": f"analyzer-{number}", "at": 9, "for": 6} for number in (0, 1)]
    fields = {"duration": 20, "fabric": FABRIC, "cluster": {"analyzers": 3}, "events": failures}
    readings = Simulation(Scenario.model_validate(fields)).run(until=20).coverage
    unwatched = [each.seen_at for each in readings if 9 <= each.seen_at <= 20 and (each.partial or each.unobserved)]
    assert not unwatched
