"""The lab on topology files: uneven wiring, and addresses and MACs that follow no plan."""

import itertools
import random
from ipaddress import IPv4Address
from pathlib import Path

import pytest
import yaml

from hopsight.base.inputs import BadInput
from hopsight_lab.scenario.schema import load_scenario

FRAME_AT = 20 + 8 + 12 + 8
PACKET_AT = FRAME_AT + 14


def random_topology(seed):
    """Two to four levels, with missing and parallel links. Its switches are listed in no order."""
    chance = random.Random(seed)
    levels = [[f"level {level} no. {n}" for n in range(chance.randint(2, 4))] for level in range(2 + seed % 3)]
    ports = {name: ["station"] * (name in levels[0]) for level in levels for name in level}
    for above, below in itertools.pairwise(levels):
        links = [(chance.choice(above), lower) for lower in below] + [(upper, chance.choice(below)) for upper in above]
        for upper, lower in links + [pair for pair in itertools.product(above, below) if chance.random() < 0.4]:
            ports[upper].append(lower), ports[lower].append(upper)
    drawn = map(IPv4Address, chance.sample(range(1 << 24, 224 << 24), 100))
    addresses = (str(address) for address in drawn if not address.is_loopback)  # no switch routes those
    hosts = {f"server of {tor}": [next(addresses)] for tor in levels[-1]}
    for tor in levels[-1]:
        ports[tor].append(f"server of {tor}")
    switches = [
        {
            "name": name,
            "address": next(addresses),
            "mac": chance.randbytes(6).hex(":"),
            "mirror": {"erspan": 3, "egress": "all"},
            "ports": chance.sample(peers, len(peers)),
        }
        for name, peers in chance.sample(sorted(ports.items()), len(ports))
    ]
    return {"probers": {"station": next(addresses)}, "hosts": hosts, "switches": switches}


@pytest.fixture
def file_of(tmp_path):
    def write(seed):
        (tmp_path / "topology.yaml").write_text(yaml.safe_dump(random_topology(seed)))
        return tmp_path / "topology.yaml"

    return write


def shortest_paths(rig, start, goal):
    """The shortest paths, by the plainest search. No path leads through a host or the prober."""
    links = {switch.name: switch.ports for switch in rig.topology.switches}
    links["prober-0"] = [name for name, peers in links.items() if "prober-0" in peers]
    paths = {(start,)}
    while paths and not any(path[-1] == goal for path in paths):
        onward = (path for path in paths if len(path) == 1 or path[-1] in rig.fabric.number)
        paths = {(*path, peer) for path in onward for peer in links[path[-1]] if peer not in path}
    return {path for path in paths if path[-1] == goal}


def entered(rig, copies, source):
    """The switches that the unwrapped packet from `source` entered, in order. The file's MACs tell in from out."""
    macs = {switch.name: switch.mac for switch in rig.topology.switches}
    ours = [copy for copy in copies if copy[PACKET_AT + 9] == 6 and rig.source(copy[PACKET_AT:]) == source]
    inward = [copy for copy in ours if copy[FRAME_AT : FRAME_AT + 6].hex(":") == macs[rig.source(copy)]]
    assert all(copy[FRAME_AT + 6 : FRAME_AT + 12].hex(":") == macs[rig.source(copy)] for copy in {*ours} - {*inward})
    return tuple(rig.source(copy) for copy in sorted(inward, key=lambda copy: -copy[PACKET_AT + 8]))


@pytest.mark.parametrize("seed", range(6))
def test_probes_and_replies_take_every_shortest_path_and_no_other(rig_of, file_of, seed):
    rig = rig_of(file=file_of(seed))
    for host in rig.topology.hosts:
        due, out, back = {path[1:-1] for path in shortest_paths(rig, "prober-0", host)}, set(), set()
        for _ in range(25 * len(due)):
            replies, copies = rig.send([rig.probe(host)])
            assert list(map(rig.source, replies)) == [host]
            out.add(entered(rig, copies, "prober-0")), back.add(entered(rig, copies, host)[::-1])
        assert out | back == due
        assert len(rig.send([rig.probe(host, marked=False) for _ in range(20)])[0]) == 20


@pytest.mark.parametrize("seed", range(9))
def test_with_links_shut_a_packet_takes_a_shortest_path_if_one_is_left(rig_of, file_of, seed):
    rig = rig_of(file=file_of(seed))
    links = sorted((one, other) for one in rig.fabric.names for other in rig.scenario.fabric.linked(one) if one < other)
    shut = random.Random(seed).sample(links, 2)
    for one, other in shut:
        rig.begin(kind="link_down", switch=one, peer=other)

    def open_paths(start, goal):
        paths = shortest_paths(rig, start, goal)
        return {path for path in paths if not any(tuple(sorted(hop)) in shut for hop in itertools.pairwise(path))}

    for start, goal in itertools.permutations(rig.fabric.names, 2):
        if open_paths("prober-0", start):
            path = (start, *entered(rig, rig.send([rig.probe(goal, [start])])[1], "prober-0"))
            assert path in (open_paths(start, goal) or {(start,)})


def test_a_fault_on_a_hosts_port_hits_the_nic_that_is_on_that_switch(rig_of, tmp_path):
    described = random_topology(0)
    first, second = (switch for switch in described["switches"] if switch["name"] in ("level 1 no. 0", "level 1 no. 1"))
    described["hosts"]["both"] = ["192.0.2.1", "192.0.2.2"]
    first["ports"].append("both"), second["ports"].append("both")
    (file := tmp_path / "topology.yaml").write_text(yaml.safe_dump(described))
    rig = rig_of(file=file)
    rig.begin(kind="loss", switch=second["name"], peer="both", stage="egress", rate=1)
    rig.send([rig.probe("both", dst=address) for address in described["hosts"]["both"]])
    assert [fate[:2] for fate in rig.fates()] == [("answered", None), ("switch_dropped", second["name"])]


@pytest.mark.parametrize(
    ("fields", "complaint"),
    [
        ({"events": [{"at": 0, "kind": "loss", "switch": "tor-0-0", "rate": 1}]}, "events.0.switch: no switch tor-0-0"),
        ({"events": [{"at": 0, "kind": "host_down", "rack": "level 0 *"}]}, "events.0.rack: no ToR"),
        ({"cluster": {"probers": 2}}, "cluster.probers: the topology has 1"),
        ({"fabric": {"file": "topology.yaml", "pods": 2}}, "fabric.pods: Extra"),
        ({"fabric": {"file": "drill.yaml"}}, "drill.yaml:1: switches: it is missing"),
    ],
)
def test_a_scenario_is_held_to_its_file(file_of, fields, complaint):
    scenario = file_of(0).with_name("drill.yaml")
    scenario.write_text(yaml.safe_dump({"duration": 5, "fabric": {"file": "topology.yaml"}} | fields))
    with pytest.raises(BadInput, match=complaint):
        load_scenario(scenario)


def test_a_fault_on_a_bundles_member_takes_that_members_flows_and_no_other(rig_of):
    lost = []
    for member in range(3):
        rig = rig_of(levels=2, borders=1, parallel_links=3, spine_chips=1)
        rig.begin(kind="loss", switch="border-0", peer="tor-0-0", member=member, stage="egress", rate=1)
        rig.send([rig.probe("host-0-0-0") for _ in range(150)])
        lost.append({number for number, fate in enumerate(rig.fates()) if fate[0] == "switch_dropped"})
    assert sorted(itertools.chain(*lost)) == list(range(150)) and min(map(len, lost)) > 30


def test_each_prober_has_its_own_way_in(rig_of):
    rig = rig_of(file=Path(__file__).parents[3] / "drills" / "topologies" / "probers-in-racks.yaml")
    replies, copies = rig.send([rig.probe("srv3-1-1") for _ in range(40)])
    assert len(replies) == 40
    assert {name for name in rig.sources(copies) if name[:3] == "tor"} == {"tor1-1", "tor3-1"}
