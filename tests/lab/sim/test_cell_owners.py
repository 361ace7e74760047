"""The owner of a cell fails just as one of its switches begins to lose packets."""

import pytest

from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight.lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
FAILS_AT = 8  # when both holders are warm


def survives(switch: str, kind: str, failing: list[int]) -> None:
    """`failing` are the analyzers whose machines fail. They must be the cell's first holders."""
    events = [{"kind": kind, "process": f"analyzer-{number}", "at": FAILS_AT, "for": 6} for number in failing]
    events += [{"kind": "loss", "switch": switch, "rate": 0.001, "direction": "down", "at": FAILS_AT - 0.3}]
    fields = {"duration": 25, "fabric": FABRIC, "cluster": {"analyzers": 4}, "probing": {"cell_size": 1}}
    simulation, owners = Simulation(Scenario.model_validate(fields | {"events": events})), {}
    cell, names = (
        simulation.site.cells.of_switch[simulation.site.fabric.number[switch]],
        [e["process"] for e in events[:-1]],
    )

    def note_owners(at: float, _: object) -> None:
        owners[at] = [name for name, node in simulation.localizers.items() if cell in node.owned()]
        assert at != FAILS_AT - 1 or all(cell in simulation.localizers[name].cells for name in names)

    record = simulation.run(note_owners)
    findings = findings_of(record, CAMPAIGN_CHECKS)
    assert owners[FAILS_AT - 1] == owners[max(owners)] == names[:1]
    assert [alert.switch for alert in record.firing] == [switch] and findings.timings[0].seconds <= 10
    assert not findings.problems


@pytest.mark.parametrize("kind", ["kill", "pause", "cut"])
@pytest.mark.parametrize(("switch", "owner"), [("tor-0-1", 3), ("spine-1-0", 2)])
def test_the_fault_is_paged_once_and_in_time_and_the_owner_gets_its_cell_back(
    switch: str, owner: int, kind: str
) -> None:
    survives(switch, kind, [owner])


@pytest.mark.parametrize(("switch", "holders", "kind"), [("tor-0-1", [3, 0], "kill"), ("spine-1-0", [2, 3], "pause")])
def test_and_so_it_is_when_both_holders_fail_together(switch: str, holders: list[int], kind: str) -> None:
    survives(switch, kind, holders)
