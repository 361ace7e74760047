import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.check import check_files
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import fabric_of
from hopsight.topology.schema import TopologyFile

SOUND = """\
probers: {station: 10.0.0.1}
hosts:
  web-1: [10.2.0.1]
  web-2: [10.2.0.2]
  db-1: [10.2.1.1]
switches:
  - name: spine
    address: 10.1.0.1
    mac: "02:00:0a:01:00:01"
    mirror: {erspan: 3}
    ports: [station, rack A, rack B]
  - name: rack A
    address: 10.1.0.2
    mac: "02:00:0a:01:00:02"
    mirror: null
    ports:
      - spine
      - web-1
      - web-2
  - name: rack B
    address: 10.1.0.3
    mac: "02:00:0a:01:00:03"
    mirror: {erspan: 2}
    ports: [spine, db-1]
"""
# What to replace and by what; and the line and the words that are due.
SLIPS = [
    ("10.2.0.1", "fe80::1", 3, "hosts.web-1: fe80::1 is no address that a switch routes .* Give its own"),
    ("[10.2.1.1]", "[10.2.1.1, 10.2.1.2]", 5, "hosts.db-1: has 2 addresses but is on 1 ports. Name it"),
    ("10.1.0.1", "10.1.0.1/32", 8, "switches.spine.address: not an IPv4 .* Leave out the prefix length"),
    ("erspan: 3", "erpsan: 3", 10, r"switches.spine.mirror.erpsan: there is no such field. Did you mean erspan\?"),
    ("rack A, rack B]", "rack A, rack B, rack B]", 11, "switches.spine.ports: .* here 2 times, and there 1. Add spine"),
    ('"02:00:0a:01:00:02"', "0200.0a01.002", 14, "switches.rack A.mac: not a MAC address. Write six pairs"),
    ("- web-2", "- web-2\n      - wbe-1", 20, r"switches.rack A.ports: wbe-1 is no .* Did you mean web-1\?"),
]


def complaints(folder: Path, text: str, name: str = "topology.yaml", config: Path | None = None) -> list[str]:
    (folder / name).write_text(text)
    with pytest.raises(BadInput) as refusal:
        check_files(None if config else folder / name, config)
    return str(refusal.value).replace(f"{folder}/", "").splitlines()


def test_every_mistake_is_listed_at_once_with_its_line_and_a_cure(tmp_path: Path) -> None:
    text = SOUND
    for old, new, *_ in SLIPS:
        text = text.replace(old, new)
    for said, (*_, line, words) in zip(complaints(tmp_path, text), SLIPS, strict=True):
        assert re.match(f"topology.yaml:{line}: {words}", said)


@pytest.mark.parametrize(
    ("old", "new", "line", "words"),
    [
        *SLIPS,
        ("10.1.0.3", "10.2.0.2", 21, "switches.rack B.address: .* web-2 has it too"),
        ("01:00:03", "01:00:01", 9, "switches.spine.mac: its neighbour rack B has the same MAC"),
        ("    address: 10.1.0.3\n", "", 20, "switches.rack B.address: it is missing. Add"),
        ("[10.2.0.2]", "{eth0: 10.2.0.2}", 4, "hosts.web-2: .* Write it as a list"),
        ("[spine, db-1]", "[spine, db-1]\n    chips: [0]", 25, "switches.rack B.chips: has 1 entries for 2 ports"),
        ("[spine, db-1]", "spine", 24, "switches.rack B.ports: .* Write it as a list"),
        ("station, rack", "rack", 1, "probers: no switch links to a prober"),
        ("[10.2.0.2]", "[10.2.0.2", 5, "expected .* Look at the brackets"),
    ],
)
def test_one_mistake_is_one_line(tmp_path: Path, old: str, new: str, line: int, words: str) -> None:
    (said,) = complaints(tmp_path, SOUND.replace(old, new))
    assert re.match(f"topology.yaml:{line}: {words}", said)


def test_json_has_lines_too(tmp_path: Path) -> None:
    text = json.dumps(yaml.safe_load(SOUND.replace("10.1.0.3", "fe80::3")), indent="\t")
    line = text[: text.index("fe80::3")].count("\n") + 1
    assert complaints(tmp_path, text, "t.json")[0].startswith(f"t.json:{line}: switches.rack B.address: fe80::3 is")


@pytest.mark.parametrize(
    "text", ["", "[]", "switches: [3]\nhosts: 1\nprobers:", "switches: []\nhosts: {}\nprobers: {}"]
)
def test_a_file_that_is_no_topology_at_all_is_refused_in_words(tmp_path: Path, text: str) -> None:
    assert all(said.startswith("topology.yaml") for said in complaints(tmp_path, text))


def test_the_configuration_and_the_topology_are_reported_together(tmp_path: Path) -> None:
    (config := tmp_path / "hopsight.yaml").write_text(
        "topology: topology.yaml\nsecret_file: secret\netcd: [1]\napis: {api: {http: 2}}\n"
        "analyzers: {analyzer: {mailbox: 3, localizer: 4, health: 5, capture: 6}}\n"
        "probers:\n  statoin: {mailbox: 7, replies: 8, gateway: 9}\n"
    )
    broken = SOUND.replace("10.1.0.1", "10.1")
    first, second = complaints(tmp_path, broken, config=config)
    assert first == "hopsight.yaml:7: probers.statoin: the topology has no prober statoin. Did you mean station?"
    assert second.startswith("topology.yaml:8: ")
    config.write_text(config.read_text() + "probing: {nic_cpa: 5, port: 0}\n")
    assert [said.split(": ")[0] for said in complaints(tmp_path, broken, config=config)] == [
        *2 * ["hopsight.yaml:8"],
        "topology.yaml:8",
    ]


def test_what_cannot_be_probed_is_left_out_and_each_remaining_port_keeps_its_own_details(tmp_path: Path) -> None:
    file = yaml.safe_load(SOUND)
    spine, rack_a, rack_b = file["switches"]
    file["hosts"]["db-1"] = ["10.3.0.1", "10.2.1.1"]
    spine.update(ports=["db-1", "station", "new", "rack A", "rack B"], chips=[0, 1, 2, 3, 4], interfaces=list("abcde"))
    file["switches"].append(rack_b | {"name": "new", "address": "10.1.0.4", "ports": ["spine"]})
    file["switches"].append(rack_b | {"name": "behind", "address": "10.1.0.5", "ports": ["rack A"]})
    rack_a["ports"].append("behind")
    rack_a["ports"].append("rack B"), rack_b["ports"].append("rack A")
    (tmp_path / "t.yaml").write_text(yaml.safe_dump(file))
    fabric = fabric_of(check_files(tmp_path / "t.yaml", None)[1])
    assert (fabric.names, fabric.left_out) == (["spine", "rack A", "rack B", "new"], ["behind"])
    assert (fabric.upper_hosts, fabric.upper_addresses, fabric.upper_switches) == (["db-1"], ["10.3.0.1"], ["spine"])
    assert (fabric.port_name[fabric.ports(0)], fabric.port_chip[fabric.ports(0)].tolist()) == (
        list("bcde"),
        [1, 2, 3, 4],
    )
    assert fabric.nic_address.tolist() == [0x0A020001, 0x0A020002, 0x0A020101]
    assert [sentence.rpartition(": ")[2] for sentence in fabric.untested] == ["behind", "spine", "rack A to rack B"]


def test_names_and_macs_are_read_as_people_type_them(tmp_path: Path) -> None:
    typed = (
        SOUND.replace("rack A", "0102")
        .replace("rack B", "1.10")
        .replace("web-1", "no")
        .replace("[10.2.0.1]", "10.2.0.1")
    )
    for number, mac in enumerate(("001c.7300.0099", "00-1C-73-00-00-9A", "12:34:56:00:11:22"), 1):
        typed = typed.replace(f'"02:00:0a:01:00:0{number}"', mac)
    (tmp_path / "t.yaml").write_text(typed, encoding="utf-8-sig", newline="\r\n")
    described = check_files(tmp_path / "t.yaml", None)[1]
    assert described == read_model(tmp_path / "t.yaml", TopologyFile) and described.hosts["no"] == ["10.2.0.1"]
    assert {switch.name: switch.mac for switch in described.switches} == {
        "spine": "00:1c:73:00:00:99",
        "0102": "00:1c:73:00:00:9a",
        "1.10": "12:34:56:00:11:22",
    }


def test_the_peer_link_of_a_probers_tor_does_not_put_its_partner_among_the_spines() -> None:
    described = read_model(Path(__file__).parents[2] / "drills" / "topologies" / "mlag-one-ip.yaml", TopologyFile)
    spine1, spine2, leaf1, leaf2, *_ = described.switches
    spine1.ports.remove("prober-0"), spine2.ports.remove("prober-0")
    leaf1.ports += ["prober-0", "leaf2"]
    leaf2.ports.append("leaf1")
    fabric = fabric_of(described)
    assert (fabric.level[fabric.number["leaf2"]], fabric.with_unprobed_hosts) == (2, ["leaf1", "leaf2"])
    assert fabric.untested[-1].endswith(": leaf1 to leaf2")


def test_ipv6_addresses_beside_ipv4_ones_change_no_ipv4_address(tmp_path: Path) -> None:
    both = SOUND.replace("[10.2.0.1]", '["2001:db8::1", 10.2.0.1, "fe80::1/64"]')
    both = both.replace("10.1.0.1", '[10.1.0.1, "2001:db8::2"]').replace("10.0.0.1", '["2001:db8::3", 10.0.0.1]')
    (tmp_path / "both.yaml").write_text(both), (tmp_path / "plain.yaml").write_text(SOUND)
    assert check_files(tmp_path / "both.yaml", None)[1] == check_files(tmp_path / "plain.yaml", None)[1]
    (said,) = complaints(tmp_path, both.replace("erspan: 2", "erpsan: 2"))
    assert "erpsan" in said
    assert "give one IPv4 address" in complaints(tmp_path, both.replace('"2001:db8::2"', "10.1.0.9"))[0]


def test_a_file_is_utf8_whatever_the_locale_and_any_other_encoding_is_named(tmp_path: Path) -> None:
    text = SOUND.replace("    mirror: null", "    mirror: null\n    pod: Süd")
    (file := tmp_path / "topology.json").write_text(json.dumps(yaml.safe_load(text), ensure_ascii=False), "utf-8-sig")
    plain = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert subprocess.run([sys.executable, "-m", "hopsight", "check", file], env=plain).returncode == 0
    file.write_text(text, "utf-16")
    with pytest.raises(BadInput, match="is not UTF-8"):
        check_files(file, None)


def test_probers_may_be_under_different_switches_if_they_are_equally_far_from_the_racks(tmp_path: Path) -> None:
    file = yaml.safe_load(SOUND)
    spine, *_ = file["switches"]
    file["probers"]["second"] = "10.0.0.2"
    assert "probers.second: no switch links to it" in complaints(tmp_path, yaml.safe_dump(file))[0]
    file["switches"].append(spine | {"name": "edge", "address": "10.1.0.4", "mac": "02:00:0a:01:00:04"})
    file["switches"][-1]["ports"], spine["ports"] = ["second", "spine"], [*spine["ports"], "edge"]
    (said,) = complaints(tmp_path, yaml.safe_dump(file))
    assert "probers.second: it is farther from rack A than another prober is" in said


def test_a_bond_to_one_switch_is_one_nic_and_is_not_called_after_one_member(tmp_path: Path) -> None:
    file = yaml.safe_load(SOUND)
    _, rack_a, rack_b = file["switches"]
    rack_a.update(ports=["spine", "web-1", "web-2", "web-1"], interfaces=list("abcd"))
    rack_b.update(interfaces=["a", "b"], bundles={"Po1": ["b", "c"]})  # as from NetBox, with its first member alone
    (tmp_path / "topology.yaml").write_text(yaml.safe_dump(file))
    fabric = fabric_of(check_files(tmp_path / "topology.yaml", None)[1])
    assert (fabric.nic_host, fabric.untested) == (["web-1", "web-2", "db-1"], [])
    assert fabric.port_name[3:] == ["a", "b or d", "c", "a", "Po1"]


def with_more_racks(folder: Path, *hosts: str, **addresses: list[str]) -> Fabric:
    """One more for each of those hosts."""
    file = yaml.safe_load(SOUND)
    spine, rack_a, _ = file["switches"]
    file["hosts"] |= addresses
    for number, host in enumerate(hosts):
        spine["ports"].append(name := f"rack {'CDEF'[number]}")
        file["switches"].append(rack_a | {"name": name, "address": f"10.1.1.{number}", "ports": ["spine", host]})
    (folder / "topology.yaml").write_text(yaml.safe_dump(file))
    return fabric_of(check_files(folder / "topology.yaml", None)[1])


def test_a_server_that_is_bonded_to_two_tors_has_a_nic_on_each(tmp_path: Path) -> None:
    fabric = with_more_racks(tmp_path, "web-2")
    assert (fabric.nic_host, fabric.bond_mate.tolist()) == (["web-1", "web-2", "db-1", "web-2"], [0, 3, 2, 1])
    assert (fabric.names[fabric.partner[fabric.number["rack A"]]], fabric.untested) == ("rack C", [])


def test_a_server_may_have_a_bond_and_another_nic(tmp_path: Path) -> None:
    fabric = with_more_racks(tmp_path, "gpu", "gpu", "gpu", gpu=["10.3.0.1", "10.3.0.2", "10.3.0.1"])
    assert fabric.bond_mate[3:].tolist() == [5, 4, 3]


def test_racks_that_bonds_join_in_threes_get_only_loopbacks_and_that_is_said(tmp_path: Path) -> None:
    fabric = with_more_racks(tmp_path, "web-2", "web-1")
    assert (fabric.nic_host, fabric.with_unprobed_hosts) == (["db-1"], ["rack A", "rack C", "rack D"])
    assert ["bonded" in said and said.endswith("rack A, rack C, rack D") for said in fabric.untested] == [True]
    with pytest.raises(BadInput, match=r"hosts.*no pair of ToRs"):
        with_more_racks(tmp_path, "web-2", "web-1", "db-1", "db-1")
