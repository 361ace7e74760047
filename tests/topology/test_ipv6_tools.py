"""The importers and `mirror-config`, for fabrics with IPv6."""

import json
from dataclasses import replace
from itertools import chain
from pathlib import Path

import pytest
import yaml
from typer.testing import CliRunner

from hopsight.cli.main import app
from hopsight.topology.containerlab import import_containerlab
from hopsight.topology.dual_stack import as_written, families_in
from hopsight.topology.netbox import import_netbox
from tests.topology.test_containerlab import LABS
from tests.topology.test_ipv6_addresses import described
from tests.topology.test_netbox_answers import SELECTION, TOPOLOGY, NetBox, netbox

__all__ = ["netbox"]


@pytest.mark.parametrize("ipv4", [[], ["192.0.2.1/24", "192.0.2.9/24"]])
def test_a_labs_switches_and_prober_get_the_families_of_its_hosts(tmp_path: Path, ipv4: list[str]) -> None:
    lab = yaml.safe_load((LABS / "two-racks.clab.yml").read_text())
    lab["topology"]["links"][-2] |= {"ipv4": ipv4, "ipv6": ["2001:db8::1/64", "2001:db8::9/64"]}
    (file := tmp_path / "lab.clab.yml").write_text(yaml.safe_dump(lab))
    found, _ = import_containerlab(file, [])
    assert as_written(found.hosts["web"][0]) == (["192.0.2.9", "2001:db8::9"] if ipv4 else "2001:db8::9")
    own = [*found.probers.values(), *found.hosts["db"], *(switch.address for switch in found.switches)]
    assert families_in(own) == ({4, 6} if ipv4 else {6})


def test_netbox_gives_each_nic_and_switch_its_address_in_both_families(netbox: NetBox) -> None:
    def twin(address: str) -> str:
        return "fd00::" + address.partition("/")[0].replace(".", ":").removeprefix("10:").lstrip("0:")

    rows = netbox.tables["ip-addresses"]
    for number, address in ((10_000, twin), (20_000, lambda _: "fe80::1")):
        netbox.tables["ip-addresses"] = netbox.tables["ip-addresses"] + [
            row | {"id": row["id"] + number, "address": f"{address(row['address'])}/64"} for row in rows
        ]
    for device in netbox.tables["devices"]:
        device["primary_ip6"] = (own := device["primary_ip4"]["address"]) and {"address": twin(own)}
    found = import_netbox(netbox.url, "token", replace(SELECTION, families=(4, 6)))[0]
    assert found.hosts == TOPOLOGY.hosts
    every = [*found.probers.values(), *(switch.address for switch in found.switches), *chain(*found.hosts.values())]
    assert all(as_written(own) == [own, twin(own)] for own in every)


def printed(folder: Path, *options: str) -> str:
    topology = described()
    topology.switches[0].interfaces = ["Ethernet1", "Ethernet2", "Ethernet3"]
    (file := folder / "topology.yaml").write_text(yaml.safe_dump(topology.model_dump()))
    result = CliRunner().invoke(app, ["mirror-config", "spine", "--topology", str(file), *options])
    assert result.exit_code == 0, result.output
    return result.stdout


@pytest.mark.parametrize(("to", "source"), [("192.0.2.1", "10.1.0.1"), ("2001:db8::a", "fd01::1")])
def test_sonic_copies_both_families_by_one_session_in_the_analyzers_family(
    tmp_path: Path, to: str, source: str
) -> None:
    tables = json.loads(printed(tmp_path, "--to", to))
    assert [(own["src_ip"], own["dst_ip"]) for own in tables["MIRROR_SESSION"].values()] == [(source, to)]
    matched = set()
    for name, rule in tables["ACL_RULE"].items():
        allowed = tables["ACL_TABLE_TYPE"][tables["ACL_TABLE"][name.partition("|")[0]]["type"]]["MATCHES"]
        [field] = (rule.keys() & allowed) - {"DSCP"}
        matched.add((field, rule[field]))
    prefixes = {"IP": "10.0.0.1/32", "IPV6": "fd00::1/128"}
    assert matched == {(f"{end}_{field}", prefix) for end in ("SRC", "DST") for field, prefix in prefixes.items()}


def test_sonic_unwraps_only_the_probers_tunnels_in_each_family(tmp_path: Path) -> None:
    entries = [
        item for entry in json.loads(printed(tmp_path, "--to", "192.0.2.1", "--decap")) for item in entry.items()
    ]
    ends = {(own["src_ip"], name.split(":", 2)[2]) for name, own in entries if "TERM" in name}
    assert ends == {("10.0.0.1", "10.1.0.1"), ("fd00::1", "fd01::1")}


def test_eos_has_a_second_session_for_ipv6_and_undoes_it(tmp_path: Path) -> None:
    lines = printed(tmp_path, "--to", "192.0.2.1", "--os", "eos").splitlines()
    assert {"   10 permit ip host 10.0.0.1 any dscp 1", "   10 permit ipv6 host fd00::1 any dscp 1"} <= {*lines}
    assert "monitor session hopsight6 source Ethernet2 rx ipv6 access-group hopsight6" in lines
    undone = printed(tmp_path, "--to", "192.0.2.1", "--os", "eos", "--undo").splitlines()
    assert {"no monitor session hopsight", "no monitor session hopsight6", "no ipv6 access-list hopsight6"} <= {*undone}
