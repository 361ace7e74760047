"""An earlier release's plans name the same hosts and hops today, on each of its sample topologies.

Today's code numbers some of those files differently. samples/make_plans.py made the samples.
"""

import json
import lzma
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.api.targets import Targets
from hopsight.ledger import topologies
from hopsight.plan.rounds import Plan, routing_of
from hopsight.status import fabrics
from hopsight.topology.load import load_fabric

SAMPLES = {
    f"{file.name.partition('-')[0]} {name}": sample
    for file in sorted(Path(__file__).with_name("samples").glob("*-plans.json.xz"))
    for name, sample in json.loads(lzma.decompress(file.read_bytes())).items()
}


@pytest.mark.parametrize("name", SAMPLES)
def test_trace_and_query_read_a_plan_as_its_release_did(name: str, tmp_path: Path, monkeypatch) -> None:
    sample, config = SAMPLES[name], SimpleNamespace(topology=tmp_path / "topology.yaml")
    config.topology.write_text(sample["file"])
    stored = topologies.decode(bytes.fromhex(sample["stored"])) if sample["stored"] else None
    monkeypatch.setattr(topologies, "from_ledger", lambda *_: stored)
    monkeypatch.setattr(Targets, "_stored", lambda *_: stored)
    monkeypatch.setattr(fabrics, "ArchiveIndex", lambda *_: None)
    monkeypatch.setattr(fabrics.Fabrics, "_read_archived", lambda *_: None)
    plan = Plan.decode(bytes.fromhex(sample["plan"]))

    fabric = fabrics.Fabrics(config, None, SimpleNamespace(fabric=load_fabric(config.topology))).past(plan.topology)
    assert fabric and fabric.fingerprint == plan.topology
    probes = plan.probes(routing_of(fabric), indexes := np.arange(plan.count))
    nodes = fabric.names + fabric.prober_names
    assert [[nodes[hop] for hop in probe["route"][: probe["hops"]]] for probe in probes] == sample["routes"]
    targets = Targets(config).of([(plan, indexes)], ["host"])
    assert targets["host"].to_pylist() == sample["hosts"]
