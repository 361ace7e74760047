"""No address of a host is dropped unsaid, no two locations become one pod, and a refusal's cure works."""

from dataclasses import replace

import pytest

from hopsight.topology.dual_stack import as_written
from hopsight.topology.netbox import import_netbox
from hopsight.topology.rules import mistakes_in
from hopsight.topology.schema import TopologyFile
from tests.topology.test_ipv6_addresses import described
from tests.topology.test_netbox_answers import SELECTION, NetBox, netbox  # noqa: F401

BOTH = replace(SELECTION, families=(4, 6))


@pytest.fixture
def server(netbox: NetBox) -> NetBox:  # noqa: F811
    """A NetBox that also heeds the filters on a device's site and an address's status."""
    passes = netbox.passes

    def also_by_site_and_status(row: dict, filters: dict[str, list[str]]) -> bool:
        return passes(row, filters) and all(row[it] in filters[it] for it in {"site", "status"} & {*row} & {*filters})

    netbox.passes = also_by_site_and_status  # type: ignore[method-assign]
    return netbox


def add_primary_ipv6(server: NetBox, status: str, is_on_a_vlan: bool = False) -> tuple[str, str]:
    """Gives a host both its primary addresses, and returns its name and the first of them."""
    ipv4 = server.tables["ip-addresses"][-1]
    port = ipv4["assigned_object"]
    if is_on_a_vlan:
        port = port | {"id": 8000, "name": "eth0.600", "parent": {"id": port["id"]}, "connected_endpoints": None}
        server.tables["interfaces"].append(port)
    ipv6 = {"id": 9000, "address": "fd02::9/64", "status": status, "assigned_object": port}
    server.tables["ip-addresses"].append(ipv6)
    [host] = (row for row in server.tables["devices"] if row["id"] == port["device"]["id"])
    host |= {"primary_ip4": ipv4, "primary_ip6": ipv6}
    return host["name"], ipv4["address"].partition("/")[0]


@pytest.mark.parametrize(("status", "is_on_a_vlan"), [("slaac", False), ("active", True)])
def test_a_host_keeps_both_its_addresses(server: NetBox, status: str, is_on_a_vlan: bool) -> None:
    host, ipv4 = add_primary_ipv6(server, status, is_on_a_vlan)
    found, notes = import_netbox(server.url, "", BOTH)
    assert [*map(as_written, found.hosts[host])] == [[ipv4, "fd02::9"]]
    assert not [note for note in notes if "none is primary" in note]


def test_a_primary_address_that_is_not_probed_gets_a_line(server: NetBox) -> None:
    host, _ = add_primary_ipv6(server, "reserved")
    notes = import_netbox(server.url, "", BOTH)[1]
    assert [note for note in notes if note.startswith(f"left out: {host}'s address fd02::9")]


def test_locations_that_share_a_name_are_different_pods(server: NetBox) -> None:
    places = [("east", 1, "Hall 1"), ("west", 2, "Hall 1"), ("west", 3, "Row A"), ("west", 4, "Row A")]
    places += [("west", 5, "Hall 2")] * 2
    switches = [row for row in server.tables["devices"] if row["role"]["slug"] == "switch"]
    for device in server.tables["devices"]:
        device["site"] = "east"
    for device, (site, number, name) in zip(switches[: len(places)], places, strict=True):
        device |= {"site": site, "location": {"id": number, "name": name}}
    found, notes = import_netbox(server.url, "", replace(SELECTION, sites=["east", "west"]))
    pods = {"Hall 1 (east)", "Hall 1 (west)", "Row A (location 3)", "Row A (location 4)"}
    assert {switch.pod for switch in found.switches} - {""} == {*pods, "Hall 2"}
    assert {f"renamed: the pod {pod}: another location has its name" for pod in pods} <= {*notes}


def test_ipv6_addresses_that_cannot_be_paired_are_refused_where_they_would_be_probed() -> None:
    unpaired = ["10.9.0.1", "10.9.0.2", "fd09::2"]
    (mistake,) = mistakes_in(described(2, gpu=unpaired))
    assert mistake.place == ("hosts", "gpu") and '[[10.9.0.1, "fd09::2"], [10.9.0.2]]' in mistake.cure
    assert not [*mistakes_in(described(2, gpu=[["10.9.0.1", "fd09::2"], ["10.9.0.2"]]))]
    assert not [*mistakes_in(described(2, gpu=unpaired, station="10.0.0.1"))]


def buildings(core: list[str]) -> TopologyFile:
    ports = dict.fromkeys(core, ["a-border", "b-border"])  # noqa: RUF024
    for own in "ab":
        ports[f"{own}-spine"] = [f"{own}-prober", f"{own}-rack", f"{own}-border"]
        ports |= {f"{own}-rack": [f"{own}-spine", f"{own}-web"], f"{own}-border": [f"{own}-spine", *core]}
    switches = [
        {"name": name, "address": f"10.1.0.{n}", "mac": f"02:00:00:00:00:0{n}", "mirror": {}, "ports": peers}
        for n, (name, peers) in enumerate(ports.items(), 1)
    ]
    hosts, probers = {"a-web": "10.2.0.1", "b-web": "10.2.1.1"}, {"a-prober": "10.0.0.1", "b-prober": "10.0.0.2"}
    return TopologyFile.model_validate({"switches": switches, "hosts": hosts, "probers": probers})


def test_the_refusal_of_a_core_between_two_fabrics_names_it_and_a_cure_that_works() -> None:
    cures = {mistake.cure for mistake in mistakes_in(buildings(["core-1", "core-2"]))}
    assert cures == {"Leave core-1, core-2 out of the file, with the ports that lead there"}
    assert not [*mistakes_in(buildings([]))]
