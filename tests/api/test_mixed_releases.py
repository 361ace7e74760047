"""A topology is applied while some nodes are of a release that knows fewer of its columns."""

import json
from dataclasses import fields, replace

import numpy as np
import pytest

from hopsight.api.client import Conflict
from hopsight.ledger import topologies
from hopsight.topology.fabric import Fabric, fingerprint_of

pytestmark = pytest.mark.cluster

COLUMNS = [each.name for each in fields(Fabric)]
COLUMNS_OF_EBBDB235 = COLUMNS[: COLUMNS.index("upper_switches") + 1]


def fingerprint_at_ebbdb235(fabric: Fabric) -> int:
    values = (getattr(fabric, name) for name in COLUMNS_OF_EBBDB235)
    return fingerprint_of(it.tobytes() if isinstance(it, np.ndarray) else "\0".join(it).encode() for it in values)


def changed(desk, change: str) -> bytes:
    described = json.loads(desk.config_file.with_name("topology.json").read_text())
    switches = {switch["name"]: switch for switch in described["switches"]}
    if change == "an IPv6 address":
        described["hosts"]["host-0-0-0"].append("2001:db8::1")
    ends = {"a peer link": ["tor-0-0", "tor-0-1"], "a link between spines": ["spine-0-0", "spine-1-0"]}.get(change, [])
    for one, other in zip(ends, ends[::-1], strict=True):
        for column, value in (("ports", other), ("chips", 0), ("interfaces", "Ethernet200")):
            if switches[one].get(column):
                switches[one][column].append(value)
    return json.dumps(described).encode()


def run_nodes(desk, **of_analyzer: float) -> None:
    nodes = {"prober-0": {"started_at": 1.0, "topology_form": 2.0}, "analyzer-0": {"started_at": 1.0} | of_analyzer}
    desk.view = replace(desk.view, nodes=nodes)
    desk.until(lambda: desk.ledger.read_first_view()[0].view.nodes == nodes)


@pytest.mark.parametrize("change", ["a peer link", "an IPv6 address"])
def test_what_is_not_probed_is_stored_only_once_every_node_can_read_it(desk, client, change):
    run_nodes(desk)
    applied = client.apply_topology(changed(desk, change), True, "ada").applied
    assert fingerprint_at_ebbdb235(topologies.from_ledger(desk.ledger.etcd, applied.fingerprint)) == applied.fingerprint
    assert "analyzer-0 runs an earlier release: apply it again" in applied.note
    run_nodes(desk, topology_form=2.0)
    again = client.apply_topology(changed(desk, change), True, "ada").applied
    assert again.fingerprint != applied.fingerprint and not again.note


def test_what_a_running_node_could_not_probe_is_refused(desk, client):
    run_nodes(desk)
    before = desk.ledger.read_applied()
    with pytest.raises(Conflict, match=r"analyzer-0 runs an earlier release.*links within one level"):
        client.apply_topology(changed(desk, "a link between spines"), True, "ada")
    assert desk.ledger.read_applied() == before
    run_nodes(desk, topology_form=2.0)
    assert client.apply_topology(changed(desk, "a link between spines"), True, "ada").applied
