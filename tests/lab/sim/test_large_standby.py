"""A large fleet's standby reads and weighs its evidence less often than the owner. Here a small fabric's does too."""

import pytest

from hopsight.plan.site import Site
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
OWNER, FAILS_AT = "analyzer-1", 7.13  # both holders are warm by then
PAGED_BEFORE, BEING_TRIED = "tor-1-0", "tor-1-1"


@pytest.mark.parametrize(("kind", "most_s"), [("kill", 0.25), ("pause", 0.75), ("cut", 0.75)])
def test_a_standby_takes_over_within_a_second_and_pages_each_fault_once(monkeypatch, kind: str, most_s: float) -> None:
    monkeypatch.setattr(Site, "batching", 2)
    fault = {"kind": "loss", "rate": 0.001, "direction": "down"}
    events = [fault | {"switch": PAGED_BEFORE, "at": 2}, fault | {"switch": BEING_TRIED, "at": FAILS_AT - 0.6}]
    events.append({"kind": kind, "process": OWNER, "at": FAILS_AT, "for": 5})
    fields = {"duration": 14, "fabric": FABRIC, "probing": {"cell_size": 1}, "events": events}
    simulation, owners = Simulation(Scenario.model_validate(fields)), {}

    def note_owners(at: float, _: object) -> None:
        owners[at] = {(cell, name) for name, node in simulation.localizers.items() for cell in node.owned()}

    record = simulation.run(note_owners)
    findings = findings_of(record, CAMPAIGN_CHECKS)
    lost = {cell for cell, name in owners[int(FAILS_AT)] if name == OWNER}
    taken = {at: {cell for cell, name in pairs if name != OWNER} for at, pairs in owners.items() if at > FAILS_AT}
    assert simulation.site.cells.of_switch[simulation.site.fabric.number[BEING_TRIED]] in lost
    assert min(at for at, cells in taken.items() if cells >= lost) - FAILS_AT <= most_s
    assert [alert.switch for alert in record.firing] == [PAGED_BEFORE, BEING_TRIED]
    assert max(timing.seconds for timing in findings.timings) <= 5 and not findings.problems
