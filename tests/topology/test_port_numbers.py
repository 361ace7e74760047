from pathlib import Path

from hopsight.base.inputs import read_model
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile

TOPOLOGY = Path(__file__).parents[2] / "drills" / "topologies" / "empty-rack.yaml"


def test_a_port_without_a_name_keeps_its_place_in_the_file_when_one_before_it_is_not_probed() -> None:
    """An alert gives a port's name, or else its place among those that the fabric has."""
    described = read_model(TOPOLOGY, TopologyFile)
    switches = {switch.name: switch for switch in described.switches}
    for one, other in (("spine1", "spine2"), ("leaf1", "leaf2")):  # the first link is probed, and a peer link is not
        switches[one].ports.insert(1, other)
        switches[other].ports.append(one)
    fabric = build_fabric(described)
    for switch, left_out in (("spine1", None), ("leaf1", 1)):
        names = fabric.port_name[fabric.ports(fabric.number[switch])]
        places = [place for place in range(len(switches[switch].ports)) if place != left_out]
        assert [name or f"port {place}" for place, name in enumerate(names)] == [f"port {n}" for n in places]
