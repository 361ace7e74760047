"""A drill on separate machines, with a loopback address standing in for each."""

import random
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

from hopsight.base.config import split_address
from hopsight.base.inputs import BadInput, validate
from hopsight.topology.load import build_fabric
from hopsight_lab.fleet.growth import grown_scenario
from hopsight_lab.fleet.machine import Machine
from hopsight_lab.fleet.packing import TICK_S, pack, unpack
from hopsight_lab.fleet.plan import FleetPlan
from hopsight_lab.network.anycast import PATIENCE_S, HealthCheck
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.reading import read_rows

FIRST = Path(__file__).parents[2] / "drills" / "first.yaml"
HOPSIGHT = [sys.executable, "-m", "hopsight", "fleet"]


def plan_for(edges: list[str], **more: object) -> FleetPlan:
    machines = {"edges": edges, "stores": ["10.0.1.1", "10.0.1.2", "10.0.1.3"], "api": "10.0.2.1", "first_port": 7400}
    fields = {"scenario": grown_scenario(2, 1, 20, 30, 2, 15, 1), "zero": 0, "secret": "s" * 16, "token": "t"}
    return validate(fields | machines | more, FleetPlan, "plan")


def test_a_latecomer_knows_the_others_but_they_do_not_know_it(tmp_path: Path) -> None:
    plan = plan_for(["10.0.0.1", "10.0.0.2"], last_edge_joins_at=5)
    assert list(plan.write_config(tmp_path, "10.0.0.1").analyzers) == ["analyzer-0"]
    assert list(plan.write_config(tmp_path, "10.0.0.2").analyzers) == ["analyzer-0", "analyzer-1"]


def test_the_scenarios_settings_reach_every_machine(tmp_path: Path) -> None:
    scenario = grown_scenario(2, 1, 20, 30, 2, 15, 1) | {"classes": ["default", "storage"], "nic_cap": 700}
    scenario["cluster"] |= {"localizers": 3}
    config = plan_for(["10.0.0.1", "10.0.0.2"], scenario=scenario).write_config(tmp_path, "10.0.0.1")
    assert (list(config.probing.classes), config.probing.nic_cap) == (["default", "storage"], 700)
    assert len({service.reach for service in config.localizers.values()}) == 6


def test_probers_are_dealt_out_to_the_analyzers_machines() -> None:
    scenario = grown_scenario(2, 1, 20, 30, 2, 15, 1) | {"cluster": {"probers": 3, "analyzers": 2}}
    plan = plan_for(["10.0.0.1", "10.0.0.2"], scenario=scenario)
    assert plan.nodes_on("10.0.0.1") == ["prober-0", "prober-2", "analyzer-0"]


def test_a_machines_analyzer_starts_before_its_prober_whose_priority_depends_on_it(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr("hopsight_lab.fleet.machine.Supervisor", Mock(return_value=(nodes := Mock())))
    machine = Machine(plan_for(["10.0.0.1", "10.0.0.2"]), "10.0.0.1", tmp_path, tmp_path)
    min(machine._timetable(), key=lambda step: step[0])[1]()
    nodes.start.assert_called_once_with("analyzer-0", "prober-0")


def test_copies_leave_their_machine_only_while_its_analyzer_is_silent(tmp_path: Path) -> None:
    block = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    config = plan_for([f"{block}.1", f"{block}.2"]).write_config(tmp_path, f"{block}.1")
    del config.probers["prober-1"]
    network = Mock(is_cut=lambda name: False)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(split_address(str(config.analyzers["analyzer-1"].health)))
        health = HealthCheck(network, config, 0)
        health.check(0)
        other.sendto(*other.recvfrom(256))
        health.check(PATIENCE_S)
    assert [{*call.args[0]} for call in network.steer.call_args_list] == [{"analyzer-0"}, {"analyzer-1"}]


def test_the_machines_must_fit_the_scenario() -> None:
    with pytest.raises(BadInput, match="edges: the scenario needs"):
        plan_for(["10.0.0.1"])


@pytest.mark.parametrize("rows", [0, 1, 5000])
def test_any_ground_truth_is_the_same_after_packing(tmp_path: Path, rows: int) -> None:
    fabric, draw = build_fabric(topology_of(plan_for(["a", "b"]).scenario)), np.random.default_rng(rows)

    def any_of(values: list, kind: pa.DataType) -> pa.Array:
        return pa.array(values, kind).take(draw.integers(len(values), size=rows))

    columns = {
        "probe_id": draw.integers(2**63, size=rows, dtype=np.uint64),
        "sent_at": 1.8e9 + draw.uniform(0, 100, rows),
        "marked": draw.random(rows) < 0.5,
        "nic": any_of([*[None] * 99, *range(len(fabric.nic_address))], pa.int32()),
        "fate": any_of(["answered", "switch_dropped"], pa.string()),
        "switch": any_of([None, *fabric.names[:2]], pa.string()),
        "leg": any_of([None, "probe", "reply"], pa.string()),
        "event": any_of([None, 0, 300], pa.int32()),
    }
    pq.write_table(truth := pa.table(columns), tmp_path / "wire")
    truth, found = truth.sort_by("probe_id"), unpack(pack(tmp_path / "wire", fabric), fabric)
    assert found.drop(["sent_at"]).equals(truth.drop(["sent_at"]))
    assert np.allclose(found["sent_at"], truth["sent_at"], rtol=0, atol=TICK_S / 2)


@pytest.mark.cluster
@pytest.mark.cores(8)
def test_every_promise_holds_while_a_machine_joins_and_another_is_lost(tmp_path: Path) -> None:
    scenario = yaml.safe_load(FIRST.read_text()) | {"cluster": {"probers": 3, "analyzers": 3}, "record": {"sample": 7}}
    scenario["events"] += [{"at": 14, "for": 5, "kind": "kill", "process": node} for node in ("prober-0", "analyzer-0")]
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    machines = [f"{network}.{number}" for number in range(1, 8)]
    places = ["--edges", ",".join(machines[:3]), "--stores", ",".join(machines[3:6]), "--api", machines[6]]
    times = ["--starts-in", "40", "--last-edge-joins-at", "2"]
    subprocess.run(
        [*HOPSIGHT, "plan", "scenario.yaml", *places, *times, "--out", "plan.json"], cwd=tmp_path, check=True
    )

    with ExitStack() as running:
        for address in machines:
            own = ["--address", address, "--state", f"state/{address}", "--out", f"parts/{address}"]
            machine = running.enter_context(subprocess.Popen([*HOPSIGHT, "run", "plan.json", *own], cwd=tmp_path))
            running.callback(machine.terminate)
        subprocess.run([*HOPSIGHT, "watch", "plan.json", "--out", "parts/clients"], cwd=tmp_path, check=True)

    subprocess.run([*HOPSIGHT, "gather", "plan.json", "parts", "--out", "record"], cwd=tmp_path, check=True)
    heard = read_rows(tmp_path / "record" / "counters.jsonl")[-1]["nodes"]
    assert heard["prober-2"]["probes_sent"] and heard["analyzer-2"]["seals_written"]
