"""Scenario files, and the topology that each stands for."""

from collections import Counter
from pathlib import Path

import pytest
import yaml

from hopsight.base.inputs import BadInput
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_as_told, topology_of
from hopsight_lab.scenario.schema import load_scenario

SHAPE = {"pods": 8, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 3, "hosts_per_tor": 4}


@pytest.fixture
def load(tmp_path):
    def load(**fields):
        (tmp_path / "drill.yaml").write_text(yaml.safe_dump({"duration": 30, "fabric": SHAPE} | fields))
        return load_scenario(tmp_path / "drill.yaml")

    return load


@pytest.mark.parametrize(
    ("event", "message"),
    [
        ({"kind": "loss", "switch": "tor-8-0", "rate": 0.1}, "events.0.switch: no switch tor-8-0"),
        ({"kind": "loss", "switch": "tor-0-0"}, "rate: loss needs one"),
        ({"kind": "loss", "switch": "tor-0-0", "rate": 2}, "rate: Input should be less than or equal to 1"),
        ({"kind": "loss", "switch": "tor-0-0", "rate": 1, "chip": 1}, "events.0.chip: tor-0-0 has no chip 1"),
        ({"kind": "switch_down", "switch": "tor-0-0", "every": 2}, "give both `every` and `active`"),
        ({"kind": "host_down", "rack": "leaf-*"}, "events.0.rack: no ToR leaf-*"),
        ({"kind": "mirror_delay", "switch": "*", "delay_ms": [9, 1]}, "delay_ms: expected [low, high]"),
        ({"kind": "link_down", "switch": "tor-0-0", "peer": "leaf-1-0"}, "peer: tor-0-0 has no link to a switch"),
        ({"kind": "switch_off", "switch": "tor-0-*"}, "events.0.switch: no switch tor-0-*"),
        ({"kind": "congestion", "switch": "tor-*", "rate": 0.5}, "rate: a queue that is always full"),
        ({"kind": "host_policer", "rack": "tor-*"}, "per_second: Field required"),
        ({"kind": "prober_loss", "prober": "api-0", "rate": 0.1}, "events.0.prober: no prober api-0"),
        ({"kind": "kill", "process": "prober-2"}, "events.0.process: no process prober-2"),
        ({"kind": "garbage", "per_second": 1, "four": 3}, "four: Extra inputs are not permitted"),
    ],
)
def test_a_mistake_gets_one_line_that_names_the_file_and_the_field(load, event, message):
    with pytest.raises(BadInput) as refusal:
        load(events=[{"at": 1} | event])
    assert "drill.yaml: " in str(refusal.value) and message in str(refusal.value) and "\n" not in str(refusal.value)


def test_the_topology_has_the_shape_that_was_asked_for(load):
    shape = SHAPE | {"hosts_per_tor": [2, 9], "nics_per_host": 2, "spine_chips": 4, "unmirrored": ["leaf-3-*"]}
    topology = topology_of(load(fabric=shape))
    fabric = build_fabric(topology)
    assert Counter(fabric.tiers) == {"border": 3, "spine": 4, "leaf": 16, "tor": 24}
    assert [switch.name for switch in topology.switches if not switch.mirror] == ["leaf-3-0", "leaf-3-1"]
    racks = set(Counter(fabric.nic_switch.tolist()).values())
    assert len(racks) > 3 and racks <= set(range(4, 19, 2))
    spine = topology.switches[fabric.number["spine-1-0"]]
    for side, dealt in [("leaf", [0, 1, 2, 3] * 2), ("border", [0, 1, 2])]:
        assert [chip for chip, peer in zip(spine.chips, spine.ports, strict=True) if peer.startswith(side)] == dealt


def test_only_the_system_s_file_has_a_topology_mistake(load):
    scenario = load(topology_mistakes=[{"kind": "hosts_swapped", "name": "host-0-1-2", "other": "host-1-0-3"}])

    def places(topology):
        fabric = build_fabric(topology)
        return {*zip(fabric.nic_host, fabric.nic_address, (fabric.names[n] for n in fabric.nic_switch), strict=True)}

    true, told = places(topology_of(scenario)), places(topology_as_told(scenario))
    assert true == places(topology_of(load())) and {nic[:2] for nic in true} == {nic[:2] for nic in told}
    assert {(host, tor) for host, _, tor in told - true} == {("host-0-1-2", "tor-1-0"), ("host-1-0-3", "tor-0-1")}


def test_the_operator_s_limits_and_classes_reach_the_system(load):
    probing = load(classes=["default", "storage"], nic_cap=500, probe_budget=3).system_probing
    assert (probing.nic_cap, probing.budget) == (500, 3)
    assert [(each.dscp, each.mark) for each in probing.classes.values()] == [(0, 1), (26, 27)]


def test_every_drill_that_is_shipped_can_be_read():
    assert [load_scenario(path) for path in (Path(__file__).parents[2] / "drills").glob("*.yaml")]


def test_the_seed_decides_the_order_of_the_ports(load):
    assert topology_of(load(seed=1)) == topology_of(load(seed=1)) != topology_of(load(seed=2))
