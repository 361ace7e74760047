"""The owner of a pod's cell and of a spine's fails, just as a switch in each begins to lose packets."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
SWITCHES, OWNER = ["spine-0-0", "tor-1-1"], "analyzer-1"
FAILS_AT, FAILS_FOR = 7, 7  # both holders are warm by then


@pytest.mark.parametrize(
    ("kind", "failing"), [("kill", [OWNER]), ("pause", [OWNER]), ("cut", [OWNER]), ("kill", [OWNER, "analyzer-0"])]
)
def test_each_fault_is_paged_once_and_in_time(kind: str, failing: list[str]) -> None:
    events = [{"kind": kind, "process": name, "at": FAILS_AT, "for": FAILS_FOR} for name in failing]
    fault = {"kind": "loss", "rate": 0.001, "direction": "down", "at": FAILS_AT - 0.3}
    events += [fault | {"switch": switch} for switch in SWITCHES]
    fields = {"duration": 17, "fabric": FABRIC, "probing": {"cell_size": 1}, "events": events}
    simulation, owners, holders = Simulation(Scenario.model_validate(fields)), {}, {}
    cells = [simulation.site.cells.of_switch[simulation.site.fabric.number[switch]] for switch in SWITCHES]

    def note_owners(at: float, _: object) -> None:
        nodes = simulation.localizers.items()
        owners[at] = {name for name, node in nodes for cell in cells if cell in node.owned()}
        holders[at] = {name for name, node in nodes if cells[0] in node.cells}

    record = simulation.run(note_owners)
    findings = findings_of(record, CAMPAIGN_CHECKS)
    assert owners[FAILS_AT - 1] == owners[max(owners)] == {OWNER} and holders[FAILS_AT - 1] >= set(failing)
    assert kind != "kill" or not any(OWNER in names for at, names in owners.items() if 17 <= at <= 22), "it is cold"
    assert sorted(alert.switch for alert in record.firing) == SWITCHES
    assert max(timing.seconds for timing in findings.timings) <= 10 and not findings.problems
