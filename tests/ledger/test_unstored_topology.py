"""The first upgraded node stores the topology of a release that stored none, so the file may then change."""

import json
import lzma
from pathlib import Path

import pytest

from hopsight.cluster.messages import ANALYZER
from hopsight.cluster.running_topology import RunningTopology
from hopsight.ledger import topologies
from hopsight.plan.rounds import Plan
from hopsight.topology.load import load_fabric


@pytest.mark.cluster
def test_old_plans_keep_their_numbers_and_new_ones_get_todays(start_stores):
    stores, samples = start_stores(how_many=1), Path(__file__).parents[1] / "upgrade" / "samples"
    sample = json.loads(lzma.decompress((samples / "5743450-plans.json.xz").read_bytes()))["empty-rack"]
    stores.config.topology.write_text(sample["file"])
    stores.seal_batches(1)
    node = RunningTopology(stores.config, stores.ledger, ANALYZER, "analyzer-0")
    old = Plan.decode(bytes.fromhex(sample["plan"])).topology
    assert topologies.from_ledger(stores.ledger.etcd, old).fingerprint == old
    assert node.applied.fingerprint == load_fabric(stores.config.topology).fingerprint != old
