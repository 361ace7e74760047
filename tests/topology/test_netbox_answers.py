"""`import-netbox` against a stand-in, for what a real NetBox does only now and then."""

import json
import os
import stat
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.netbox import PROBER_TAG, Selection, import_netbox
from hopsight.topology.replace import replace_topology
from hopsight.topology.schema import Mirror, TopologyFile

TOPOLOGY = read_model(Path(__file__).parents[2] / "drills" / "topologies" / "one-uplink-missing.yaml", TopologyFile)
MAX_PAGE_SIZE = 5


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

    def imported(self) -> TopologyFile:
        return import_netbox(self.url, "token", Selection(["site"], ["switch"], "Loopback0", Mirror()))[0]


class Handler(BaseHTTPRequestHandler):
    server: NetBox

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        table, query = url.path.split("/")[-2], dict(parse_qsl(url.query))
        rows = [row for row in self.server.tables[table] if row["id"] > int(query.get("id__gt", 0))]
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
