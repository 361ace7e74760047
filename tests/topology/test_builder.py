"""A file that is built from its changes must give just what a build of the whole file gives, or be refused alike."""

import copy
import json
import random
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
import yaml

from hopsight.base.inputs import BadInput
from hopsight.ledger import differences
from hopsight.topology.builder import UNCHECKED_DATA, Builder
from hopsight.topology.excerpt import NotLocal, Parsed
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile
from hopsight.topology.splice import changed_fabric
from hopsight_lab.network.churn import edited, steps_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 3, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 3}
CHURN = {"host_every": 2, "switch_every": 5}
SCENARIO = Scenario.model_validate({"duration": 40, "fabric": FABRIC, "topology_churn": CHURN})
SAMPLES = sorted((Path(__file__).parents[2] / "drills" / "topologies").glob("*.yaml"))


def change(data: dict, chance: random.Random) -> None:
    """One change as people make them, rightly or not."""
    switches, hosts, fresh = data["switches"], data["hosts"], chance.randrange(1, 250)
    one, other, host = chance.choice(switches), chance.choice(switches), chance.choice([*hosts])
    address = chance.choice([f"198.18.0.{fresh}"] * 6 + [other["address"], *hosts[host][:1]])
    name = chance.choice([f"new-{fresh}"] * 8 + [other["name"], host])

    def plug(switch: dict, peer: str) -> None:
        at = chance.randint(0, len(switch["ports"]))
        for field, value in (("chips", 0), ("interfaces", f"eth{fresh}-{at}"), ("ports", peer)):
            if (switch.get(field) or field == "ports") and chance.random() < 0.98:
                switch[field].insert(at, value)

    def unplug(peer: str, *among: dict) -> None:
        for switch in (switch for switch in among or switches if chance.random() < 0.97):
            kept = [at for at, own in enumerate(switch["ports"]) if own != peer]
            for field in filter(switch.get, ("ports", "chips", "interfaces")):
                switch[field] = [value for at, value in enumerate(switch[field]) if at in kept]

    match chance.randrange(12):
        case 0:
            hosts[name] = [address]
            for switch in (switch for switch in switches if host in switch["ports"]):
                plug(switch, name)
        case 1:
            unplug(host)
            del hosts[host]
        case 2:
            unplug(host)
            plug(one, host)
        case 3:
            plug(one, chance.choice([host, host, *data["probers"]]))
            hosts[host] += [address] * chance.randrange(2)
        case 4:
            hosts[host] = chance.choice([[address, *hosts[host][1:]], hosts[host][::-1], hosts[host][:1]])
        case 5:
            unplug(one["name"])
            switches.remove(one)
            for orphan in hosts.keys() - {peer for switch in switches for peer in switch["ports"]}:
                del hosts[orphan]
        case 6:
            twin = {"name": name, "address": address, "mac": f"02:99:00:00:00:{fresh:02x}", "mirror": None, "ports": []}
            for peer in (switch for switch in switches if one["name"] in switch["ports"]):
                plug(peer, name), plug(twin, peer["name"])
            if not hosts.keys().isdisjoint(one["ports"]):
                hosts[f"host-of-{name}"] = [f"198.18.1.{fresh}"]
                plug(twin, f"host-of-{name}")
            switches.insert(chance.randint(0, len(switches)), twin)
        case 7:
            plug(one, other["name"]), plug(other, one["name"])
        case 8:
            other = chance.choice([switch for switch in switches if one["name"] in switch["ports"]] or [other])
            unplug(one["name"], other), unplug(other["name"], one)
        case 9:
            one.update([chance.choice([("mirror", None), ("pod", "x"), ("mac", other["mac"]), ("address", address)])])
        case 10:
            switches.insert(chance.randrange(len(switches)), switches.pop())
        case 11:
            chance.choice([one, hosts, data, data["probers"]])[name] = chance.choice([address, [address]])


def compare_changes(first: dict, chance: random.Random, count: int) -> Counter[str]:
    old, ways = first, Counter[str]()
    fabric = first_fabric = build_fabric(TopologyFile.model_validate(first))
    for _ in range(count):
        change(new := copy.deepcopy(old), chance)
        try:
            spliced = changed_fabric(Parsed.of(old), fabric, Parsed.of(new))
        except (NotLocal, *UNCHECKED_DATA):
            ways["whole"] += 1
            continue
        ways["spliced"] += 1
        assert spliced.fingerprint == build_fabric(TopologyFile.model_validate(new)).fingerprint
        changes = differences.difference(before := differences.columns_of(fabric), differences.columns_of(spliced))
        read = differences.fabric_from(differences.patched(before, changes))
        assert read.fingerprint == replace(read).fingerprint == spliced.fingerprint  # a copy works its own out afresh
        old, fabric = (new, spliced) if chance.random() < 0.8 else (first, first_fabric)
    return ways


@pytest.mark.parametrize("sample", [None, *SAMPLES], ids=lambda path: path.stem if path else "clos")
def test_whatever_is_spliced_is_what_the_whole_file_gives(sample: Path | None):
    first = yaml.safe_load(sample.read_text()) if sample else topology_of(SCENARIO).model_dump()
    assert compare_changes(json.loads(json.dumps(first)), random.Random(1), 150).keys() == {"spliced", "whole"}


def test_hosts_switches_and_links_come_and_go_with_no_check_of_the_whole_file(tmp_path: Path):
    builder, file, told = Builder(None), tmp_path / "topology.json", topology_of(SCENARIO)
    for step in steps_of(SCENARIO):
        file.write_text((described := edited(told, step.edits)).model_dump_json())
        assert builder.build(file).fingerprint == build_fabric(described).fingerprint
    assert builder.whole_checks == 1

    file.write_text(described.model_dump_json().replace(described.hosts["host-0-0-0"][0], "10.0.1.1", 1))
    with pytest.raises(BadInput, match="is used 2 times"):
        builder.build(file)


def test_the_only_limit_of_a_mirror_is_spliced_in_and_out():
    old = topology_of(SCENARIO).model_dump()
    (new := copy.deepcopy(old))["switches"][-1]["mirror"]["limit"] = 20_000
    fabrics = [build_fabric(TopologyFile.model_validate(each)) for each in (old, new)]
    assert changed_fabric(Parsed.of(old), fabrics[0], Parsed.of(new)).fingerprint == fabrics[1].fingerprint
    assert changed_fabric(Parsed.of(new), fabrics[1], Parsed.of(old)).fingerprint == fabrics[0].fingerprint
