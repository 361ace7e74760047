"""Prints a scenario in which the machine that owns a cell fails just as a fault begins in that cell.

    python benchmarks/cell_owners.py SCENARIO > owners.yaml
    hopsight drill owners.yaml --out RECORD
    python benchmarks/cell_owners.py RECORD      # how soon each failure's fault was paged, and the slowest of all

The given scenario keeps its faults and conditions. Its own process failures give way to six, evenly spread: the owner
of a pod's cell is killed, paused and cut off, and then the owner of a spine's.
"""

import argparse
import math
import random
from itertools import product
from pathlib import Path

import yaml

from hopsight.base.config import localizer_name
from hopsight.cluster.holders import machine_of
from hopsight.localizer.cells.placement import homes
from hopsight.topology.cells import divide
from hopsight.topology.graph import build_graph
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record import files
from hopsight_lab.record.reading import read_rows
from hopsight_lab.scenario.schema import ProcessFailure, Scenario, load_scenario

FIRST_AT_S, FAILURE_LASTS_S, FAULT_LASTS_S = 12, 6, 15
SLOWEST_SHOWN = 4


def with_failing_owners(scenario: Scenario, kinds: list[str]) -> Scenario:
    fabric, chance = build_fabric(topology_of(scenario)), random.Random(scenario.seed)
    cells = divide(fabric, build_graph(fabric)[0], scenario.probing.cell_size)
    analyzers = [f"analyzer-{number}" for number in range(scenario.cluster.analyzers)]
    holders = homes(len(cells), [localizer_name(*each) for each in product(analyzers, range(scenario.localizers_each))])
    fields = scenario.model_dump(mode="json", exclude_unset=True)
    pairs = zip(fields["events"], scenario.events, strict=True)
    events = [written for written, event in pairs if not isinstance(event, ProcessFailure)]
    taken = {event.get(field) for event in events for field in ("switch", "peer", "rack")}
    gap_s = (scenario.duration - FIRST_AT_S - FAULT_LASTS_S) / (2 * len(kinds) - 1)
    for turn, (tier, kind) in enumerate(product(("tor", "spine"), kinds)):
        switch = chance.choice([name for name in scenario.fabric.matching(f"{tier}-*") if name not in taken])
        taken.add(switch)
        at, owner = round(FIRST_AT_S + turn * gap_s, 1), holders[cells.of_switch[fabric.number[switch]]][0]
        fault = {"switch": switch, "rate": 0.001, "direction": chance.choice(["down", "up"])}
        events.append({"at": at, "for": FAILURE_LASTS_S, "kind": kind, "process": machine_of(owner)})
        events.append({"at": at, "for": FAULT_LASTS_S, "kind": "loss"} | fault)
    events.sort(key=lambda event: event["at"])
    return Scenario.model_validate(fields | {"name": f"{scenario.name}-owners", "events": events})


def print_times(folder: Path) -> None:
    """The drill's own checks say whether each page was right."""
    events, took = yaml.safe_load((folder / files.SCENARIO).read_text())["events"], {}
    pages = [a for a in read_rows(folder / files.ALERTS) if a["severity"] == "critical" and a["state"] != "resolved"]
    for row in read_rows(folder / files.EVENTS):
        if (event := events[row["index"]])["kind"] == "loss":
            own = (a["seen_at"] - row["started_at"] for a in pages if event["switch"] in (a["switch"], a.get("peer")))
            took[row["index"]] = min((seconds for seconds in own if seconds > 0), default=math.inf)
    for index, event in enumerate(events):
        if "process" in event:
            print(f"{event['kind']} at {event['at']}, {events[index + 1]['switch']}: {took[index + 1]:.1f} s")
    for index in sorted(took, key=took.__getitem__)[-SLOWEST_SHOWN:]:
        print(f"{took[index]:.1f} s:", *(f"{name}={value}" for name, value in events[index].items() if name != "kind"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--kinds", default="kill,pause,cut", help="`hopsight fleet` cannot carry out a cut by itself")
    parser.add_argument("--set", default="{}", help="fields to replace, as YAML: '{probing: {cell_size: 120}}'")
    arguments = parser.parse_args()
    if arguments.scenario.is_dir():
        return print_times(arguments.scenario)
    fields = load_scenario(arguments.scenario).model_dump(mode="json", exclude_unset=True)
    fields |= yaml.safe_load(arguments.set)
    fields["events"] = [event for event in fields["events"] if event["at"] <= fields["duration"] - FAULT_LASTS_S]
    scenario = Scenario.model_validate(fields)
    print(with_failing_owners(scenario, arguments.kinds.split(",")).as_yaml(), end="")


if __name__ == "__main__":
    main()
