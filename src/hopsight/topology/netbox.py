"""A NetBox site as a topology: its active devices, their connected cables and their IPv4 addresses."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import pynetbox
import requests

from hopsight.base.inputs import BadInput
from hopsight.topology.rules import levels_of, mistakes_in
from hopsight.topology.schema import Mirror, Switch, TopologyFile

PROBER_TAG, EXCLUDE_TAG, NO_MIRROR_TAG = "hopsight-prober", "hopsight-exclude", "hopsight-no-mirror"
TIMEOUT_S, PAGE = 120, 1000
CABLE_FIELDS = "connected_endpoints,connected_endpoints_type,connected_endpoints_reachable"

Row = dict[str, Any]


@dataclass(frozen=True)
class Selection:
    sites: list[str]
    switch_roles: list[str]
    loopback: str  # the interface that has a switch's or prober's own address
    mirror: Mirror


class _Impatient(requests.adapters.HTTPAdapter):
    def send(self, request: Any, *args: Any, **options: Any) -> Any:
        options["timeout"] = TIMEOUT_S
        return super().send(request, *args, **options)


def import_netbox(url: str, token: str, selection: Selection) -> tuple[TopologyFile, list[str]]:
    """Also says what was left out, and why. The BadInput has a line for each thing to mend in NetBox."""
    api = pynetbox.api(url, token=token)
    for scheme in ("http://", "https://"):
        api.http_session.mount(scheme, _Impatient())

    def rows(endpoint: Any, fields: str, **filters: object) -> list[Row]:
        """Each page begins after the last ID. By offsets, a row that went meanwhile would take another with it."""
        found: list[Row] = []
        while True:
            last = found[-1]["id"] if found else 0
            page = endpoint.filter(fields=fields, ordering="id", id__gt=last, limit=PAGE, offset=0, **filters)
            if not (more := [dict(record) for record in page]):
                return found
            if more[0]["id"] <= last:
                raise BadInput(f"{url}: it does not list its rows in order of ID")
            found += more

    try:
        devices = rows(
            api.dcim.devices, "id,name,role,location,primary_ip4,tags", site=selection.sites, status="active"
        )
        interfaces = rows(
            api.dcim.interfaces,
            f"id,name,device,lag,mac_address,{CABLE_FIELDS}",
            site=selection.sites,
            cabled=True,
            enabled=True,
            mgmt_only=False,
        )
        addresses = rows(
            api.ipam.ip_addresses,
            "id,address,assigned_object",
            family=4,
            status=["active", "dhcp"],
            assigned_object_type="dcim.interface",
        )
        inventory = _Inventory(selection, devices, interfaces, addresses)
        described = inventory.topology()
    except (pynetbox.RequestError, pynetbox.ContentError, requests.RequestException) as error:
        raise BadInput(f"{url}: {error}") from error
    except (AttributeError, LookupError, TypeError) as error:
        raise BadInput(f"{url}: its answer is not as NetBox's should be: {error!r}") from error
    if problems := inventory.problems + _mistakes(described):
        raise BadInput("\n".join(f"{url}: {problem}" for problem in problems))
    return described, inventory.notes


def _mistakes(described: TopologyFile) -> list[str]:
    lines = []
    for mistake in mistakes_in(described):
        section, *rest = mistake.place
        switch = described.switches[int(rest[0])] if section == "switches" and rest else None
        name = switch.name if switch else rest[0] if rest else section
        if not mistake.problem.endswith("address: "):  # one that is missing has been told of
            lines.append(f"{name}: {mistake.problem}")
    return lines


class _Inventory:
    """Everything is put in order of name, so that the same network gives the same file."""

    def __init__(self, selection: Selection, devices: list[Row], interfaces: list[Row], addresses: list[Row]) -> None:
        self.notes: list[str] = []
        self.problems: list[str] = []
        self._selection = selection
        self._devices = {d["id"]: d for d in devices if d["name"] and not _has_tag(d, EXCLUDE_TAG)}
        self._interfaces = {row["id"]: row for row in interfaces if row["device"]["id"] in self._devices}
        self._addresses: dict[int, str] = {}  # by interface; of several, the oldest
        self._loopbacks: dict[int, str] = {}  # by device
        for row in reversed(addresses):
            interface, address = row["assigned_object"], row["address"].partition("/")[0]
            self._addresses[interface["id"]] = address
            if interface["name"] == selection.loopback:
                self._loopbacks[interface["device"]["id"]] = address
        self._cables = defaultdict[int, list[tuple[Row, Row]]](list)  # by device: its interface, and the far one
        for near in sorted(self._interfaces.values(), key=lambda row: row["name"]):
            if near["connected_endpoints_reachable"] and near["connected_endpoints_type"] == "dcim.interface":
                far_ends = (self._interfaces.get(end["id"]) for end in near["connected_endpoints"])
                self._cables[near["device"]["id"]] += [(near, far) for far in far_ends if far]

    def topology(self) -> TopologyFile:
        devices = sorted(self._devices.values(), key=lambda device: device["name"])
        probers = [device for device in devices if _has_tag(device, PROBER_TAG)]
        switches = [device for device in devices if device["role"]["slug"] in self._selection.switch_roles]
        if not probers or not switches:
            lacking = f"has the tag {PROBER_TAG}" if switches else "has one of the switches' roles"
            raise BadInput(f"no active device of {', '.join(self._selection.sites)} {lacking}")
        switches = self._reached(switches, probers)
        switch_ids, prober_ids = {device["id"] for device in switches}, {device["id"] for device in probers}
        others = (
            d for d in devices if d["role"]["slug"] not in self._selection.switch_roles and d["id"] not in prober_ids
        )
        nics = {interface: address for host in others for interface, address in self._nics(host, switch_ids).items()}
        hosts, listed, gear = defaultdict[str, list[str]](list), [], switch_ids | prober_ids
        for device in switches:
            cables = [(a, b) for a, b in self._cables[device["id"]] if b["id"] in nics or b["device"]["id"] in gear]
            for _, far in cables:
                if far["id"] in nics:
                    hosts[far["device"]["name"]].append(nics[far["id"]])
            listed.append(self._switch(device, cables))
        if not hosts:
            self.problems.append("no host has an IPv4 address on an interface that is cabled to a switch")
        addresses = {device["name"]: self._own_address(device) for device in probers}
        return TopologyFile.model_construct(switches=listed, hosts=dict(hosts), probers=addresses)

    def _reached(self, switches: list[Row], probers: list[Row]) -> list[Row]:
        """If none is, the rules will say so."""
        wiring = [
            Switch.model_construct(name=d["name"], ports=[far["device"]["name"] for _, far in self._cables[d["id"]]])  # type: ignore[call-arg]
            for d in switches
        ]
        names = {device["name"]: "" for device in probers}
        level = levels_of(TopologyFile.model_construct(switches=wiring, hosts={}, probers=names))
        self.notes += [f"{d['name']}: no cable leads to it from a prober" for d in switches if d["name"] not in level]
        return [device for device in switches if device["name"] in level or not level]

    def _nics(self, host: Row, switches: set[int]) -> dict[int, str]:
        """The address for each of its interfaces that is to be probed. A bundle to one switch counts as its first."""
        bundles, found = defaultdict[int, list[tuple[Row, Row]]](list), {}
        for near, far in self._cables[host["id"]]:
            if far["device"]["id"] in switches:
                bundles[(near["lag"] or near)["id"]].append((near, far))
        for interface, members in bundles.items():
            first = members[0][0]
            where = f"{host['name']} {(first['lag'] or first)['name']}"
            if interface not in self._addresses:
                self.notes.append(f"{where}: it has no IPv4 address")
            elif len({far["device"]["id"] for _, far in members}) > 1:
                self.notes.append(f"{where}: it is bonded to two switches, which cannot be watched yet")
            else:
                found[first["id"]] = self._addresses[interface]
        return found

    def _switch(self, device: Row, cables: list[tuple[Row, Row]]) -> Switch:
        mirror = None if _has_tag(device, NO_MIRROR_TAG) else self._selection.mirror
        macs = [near["mac_address"].lower() for near, _ in cables if near["mac_address"]]
        if not macs:
            self.problems.append(f"{device['name']}: none of its cabled interfaces has a primary MAC address")
        elif len(set(macs)) > 1 and mirror and mirror.egress != "none":
            self.problems.append(f"{device['name']}: its interfaces' MACs differ, so its egress copies cannot be used")
        return Switch.model_construct(
            name=device["name"],
            address=self._own_address(device),
            mac=macs[0] if macs else "",
            tier=device["role"]["slug"],
            pod=(device["location"] or {}).get("name", ""),
            mirror=mirror,
            ports=[far["device"]["name"] for _, far in cables],
            interfaces=[near["name"] for near, _ in cables],
        )

    def _own_address(self, device: Row) -> str:
        address = self._loopbacks.get(device["id"]) or (device["primary_ip4"] or {}).get("address", "")
        if not address:
            self.problems.append(
                f"{device['name']}: it has no IPv4 address on {self._selection.loopback}, nor a primary one"
            )
        return address.partition("/")[0]


def _has_tag(device: Row, slug: str) -> bool:
    return any(tag["slug"] == slug for tag in device["tags"])
