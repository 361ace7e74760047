import pytest

from hopsight.base.inputs import BadInput
from hopsight.topology.load import load_fabric
from hopsight_lab.network.clos import topology_of

MISTAKES = {
    "ports: nowhere is no switch": lambda file: file.switches[0].ports.append("nowhere"),
    "must be listed at both ends": lambda file: file.switches[-1].ports.remove("leaf-1-0"),
    "address: not an IPv4 address": lambda file: setattr(file.switches[0], "address", "10.1"),
    "is used 2 times": lambda file: setattr(file.switches[0], "address", file.switches[1].address),
    "has 2 addresses but is on 1 ports": lambda file: file.hosts["host-0-0-0"].append("192.0.2.9"),
}


@pytest.mark.parametrize("complaint", MISTAKES)
def test_a_mistake_gets_one_line_that_names_the_file(small_scenario, tmp_path, complaint):
    described, path = topology_of(small_scenario), tmp_path / "topology.json"
    MISTAKES[complaint](described)
    path.write_text(described.model_dump_json())
    with pytest.raises(BadInput, match=f"^{path}: .*{complaint}[^\n]*$"):
        load_fabric(path)
