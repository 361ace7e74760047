"""NetBox's rows as a topology: its active devices, their connected cables and their addresses."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from hopsight.base.inputs import BadInput
from hopsight.topology.dual_stack import FAMILIES, family_of, in_family, one_address
from hopsight.topology.rules import levels_of
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight.topology.systems import system_of
from hopsight.topology.watchable import some

PROBER_TAG, EXCLUDE_TAG, NO_MIRROR_TAG = "hopsight-prober", "hopsight-exclude", "hopsight-no-mirror"
USUAL_LOOPBACKS = re.compile(r"loopback ?0|lo0?|lo0\.0|system0(\.0)?", re.IGNORECASE)
FLOATING_ROLES = {"anycast", "vip", "vrrp", "hsrp", "glbp", "carp"}  # such an address may be answered by another device
ADDRESSES_IN_USE = "active", "dhcp", "slaac"  # NetBox's statuses

Row = dict[str, Any]


@dataclass(frozen=True)
class Selection:
    sites: list[str]
    switch_roles: list[str]
    loopback: str | None  # the interface that has a switch's or prober's own address; or else any of the usual ones
    mirror: Mirror
    families: tuple[int, ...] = (4,)
    has_hosts: bool = True

    @property
    def an_address(self) -> str:
        return f"{' or '.join(f'IPv{family}' for family in self.families)} address"


def ids_of(rows: list[Row]) -> set[int]:
    return {row["id"] for row in rows}


class Inventory:
    """Everything is put in order of name, so that the same network gives the same file."""

    def __init__(
        self,
        selection: Selection,
        devices: list[Row],
        interfaces: list[Row],
        addresses: list[Row],
        switches: set[int],
        management: set[int],
        virtual: list[Row],
    ) -> None:
        self.notes: list[str] = []
        self.problems: list[str] = []
        self._selection, self._switch_ids, self._management = selection, switches, management
        self._listed = ids_of(devices)
        self._devices = self._named([device for device in devices if not _has_tag(device, EXCLUDE_TAG)])
        self._interfaces = {row["id"]: row for row in interfaces}
        self._addresses: dict[int, str] = {}  # by interface; of several, the primary or else the oldest
        self._loopbacks: dict[int, str] = {}  # by device
        self._interface_of = {row["id"]: row["assigned_object"] for row in addresses}  # by address
        primary = {row.get("id") for device in devices for row in self._primaries(device)}
        self._with_primary = {
            (row["assigned_object"]["id"], family_of(row["address"])) for row in addresses if row["id"] in primary
        }
        self._pods = self._pod_names([device for device in self._devices.values() if device["id"] in switches])
        self._floating = {row["id"] for row in addresses if (row.get("role") or {}).get("value") in FLOATING_ROLES}
        own = (row for row in addresses if row["id"] not in self._floating and not _is_link_local(row))
        for row in sorted(own, key=lambda row: (row["id"] in primary, -row["id"])):
            interface, address = row["assigned_object"], row["address"].partition("/")[0]
            self._addresses[interface["id"]] = _in_place_of(self._addresses.get(interface["id"]), address)
            if self._is_loopback(interface["name"]):
                device = interface["device"]["id"]
                self._loopbacks[device] = _in_place_of(self._loopbacks.get(device), address)
        self._carried = defaultdict[int, list[int]](list)  # by interface: its VLANs' interfaces, and its bridge
        for row in (*interfaces, *virtual):
            if row.get("parent"):
                self._carried[row["parent"]["id"]].append(row["id"])
            if row.get("bridge"):
                self._carried[row["id"]].append(row["bridge"]["id"])
        self._cables = defaultdict[int, list[tuple[Row, Row]]](list)  # by device: its interface, and the far one
        for near in sorted(interfaces, key=lambda row: row["name"]):
            if near["device"]["id"] in self._devices:
                for end in self._far_ends(near):
                    self._add_cable(near, end)

    def _primaries(self, device: Row) -> list[Row]:
        return [row for family in self._selection.families if (row := device.get(f"primary_ip{family}"))]

    def _far_ends(self, near: Row) -> list[Row]:
        """The interfaces to which its cable leads."""
        ends, kind = near["connected_endpoints"] or [], near["connected_endpoints_type"]
        if not near["connected_endpoints_reachable"] or kind != "dcim.interface":
            self._tell_of_port(
                near, "its cable is not `connected`" if kind == "dcim.interface" else "its cable ends at no interface"
            )
            return []
        far = self._interfaces.get(ends[0]["id"])
        if len(ends) == 1 or not far or len(alike := sorted(ids_of(far["connected_endpoints"]))) == 1:
            return ends
        if len(alike) != len(ends):
            self.problems.append(f"{self._name(near)} {near['name']}: its cable joins {len(alike)} ends to {len(ends)}")
            return []
        self.notes.append(f"guessed: {self._name(near)} {near['name']}: its cable's ends pair off in order of ID")
        return [sorted(ends, key=lambda end: end["id"])[alike.index(near["id"])]]

    def tell_of_disabled(self, cabled: list[Row]) -> None:
        for interface in cabled:
            if interface["device"]["id"] in self._devices and interface["id"] not in self._management:
                peers = [end["device"]["name"] for end in interface["connected_endpoints"] or () if end.get("device")]
                self._tell_of_port(
                    interface, "it is disabled, though cabled" + "".join(f" to {to}" for to in peers[:1])
                )

    def _tell_of_port(self, near: Row, why: str) -> None:
        if near["device"]["id"] in self._switch_ids:
            self.notes.append(f"left out: {self._name(near)} {near['name']}: {why}")

    def _is_loopback(self, name: str) -> bool:
        wanted = self._selection.loopback
        return name == wanted if wanted else bool(USUAL_LOOPBACKS.fullmatch(name))

    def _named(self, devices: list[Row]) -> dict[int, Row]:
        """The devices by ID, each with a name of its own. NetBox allows a device no name, and one name to devices of
        different sites or tenants."""
        named, uses = {}, Counter(device["name"] for device in devices)
        for device in devices:
            number, name = device["id"], device["name"]
            if not name:
                self.notes.append(f"left out: device {number}, a {device['role']['slug']}: it has no name")
            elif uses[name] > 1:
                named[number] = device | {"name": f"{name} (device {number})"}
                self.notes.append(f"renamed: {named[number]['name']}: another device has its name")
            else:
                named[number] = device
        return named

    def _pod_names(self, switches: list[Row]) -> dict[int, str]:
        """Each switch's pod. NetBox allows one name to locations of different sites, or below different parents."""
        places = {
            device["id"]: (location["name"], device["site"], location.get("id"))
            for device in switches
            if (location := device["location"])
        }
        names = {}
        for place in (distinct := sorted(set(places.values()), key=str)):
            name, site, number = place
            sites = [other[1] for other in distinct if other[0] == name]
            names[place] = f"{name} ({site if sites.count(site) == 1 else f'location {number}'})" if sites[1:] else name
            if sites[1:]:
                self.notes.append(f"renamed: the pod {names[place]}: another location has its name")
        return {device: names[place] for device, place in places.items()}

    def _add_cable(self, near: Row, end: Row) -> None:
        far = self._interfaces.get(end["id"])
        if far and far["device"]["id"] in self._devices:
            self._cables[near["device"]["id"]].append((near, far))
        elif near["device"]["id"] in self._switch_ids:
            device = (far or end).get("device")
            if device and device["id"] not in self._listed:
                where = f"{self._name(near)} {near['name']}"
                self.notes.append(f"left out: {device['name']}, on {where}: it is no active device of these sites")
            elif end["id"] not in self._management and (not device or device["id"] in self._devices):
                self._tell_of_port(
                    near, f"its far end, at {device['name'] if device else 'another device'}, is disabled"
                )

    def _name(self, interface: Row) -> str:
        """The name of an interface's device."""
        return str(self._devices[interface["device"]["id"]]["name"])

    def topology(self) -> TopologyFile:
        devices = sorted(self._devices.values(), key=lambda device: device["name"])
        probers = [device for device in devices if _has_tag(device, PROBER_TAG)]
        switches = [device for device in devices if device["id"] in self._switch_ids]
        if not probers or not switches:
            lacking = f"has the tag {PROBER_TAG}" if switches else "has one of the switches' roles"
            raise BadInput(f"no active device of {', '.join(self._selection.sites)} {lacking}")
        switches = self._reached(switches, probers)
        switch_ids, prober_ids = ids_of(switches), ids_of(probers)
        others = [d for d in devices if d["id"] not in self._switch_ids and d["id"] not in prober_ids]
        others *= self._selection.has_hosts
        nics = {interface: address for host in others for interface, address in self._nics(host, switch_ids).items()}
        self._tell_of_strays(others, switch_ids)
        hosts, listed, gear = defaultdict[str, list[str]](list), [], switch_ids | prober_ids
        for device in switches:
            cables = [(a, b) for a, b in self._cables[device["id"]] if b["id"] in nics or b["device"]["id"] in gear]
            for _, far in cables:
                if far["id"] in nics:
                    hosts[self._name(far)].append(nics[far["id"]])
            listed.append(self._switch(device, cables))
        if not hosts and self._selection.has_hosts:
            self.problems.append(
                f"no host has an {self._selection.an_address} on an interface that is cabled to a switch"
            )
        addresses = {device["name"]: self._own_address(device) for device in probers}
        once = {host: own if len(set(own)) > 1 else own[:1] for host, own in hosts.items()}
        return TopologyFile.model_construct(switches=listed, hosts=once, probers=addresses)

    def _tell_of_strays(self, others: list[Row], switches: set[int]) -> None:
        """Notes the devices that are left out because no cable joins them to a switch. A device that hangs from a host
        shows that the host may be a switch, of a role that was not given."""
        peers = {d["id"]: {far["device"]["id"] for _, far in self._cables[d["id"]]} for d in others}
        strays = [device for device in others if switches.isdisjoint(peers[device["id"]])]
        if uncabled := [device["name"] for device in strays if not peers[device["id"]]]:
            self.notes.append(f"left out: {some(uncabled)}: no connected cable leads to a switch")
        for stray in strays:
            for peer in map(self._devices.__getitem__, peers[stray["id"]]):
                role = peer["role"]["slug"]
                cure = f". If that is a switch, give --switch-role {role}" * (peer["id"] not in self._switch_ids)
                self.notes.append(f"left out: {stray['name']}: it hangs from {peer['name']}, a {role}{cure}")

    def _reached(self, switches: list[Row], probers: list[Row]) -> list[Row]:
        """The switches that cables join to a prober. If there are none it gives all, and validation says so."""
        wiring = [
            Switch.model_construct(name=d["name"], ports=[self._name(far) for _, far in self._cables[d["id"]]])  # type: ignore[call-arg]
            for d in switches
        ]
        names = {device["name"]: "" for device in probers}
        level = levels_of(TopologyFile.model_construct(switches=wiring, hosts={}, probers=names))
        unreached = [device["name"] for device in switches if device["name"] not in level]
        self.notes += [f"left out: {name}: no cable leads to it from a prober" for name in unreached]
        return [device for device in switches if device["name"] in level or not level]

    def _nics(self, host: Row, switches: set[int]) -> dict[int, str]:
        """The address for each of its interfaces that is to be probed. A bundle counts as its first to each switch."""
        bundles, found = defaultdict[int, list[tuple[Row, Row]]](list), dict[int, str]()
        for near, far in self._cables[host["id"]]:
            if far["device"]["id"] in switches:
                bundles[(near["lag"] or near)["id"]].append((near, far))
        addresses = {interface: self._address_on(interface) for interface in bundles}
        loopback = self._loopbacks.get(host["id"], "")
        lacking = [it for it in FAMILIES if not any(own and in_family(own, it) for own in addresses.values())]
        routed = None if any(addresses.values()) else loopback  # as with unnumbered BGP
        for interface, members in bundles.items():
            first = members[0][0]
            where = f"left out: {host['name']} {(first['lag'] or first)['name']}"
            if not (address := addresses[interface] or routed):
                self.notes.append(f"{where}: it has no {self._selection.an_address}")
            else:
                by_switch = {far["device"]["id"]: near["id"] for near, far in reversed(members)}
                found |= dict.fromkeys(by_switch.values(), address)
        if found and not routed:
            self._tell_of_lacking(host, lacking)
        return found

    def _tell_of_lacking(self, host: Row, families: list[int]) -> None:
        """Notes the host's own addresses in the families in which none of its ports is probed."""
        primaries = [row["address"].partition("/")[0] for row in self._primaries(host) if row.get("address")]
        for family in families:
            own = [in_family(it, family) for it in (self._loopbacks.get(host["id"]), *primaries) if it]
            if address := next(filter(None, own), None):
                why = f"it is on no cabled port, or its status is none of {', '.join(ADDRESSES_IN_USE)}"
                self.notes.append(f"left out: {host['name']}'s address {address}: {why}")

    def _address_on(self, interface: int) -> str:
        """The address on an interface or on the VLANs and bridges that it carries: the primary, or else the nearest."""
        carried = [interface]
        for each in carried:  # which grows
            carried += sorted(set(self._carried.get(each, ())).difference(carried))
        having = [each for each in carried if each in self._addresses and each not in self._management]
        chosen = []
        for family in FAMILIES:
            own = {each: address for each in having if (address := in_family(self._addresses[each], family))}
            found = [own[each] for each in own if (each, family) in self._with_primary] or [*own.values()]
            if len(found) > 1:
                self.notes.append(
                    f"guessed: {found[0]} is probed, and not {some(found[1:])} on the same port: none is primary"
                )
            chosen += found[:1]
        return one_address(chosen) if chosen else ""

    def _switch(self, device: Row, cables: list[tuple[Row, Row]]) -> Switch:
        mirror = None if _has_tag(device, NO_MIRROR_TAG) else self._selection.mirror
        macs = [near["mac_address"].lower() for near, _ in cables if near["mac_address"]]
        if not macs:
            self.problems.append(f"{device['name']}: none of its cabled interfaces has a primary MAC address")
        elif len(set(macs)) > 1 and mirror and mirror.egress != "none":
            self.problems.append(f"{device['name']}: its interfaces' MACs differ, so its egress copies cannot be used")
        bundles = defaultdict[str, list[str]](list)
        for near in {near["id"]: near for near, _ in self._cables[device["id"]] if near["lag"]}.values():
            bundles[near["lag"]["name"]].append(near["name"])
        switch = Switch.model_construct(
            name=device["name"],
            address=self._own_address(device),
            mac=macs[0] if macs else "",
            tier=device["role"]["slug"],
            pod=self._pods.get(device["id"], ""),
            mirror=mirror,
            ports=[self._name(far) for _, far in cables],
            interfaces=[near["name"] for near, _ in cables],
        )
        optional = {"bundles": dict(bundles), "os": system_of((device.get("platform") or {}).get("slug", ""))}
        return switch.model_copy(update={field: value for field, value in optional.items() if value})

    def _own_address(self, device: Row) -> str:
        """A switch's or prober's address. A management port's will not do: no probe gets there, and no copy comes from
        there."""
        if address := self._loopbacks.get(device["id"]):
            return address
        loopback = self._selection.loopback or "Loopback0, lo0 or the like"
        lack = f"{device['name']}: it has no {self._selection.an_address} on {loopback}"
        primaries = [row for row in self._primaries(device) if row.get("id") not in self._floating]
        interfaces = [self._interface_of.get(row.get("id"), {}) for row in primaries]
        usable = (row for row, on in zip(primaries, interfaces, strict=True) if on.get("id") not in self._management)
        interface: Row = next(filter(None, interfaces), {})
        if own := [row["address"].partition("/")[0] for row in usable if row.get("address")]:
            address = one_address(own)
            if device["id"] in self._switch_ids:
                self.notes.append(f"guessed: {lack}, so it gets its primary one, {address}")
            return address
        cabled = {self._address_on((near["lag"] or near)["id"]) for near, _ in self._cables[device["id"]]}
        if device["id"] not in self._switch_ids and len(cabled) == 1 and "" not in cabled:
            return cabled.pop()
        if interface:
            self.problems.append(f"{lack}, and its primary one is on {interface['name']}, which is for management")
        else:
            self.problems.append(f"{lack}, nor a primary one")
        return ""


def _in_place_of(before: str | None, address: str) -> str:
    """The new address, together with the old one of the other family."""
    other = before and in_family(before, 4 if family_of(address) == 6 else 6)
    return one_address([address, other] if other else address)


def _is_link_local(row: Row) -> bool:
    return str(row["address"]).lower().startswith("fe80:")


def _has_tag(device: Row, slug: str) -> bool:
    return any(tag["slug"] == slug for tag in device["tags"])
