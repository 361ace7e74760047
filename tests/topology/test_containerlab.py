"""`import-containerlab` makes of each node what its lab's author meant, or says what it did instead."""

from pathlib import Path

import pytest
import yaml

from hopsight.base.inputs import BadInput
from hopsight.topology.containerlab import import_containerlab
from hopsight.topology.schema import TopologyFile

LABS = Path(__file__).parent / "imports"


def tops(described: TopologyFile) -> list[str]:
    return [switch.name for switch in described.switches if "prober-0" in switch.ports]


def changed(folder: Path, nodes: dict, *links: str, **fields: object) -> Path:
    """The lab of two racks, with more."""
    lab = yaml.safe_load((LABS / "two-racks.clab.yml").read_text())
    lab["topology"] |= fields
    lab["topology"]["nodes"] |= nodes
    lab["topology"]["links"] += [{"endpoints": link.split()} for link in links]
    (file := folder / "lab.clab.yml").write_text(yaml.safe_dump(lab))
    return file


def test_ports_get_the_names_that_their_system_has_the_added_probers_too(tmp_path: Path) -> None:
    lab = changed(tmp_path, {"spine-b": {"kind": "ceos"}})
    names = {switch.name: switch.interfaces for switch in import_containerlab(lab, [])[0].switches}
    assert names["spine-a"] == names["rack-a"] == ["Ethernet0", "Ethernet4", "Ethernet8"]
    assert names["spine-b"] == ["Ethernet1", "Ethernet2", "Ethernet3"]


def test_a_kind_gives_the_system_only_where_it_leaves_no_doubt(tmp_path: Path) -> None:
    switches = import_containerlab(changed(tmp_path, {"spine-b": {"kind": "arista_ceos"}}), [])[0].switches
    assert {switch.name: switch.os for switch in switches if switch.os} == {"spine-b": "eos"}


def test_the_prober_goes_above_the_racks_and_not_on_a_way_out() -> None:
    described, notes = import_containerlab(LABS / "exit-switch.clab.yml", [])
    assert tops(described) == ["spine-a", "spine-b"]
    assert not [note for note in notes if note.startswith("not tested")]


def test_a_spine_that_lacks_a_rack_gets_the_prober_too(tmp_path: Path) -> None:
    nodes = {"rack-c": {"kind": "sonic-vs"}, "mail": {"kind": "linux"}}
    lab = changed(tmp_path, nodes, "spine-a:eth3 rack-c:eth1", "rack-c:eth2 mail:eth1")
    assert tops(import_containerlab(lab, [])[0]) == ["spine-a", "spine-b"]


def test_containers_that_something_else_starts_are_hosts() -> None:
    described, _ = import_containerlab(LABS / "cluster-workers.clab.yml", [])
    assert list(described.hosts) == ["web", "db", "worker-a", "worker-b"]


def test_a_linux_node_with_several_links_is_known_by_its_image_or_else_guessed_aloud(tmp_path: Path) -> None:
    spines, both_racks = {"spine-a": {"kind": "linux"}}, "rack-b:eth4 web:eth2"
    described, notes = import_containerlab(lab := changed(tmp_path, spines, both_racks), [])
    assert "guessed: spine-a is a host. If not, give --switch spine-a" in notes
    assert tops(import_containerlab(lab, [], switches=["spine-a"])[0]) == ["spine-a", "spine-b"]

    routers = {name: {"kind": "linux", "group": "routers"} for name in ("spine-a", "rack-a", "rack-b")}
    lab = changed(tmp_path, routers, both_racks, groups={"routers": {"image": "quay.io/frrouting/frr:10"}})
    described, _ = import_containerlab(lab, [])
    assert (tops(described), sorted(described.hosts)) == (["spine-a", "spine-b"], ["db", "web"])


def test_all_that_is_left_out_is_told(tmp_path: Path) -> None:
    nodes = {"lan": {"kind": "bridge"}, "printer": {"kind": "linux"}, "spare": {"kind": "sonic-vs"}}
    lab = changed(tmp_path, nodes, "rack-a:eth4 lan:a", "printer:eth1 lan:b", "rack-b:eth4 wbe:eth1")
    described, notes = import_containerlab(lab, [])
    assert len(described.switches) == 4
    assert [note.split(": ")[1] for note in notes if note.startswith("left out")] == [
        "the link rack-b:eth4 to wbe:eth1",
        "lan",
        "printer",
        "spare",
    ]


def test_a_node_is_given_one_part(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="web: name it once"):
        import_containerlab(changed(tmp_path, {}), ["web"], hosts=["web"])


def test_empty_sections_and_numbers_for_names_are_read_and_a_link_to_the_outside_is_told(tmp_path: Path) -> None:
    lab = changed(tmp_path, {7: {"kind": "linux"}}, "rack-a:eth9 7:eth1", groups=None)
    given = yaml.safe_load(lab.read_text())
    given["topology"]["links"].append({"type": "macvlan", "endpoint": {"node": "rack-a", "interface": "eth8"}})
    lab.write_text(yaml.safe_dump(given))
    described, notes = import_containerlab(lab, [])
    assert "7" in described.hosts and "left out: the link at rack-a:eth8: it leaves the lab" in notes


@pytest.mark.parametrize("kind", ["${UNSET_KIND:=linux}", "${SET_KIND:-ceos}", "$SET_KIND", "${UNSET_KIND-$SET_KIND}"])
def test_a_kind_that_is_a_variable_has_its_value(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str) -> None:
    monkeypatch.setenv("SET_KIND", "linux")
    plain = import_containerlab(changed(tmp_path, {"mail": {"kind": "linux"}}, "rack-a:eth4 mail:eth1"), [])
    assert import_containerlab(changed(tmp_path, {"mail": {"kind": kind}}, "rack-a:eth4 mail:eth1"), []) == plain


def test_an_unknown_kind_is_judged_by_its_links_and_told(tmp_path: Path) -> None:
    lab = changed(tmp_path, {"mail": {"kind": "novel"}, "spine-a": {"kind": "novel"}}, "rack-a:eth4 mail:eth1")
    described, notes = import_containerlab(lab, [])
    assert "mail" in described.hosts and tops(described) == ["spine-a", "spine-b"]
    assert {"guessed: mail is a host", "guessed: spine-a is a switch"} < {note.partition(".")[0] for note in notes}


@pytest.mark.parametrize("own", ["10.2.0.1", "10.1.0.1", "10.0.0.1"])
def test_a_hosts_address_on_its_link_is_kept(tmp_path: Path, own: str) -> None:
    lab = yaml.safe_load((file := changed(tmp_path, {"mail": {"kind": "linux"}})).read_text())
    ends = [{"node": "rack-a", "interface": "eth5"}, {"node": "mail", "interface": "eth2", "ipv4": f"{own}/24"}]
    brief = {"endpoints": ["rack-a:eth4", "mail:eth1"], "ipv4": ["172.16.2.1/24", "172.16.2.30/24"]}
    lab["topology"]["links"] += [brief, {"endpoints": ends}]
    file.write_text(yaml.safe_dump(lab))
    described, notes = import_containerlab(file, [])
    assert described.hosts["mail"] == ["172.16.2.30", own]
    assert any(note.startswith("left out: 172.16.2.1") for note in notes)


def test_dells_sonic_is_sonic(tmp_path: Path) -> None:
    described, _ = import_containerlab(changed(tmp_path, {"spine-a": {"kind": "dell_sonic"}}), [])
    [spine] = (switch for switch in described.switches if switch.name == "spine-a")
    assert (spine.mirror.erspan, spine.interfaces) == (1, ["Ethernet0", "Ethernet1", "Ethernet2"])


def test_each_address_of_a_server_stays_under_the_tor_that_its_link_leads_to(tmp_path: Path) -> None:
    lab = yaml.safe_load((file := changed(tmp_path, {"both": {"kind": "linux"}})).read_text())
    given = {"rack-b": "10.20.2.5", "rack-a": "10.20.1.5"}
    for number, (tor, address) in enumerate(given.items(), 1):
        lab["topology"]["links"].append({"endpoints": [f"both:eth{number}", f"{tor}:eth9"], "ipv4": [address, ""]})
    file.write_text(yaml.safe_dump(lab))
    described, _ = import_containerlab(file, [])
    tors = [switch.name for switch in described.switches if "both" in switch.ports]
    assert dict(zip(tors, described.hosts["both"], strict=True)) == given


def test_a_server_that_runs_a_routers_image_is_not_taken_for_a_spine() -> None:
    with pytest.raises(BadInput, match=r"gpu1, gpu2: may be a switch, or a server .* --host"):
        import_containerlab(lab := LABS / "servers-run-frr.clab.yml", [])
    described, _ = import_containerlab(lab, [], hosts=["gpu1", "gpu2"])
    assert (len(described.switches), len(described.hosts), tops(described)) == (4, 3, ["spine1", "spine2"])


def test_each_plane_gets_the_prober() -> None:
    described, _ = import_containerlab(LABS / "two-planes.clab.yml", [])
    assert (len(described.switches), tops(described)) == (6, ["p0-spine", "p1-spine"])
    assert [*map(len, described.hosts.values())] == [2, 2]


def test_each_plane_may_have_its_own_prober_but_those_that_share_one_must_share_both(tmp_path: Path) -> None:
    lab = yaml.safe_load((LABS / "two-planes.clab.yml").read_text())
    for plane in "01":
        lab["topology"]["nodes"][f"station{plane}"] = {"kind": "linux"}
        lab["topology"]["links"].append({"endpoints": [f"station{plane}:eth1", f"p{plane}-spine:eth9"]})
    (file := tmp_path / "lab.clab.yml").write_text(yaml.safe_dump(lab))
    assert [*import_containerlab(file, ["station0", "station1"])[0].probers] == ["station0", "station1"]
    lab["topology"]["links"].append({"endpoints": ["station1:eth2", "p0-spine:eth10"]})
    file.write_text(yaml.safe_dump(lab))
    with pytest.raises(BadInput, match="no path leads from it to p1-leaf1"):
        import_containerlab(file, ["station0", "station1"])


def test_no_erspan_type_is_written_for_a_system_whose_type_is_not_known(tmp_path: Path) -> None:
    described, _ = import_containerlab(changed(tmp_path, {"spine-a": {"kind": "nokia_srlinux"}}), [])
    [spine] = (switch for switch in described.switches if switch.name == "spine-a")
    assert spine.mirror.model_dump(exclude_unset=True) == {"egress": "none"}
