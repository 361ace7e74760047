from pathlib import Path

from hopsight.base.inputs import read_model
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile

TOPOLOGY = Path(__file__).parents[2] / "drills" / "topologies" / "empty-rack.yaml"


def test_a_port_without_a_name_keeps_its_place_in_the_file_when_one_before_it_is_not_probed() -> None:
    """An alert gives a port's name, or else its place among those that the fabric has."""
    described = read_model(TOPOLOGY, TopologyFile)
    spine = next(switch for switch in described.switches if switch.name == "spine1")
    spine.ports = ["prober-0", "spine2", "leaf1", "leaf2", "leaf3", "leaf4", "leaf5"]
    next(switch for switch in described.switches if switch.name == "spine2").ports.append("spine1")
    fabric = build_fabric(described)
    names = fabric.port_name[fabric.ports(fabric.number["spine1"])]
    assert [name or f"port {place}" for place, name in enumerate(names)] == [f"port {n}" for n in (0, 2, 3, 4, 5, 6)]
