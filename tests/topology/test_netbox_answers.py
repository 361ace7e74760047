"""`import-netbox` against a stand-in, for what a real NetBox does only now and then."""

import json
import os
import stat
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import parse_qs, parse_qsl, urlencode, urlsplit

import pytest

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.inventory import PROBER_TAG, Selection
from hopsight.topology.load import build_fabric
from hopsight.topology.netbox import by_tenant, import_netbox
from hopsight.topology.replace import replace_topology
from hopsight.topology.schema import Mirror, Switch, TopologyFile

TOPOLOGY = read_model(Path(__file__).parents[2] / "drills" / "topologies" / "one-uplink-missing.yaml", TopologyFile)
MAX_PAGE_SIZE = 5
SELECTION = Selection(["site"], ["switch"], "Loopback0", Mirror())


def tables_of(topology: TopologyFile) -> dict[str, list[dict]]:
    """Each begins with a row that is no part of the network."""
    switches = {switch.name: switch for switch in topology.switches}
    own = topology.probers | {name: switch.address for name, switch in switches.items()}
    ids = {name: number for number, name in enumerate(["spare", *topology.hosts, *own], 1)}
    devices = [
        {"id": number, "name": name, "role": {"slug": "switch" if name in switches else "server"}, "location": None}
        | {"primary_ip4": {"address": own.get(name, "")}, "tags": [{"slug": PROBER_TAG}] * (name in topology.probers)}
        for name, number in ids.items()
    ]
    cables = [("spare", "spare")]
    cables += [
        (name, peer) for name in switches for peer in switches[name].ports if peer not in switches or name < peer
    ]
    interfaces, addresses = [], []
    for number, name in enumerate((name for cable in cables for name in cable), 2):
        interface = {"id": number, "name": f"eth{number}", "device": {"id": ids[name], "name": name}}
        cable = {"connected_endpoints": [{"id": number ^ 1}], "connected_endpoints_type": "dcim.interface"}
        mac = switches[name].mac if name in switches else None
        interfaces.append(interface | cable | {"connected_endpoints_reachable": True, "lag": None, "mac_address": mac})
        for address in topology.hosts.get(name, ["10.9.9.9"] * (name == "spare")):
            addresses.append({"id": number, "address": f"{address}/24", "assigned_object": interface})
    return {"devices": devices, "interfaces": interfaces, "ip-addresses": addresses}


class NetBox(HTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.tables = f"http://127.0.0.1:{self.server_port}", tables_of(TOPOLOGY)
        self.answer: Callable[[str, dict], object] = lambda table, page: page

    def passes(self, row: dict, filters: dict[str, list[str]]) -> bool:
        if "mgmt_only" in filters and row.get("mgmt_only", False) != (filters["mgmt_only"] == ["True"]):
            return False
        if "enabled" in filters and row.get("enabled", True) != (filters["enabled"] == ["True"]):
            return False
        if "cabled" in filters and not row["connected_endpoints"]:
            return False
        return "role" not in filters or not self._with_parents(row["role"]["slug"]).isdisjoint(filters["role"])

    def _with_parents(self, slug: str) -> set[str]:
        roles = self.tables.get("device-roles", [])
        parent = next((role["parent"] for role in roles if role["slug"] == slug), None)
        return {slug} | (self._with_parents(parent["name"]) if parent else set())

    def site(self, sample: str) -> dict[str, dict]:
        """Serves a file of `imports/`, and gives its devices by name."""
        self.tables = json.loads((Path(__file__).parent / "imports" / f"netbox-{sample}.json").read_text())
        return {device["name"]: device for device in self.tables["devices"]}

    def with_notes(self, loopback: str | None = None) -> tuple[dict[str, Switch], dict[str, list[str]], list[str]]:
        described, notes = import_netbox(self.url, "token", Selection(["site"], ["spine", "tor"], loopback, Mirror()))
        return {switch.name: switch for switch in described.switches}, described.hosts, notes

    def imported(self) -> TopologyFile:
        return import_netbox(self.url, "token", SELECTION)[0]


class Handler(BaseHTTPRequestHandler):
    server: NetBox

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        table, query = url.path.split("/")[-2], dict(parse_qsl(url.query))
        rows = [row for row in self.server.tables[table] if row["id"] > int(query.get("id__gt", 0))]
        rows = [row for row in rows if self.server.passes(row, parse_qs(url.query))]
        start = int(query.get("offset", 0))
        following = f"{self.server.url}{url.path}?{urlencode(query | {'offset': start + MAX_PAGE_SIZE})}"
        page = {"count": len(rows), "results": rows[start : start + MAX_PAGE_SIZE]}
        page["next"] = following if start + MAX_PAGE_SIZE < len(rows) else None
        body = json.dumps(self.server.answer(table, page)).encode()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def netbox(monkeypatch: pytest.MonkeyPatch) -> Iterator[NetBox]:
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with NetBox() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("changed", ["devices", "interfaces", "ip-addresses"])
def test_a_row_that_goes_between_two_pages_takes_no_other_with_it(netbox: NetBox, changed: str) -> None:
    whole, without_first = netbox.imported(), netbox.tables[changed][1:]
    assert whole.hosts == TOPOLOGY.hosts

    def answer(table: str, page: dict) -> dict:
        netbox.tables |= {changed: without_first} if table == changed else {}
        return page

    netbox.answer = answer
    assert netbox.imported().model_dump() == whole.model_dump()


@pytest.mark.parametrize(
    "page", [{"detail": "Down for maintenance"}, {"count": 1, "next": None, "results": [{"id": 1, "address": None}]}]
)
def test_an_answer_that_makes_no_sense_is_one_more_failed_import(netbox: NetBox, page: dict) -> None:
    """With `--every`, any other exception ends the command."""
    netbox.answer = lambda table, sound: page if table == "ip-addresses" else sound
    with pytest.raises(BadInput, match=netbox.url):
        netbox.imported()


def test_the_new_file_is_found_and_may_be_read_as_the_old_one_was(tmp_path: Path) -> None:
    """The nodes run as another user, and one that cannot read the file cannot start."""
    file, link = tmp_path / "topology.json", tmp_path / "link.json"
    replace_topology(file, TOPOLOGY, False), file.chmod(0o644), link.symlink_to(file)
    changed, usual = TOPOLOGY.model_copy(update={"probers": {"prober-0": "10.0.0.9"}}), os.umask(0o077)
    try:
        replace_topology(link, changed, False)
    finally:
        os.umask(usual)
    assert stat.S_IMODE(link.stat().st_mode) == 0o644
    assert read_model(file, TopologyFile).probers == changed.probers


def test_a_switch_of_a_child_role_is_a_switch(netbox: NetBox) -> None:
    netbox.site("child-role")
    switches, hosts, notes = netbox.with_notes()
    assert (len(switches), list(hosts), notes) == (4, ["server-1", "server-2", "server-3"], [])


def test_a_switch_of_a_role_that_was_not_given_is_told_of(netbox: NetBox) -> None:
    netbox.site("child-role")
    netbox.tables["device-roles"][-1]["parent"] = None
    assert netbox.with_notes()[2][-1] == (
        "left out: server-3: it hangs from rack-3, a storage-tor. If that is a switch, give --switch-role storage-tor"
    )


def test_a_switch_without_a_name_is_told_of_with_its_servers(netbox: NetBox) -> None:
    netbox.site("unnamed-tor")
    assert netbox.with_notes()[2] == [
        "left out: device 7, a tor: it has no name",
        "left out: server-3: no connected cable leads to a switch",
    ]


def test_a_cable_to_a_device_that_is_not_active_is_told_of(netbox: NetBox) -> None:
    devices = netbox.site("child-role")
    netbox.tables["devices"].remove(devices["rack-3"])
    assert netbox.with_notes()[2][0].startswith("left out: rack-3, on spine Ethernet")


def test_two_servers_of_one_name_stay_two(netbox: NetBox) -> None:
    netbox.site("child-role")["server-2"]["name"] = "server-1"
    _, hosts, notes = netbox.with_notes()
    assert list(hosts) == ["server-1 (device 4)", "server-1 (device 6)", "server-3"] and len(notes) == 2


def test_a_switch_never_gets_its_management_address(netbox: NetBox) -> None:
    netbox.site("other-loopback")
    assert netbox.with_notes()[0]["rack-1"].address == "10.11.0.2"
    with pytest.raises(BadInput, match=r"rack-1: .* on Loopback0, and its primary one is on oob, which is for manage"):
        netbox.with_notes("Loopback0")


def test_a_primary_address_in_place_of_a_loopbacks_is_told_of(netbox: NetBox) -> None:
    netbox.site("other-loopback")["rack-1"]["primary_ip4"] = {"id": 4, "address": "10.11.0.2/32"}
    assert netbox.with_notes("Loopback0")[2] == [
        "guessed: rack-1: it has no IPv4 address on Loopback0, so it gets its primary one, 10.11.0.2"
    ]


@pytest.mark.parametrize("name", ["eth0.100", "br0", "lo"])
def test_a_servers_address_may_be_on_a_vlan_a_bridge_or_its_loopback(netbox: NetBox, name: str) -> None:
    netbox.site("bundles")
    address, interfaces = netbox.tables["ip-addresses"][-1], netbox.tables["interfaces"]
    port = next(row for row in interfaces if row["id"] == address["assigned_object"]["id"])
    virtual = port | {"id": 99, "name": name, "connected_endpoints": None}
    virtual["parent"] = {"id": port["id"]} if name == "eth0.100" else None
    port["bridge"] = {"id": 99} if name == "br0" else None
    interfaces.append(virtual)
    address["assigned_object"] |= {"id": 99, "name": name}
    _, hosts, notes = netbox.with_notes()
    assert (hosts["server-2"], notes) == (["10.12.2.1"], [])


@pytest.mark.parametrize("has_primary", [True, False])
def test_of_a_servers_vlans_the_primary_is_taken_or_else_the_guess_is_told(netbox: NetBox, has_primary: bool) -> None:
    server = netbox.site("bundles")["server-2"]
    address, interfaces = netbox.tables["ip-addresses"].pop(), netbox.tables["interfaces"]
    port = next(row for row in interfaces if row["id"] == address["assigned_object"]["id"])
    for number, own in (98, "192.168.77.9/24"), (99, "10.12.2.1/24"):
        vlan = {"id": number, "name": f"eth0.{number}"}
        interfaces.append(port | vlan | {"connected_endpoints": None, "parent": {"id": port["id"]}})
        row = address | {"id": number, "address": own, "assigned_object": address["assigned_object"] | vlan}
        netbox.tables["ip-addresses"].append(row)
    server["primary_ip4"] = row if has_primary else None
    _, hosts, notes = netbox.with_notes()
    guess = ["192.168.77.9"], ["guessed: 192.168.77.9 is probed, and not 10.12.2.1 on the same port: none is primary"]
    assert (hosts["server-2"], notes) == ((["10.12.2.1"], []) if has_primary else guess)


def test_a_switchs_bundles_are_kept(netbox: NetBox) -> None:
    netbox.site("bundles")
    assert netbox.with_notes()[0]["rack-1"].bundles == {"PortChannel1": ["Ethernet100", "Ethernet96"]}


def test_devices_are_listed_by_their_tenant(netbox: NetBox) -> None:
    devices = netbox.tables["devices"]
    for device in devices:
        device["tenant"] = {"slug": "search"} if device["id"] in (2, 7) else None
    assert by_tenant(netbox.url, "token", ["site"]) == {"search": [devices[1]["name"], devices[6]["name"]]}


def ends_of_an_uplink(netbox: NetBox) -> tuple[dict, dict]:
    """The two ends of an uplink of a switch that has another."""
    rows, switches = {row["id"]: row for row in netbox.tables["interfaces"]}, {s.name: s for s in TOPOLOGY.switches}
    pairs = ((row, rows[row["id"] ^ 1]) for row in rows.values())
    has_two = {name for name, switch in switches.items() if len(switches.keys() & switch.ports) > 1}
    return next(pair for pair in pairs if {end["device"]["name"] for end in pair} <= has_two)


@pytest.mark.parametrize("why", ["disabled", "not `connected`", "no interface"])
def test_an_uplink_that_is_left_out_is_told_of(netbox: NetBox, why: str) -> None:
    near, far = ends_of_an_uplink(netbox)
    netbox.tables["interfaces"].remove(far)
    near["connected_endpoints_reachable"] = why == "disabled"
    near["connected_endpoints_type"] = None if why == "no interface" else "dcim.interface"
    assert any(near["name"] in note and why in note for note in import_netbox(netbox.url, "", SELECTION)[1])


def test_an_uplink_that_is_disabled_at_both_ends_is_told_of(netbox: NetBox) -> None:
    for end in (ends := ends_of_an_uplink(netbox)):
        end["enabled"] = False
    assert any(ends[0]["name"] in note and "disabled" in note for note in import_netbox(netbox.url, "", SELECTION)[1])


def test_a_prober_never_gets_a_vip(netbox: NetBox) -> None:
    [prober] = (row for row in netbox.tables["devices"] if row["name"] == min(TOPOLOGY.probers))
    prober["primary_ip4"] = vip = {"id": 9000, "address": "10.99.0.1/32", "role": {"value": "vip"}}
    netbox.tables["ip-addresses"].append(vip | {"assigned_object": {"id": 9000, "name": "dummy0"}})
    with pytest.raises(BadInput, match="it has no IPv4 address"):
        import_netbox(netbox.url, "", SELECTION)


def test_a_cable_with_two_ends_on_each_side_is_two_links(netbox: NetBox) -> None:
    sides = [[end, end | {"id": 9000 + n, "name": "eth900"}] for n, end in enumerate(ends_of_an_uplink(netbox))]
    for own, others in (sides, sides[::-1]):
        netbox.tables["interfaces"].append(own[1])
        for end in own:
            end["connected_endpoints"] = [{"id": other["id"]} for other in others]
    ports = {switch.name: switch.ports for switch in import_netbox(netbox.url, "", SELECTION)[0].switches}
    assert ports[sides[0][0]["device"]["name"]].count(sides[1][0]["device"]["name"]) == 2


@pytest.mark.parametrize("is_vip", [False, True], ids=["an older one", "a VIP"])
def test_a_host_gets_its_own_address_and_not_one_that_may_move(netbox: NetBox, is_vip: bool) -> None:
    older = netbox.tables["ip-addresses"][-1]
    netbox.tables["ip-addresses"].append(own := older | {"id": 9000})
    older |= {"address": "10.99.0.1/32", "role": {"value": "vip", "label": "VIP"} if is_vip else None}
    [host] = (row for row in netbox.tables["devices"] if row["id"] == own["assigned_object"]["device"]["id"])
    host["primary_ip4"] = None if is_vip else {"id": 9000, "address": own["address"]}
    assert import_netbox(netbox.url, "", SELECTION)[0].hosts == TOPOLOGY.hosts


@pytest.mark.parametrize(
    ("platform", "system"), [("arista-eos", "eos"), ("sonic-spectrum-3", "sonic-spectrum"), ("sonic", None)]
)
def test_a_platform_gives_the_switch_its_system(netbox: NetBox, platform: str, system: str | None) -> None:
    for device in netbox.tables["devices"]:
        device["platform"] = {"slug": platform}
    assert {switch.os for switch in netbox.imported().switches} == {system}


def test_an_underlay_is_imported_without_its_servers(netbox: NetBox) -> None:
    described = import_netbox(netbox.url, "", Selection(["site"], ["switch"], "Loopback0", Mirror(), has_hosts=False))[
        0
    ]
    ports = {switch.name: sorted(switch.ports) for switch in described.switches}
    assert not described.hosts and len(build_fabric(described)) == len(TOPOLOGY.switches)
    assert ports == {
        it.name: sorted(peer for peer in it.ports if peer not in TOPOLOGY.hosts) for it in TOPOLOGY.switches
    }
