"""What SONiC's config_db says of a switch's ports, mirror tables and queues."""

import re
from pathlib import Path
from typing import Any

from pydantic import BaseModel, Field, field_validator

from hopsight.base.inputs import BadInput, read_data, validate
from hopsight.topology.switch_setup import NAME, Routed, Running, prefixes_in

Entries = dict[str, dict[str, Any]]  # a table of config_db


class AclTable(BaseModel):
    type: str = ""
    stage: str = "ingress"
    ports: list[str] = []

    @field_validator("ports", mode="before")
    @classmethod
    def _as_list(cls, ports: object) -> object:
        return [port for port in ports.split(",") if port] if isinstance(ports, str) else ports


class AclRule(BaseModel):
    PRIORITY: int = 0
    MIRROR_INGRESS_ACTION: str = ""
    MIRROR_EGRESS_ACTION: str = ""

    @property
    def is_ours(self) -> bool:
        return NAME in (self.MIRROR_INGRESS_ACTION, self.MIRROR_EGRESS_ACTION)


class ConfigDb(BaseModel):
    """The parts of config_db.json that bear on ours."""

    PORT: Entries = Field(min_length=1)
    PORTCHANNEL: Entries = {}
    PORTCHANNEL_MEMBER: Entries = {}
    DEVICE_METADATA: Entries = {}
    DEVICE_NEIGHBOR: Entries = {}
    MGMT_INTERFACE: Entries = {}
    DSCP_TO_TC_MAP: dict[str, dict[int, int]] = {}
    PORT_QOS_MAP: Entries = {}
    ACL_TABLE: dict[str, AclTable] = {}
    ACL_RULE: dict[str, AclRule] = {}
    MIRROR_SESSION: Entries = {}
    INTERFACE: Entries = {}
    LOOPBACK_INTERFACE: Entries = {}
    PORTCHANNEL_INTERFACE: Entries = {}
    VLAN_INTERFACE: Entries = {}
    VLAN_SUB_INTERFACE: Entries = {}
    VLAN_MEMBER: Entries = {}
    VXLAN_TUNNEL_MAP: Entries = {}
    QUEUE: Entries = {}
    TC_TO_QUEUE_MAP: Entries = {}

    @classmethod
    def read(cls, path: Path) -> "ConfigDb":
        data = read_data(path)
        is_nested = isinstance(data, dict) and any(re.fullmatch(r"asic\d+", str(key)) for key in data)
        if is_nested or "asic_name" in (database := validate(data, cls, str(path))).metadata:
            raise BadInput(f"{path}: is of a switch with several ASICs, and those are not supported")
        return database

    @property
    def metadata(self) -> dict[str, Any]:
        return self.DEVICE_METADATA.get("localhost", {})

    @property
    def platform(self) -> str:
        return str(self.metadata.get("platform", "")).lower()

    def running(self, qos_map: str) -> Running:
        return Running(
            ports={*self.PORT, *self.PORTCHANNEL},
            bundle_of={key.partition("|")[2]: key.partition("|")[0] for key in self.PORTCHANNEL_MEMBER},
            traffic_classes=self._classes_in(qos_map),
            aliases={str(port["alias"]): name for name, port in self.PORT.items() if "alias" in port},
            neighbours={port: str(far.get("name")) for port, far in self.DEVICE_NEIGHBOR.items()},
            management=[key.partition("|")[2] for key in self.MGMT_INTERFACE if "|" in key],
            hostname=str(self.metadata.get("hostname", "")),
            routed=self._routed(),
            vlans=self._vlans(),
            rewriting=self._rewriting(),
            classes_with_wred=self._classes_with_wred(),
        )

    def _routed(self) -> dict[str, Routed]:
        """The routed interfaces, with the VLANs that VXLAN carries, whether or not those have an interface."""
        entries = self.INTERFACE | self.LOOPBACK_INTERFACE | self.PORTCHANNEL_INTERFACE | self.VLAN_INTERFACE
        entries |= self.VLAN_SUB_INTERFACE
        carried = sorted({str(entry.get("vlan")) for entry in self.VXLAN_TUNNEL_MAP.values()})
        prefixes = {name: list[str]() for name in carried}
        for name, *prefix in (key.split("|", 1) for key in entries):
            prefixes.setdefault(name, []).extend(prefix)
        found = {}
        for name, own in prefixes.items():
            vnet, vrf = (str(entries.get(name, {}).get(field, "")) for field in ("vnet_name", "vrf_name"))
            vrf = vnet or vrf * (vrf != "default")
            found[name] = Routed(name, prefixes_in(own), vrf, name in carried or bool(vnet))
        return found

    def _vlans(self) -> dict[str, list[str]]:
        found = dict[str, list[str]]()
        for vlan, _, port in (key.partition("|") for key in self.VLAN_MEMBER):
            found.setdefault(port, []).append(vlan)
        return found

    def _rewriting(self) -> dict[str, list[str]]:
        """Sentences on what rewrites the DSCP, by port. A class and its mark share a traffic class, so no map from that
        can keep the two apart."""
        maps = {key: _referred(entry.get("tc_to_dscp_map")) for key, entry in self.PORT_QOS_MAP.items()}
        return {
            port: [f"the TC_TO_DSCP_MAP {name} rewrites the DSCP of what leaves"]
            for key, name in maps.items()
            for port in (self.PORT if key == "global" else key.split(","))
            if name
        }

    def _classes_with_wred(self) -> set[str]:
        """The traffic classes that have WRED on any port. A key of QUEUE ends with a number, or with a range such as
        3-4."""
        ranges = [key.rpartition("|")[2] for key, entry in self.QUEUE.items() if entry.get("wred_profile")]
        queues = {queue for queue in "01234567" for own in ranges if own[:1] <= queue <= own[-1:]}
        mapped = {str(number) for own in self.TC_TO_QUEUE_MAP.values() for number in own if str(own[number]) in queues}
        return mapped if self.TC_TO_QUEUE_MAP else queues

    def mirror_table(self, stage: str) -> str | None:
        """The name of that stage's mirror table, of which SONiC allows one."""
        tables = self.ACL_TABLE.items()
        return next((n for n, table in tables if (table.type.upper(), table.stage.lower()) == ("MIRROR", stage)), None)

    @property
    def our_rules(self) -> list[str]:
        """The keys, `TABLE|RULE`, of those that earlier loads left."""
        return [key for key, rule in self.ACL_RULE.items() if rule.is_ours]

    def _classes_in(self, qos_map: str) -> dict[int, str]:
        return {dscp: str(number) for dscp, number in self.DSCP_TO_TC_MAP.get(qos_map, {}).items()}

    def maps_of(self, ports: list[str]) -> dict[str, dict[int, str]]:
        """The traffic classes in each DSCP_TO_TC_MAP that these ports or bundles use."""
        members = {key.partition("|")[2] for key in self.PORTCHANNEL_MEMBER if key.partition("|")[0] in ports}
        users = {*ports, *members, "global"}
        entries = (entry for key, entry in self.PORT_QOS_MAP.items() if users.intersection(key.split(",")))
        names = (_referred(entry.get("dscp_to_tc_map")) for entry in entries)
        return {name: self._classes_in(name) for name in names if name}


def _referred(value: object) -> str:
    """The name that a reference points to. Older releases write a reference, as [DSCP_TO_TC_MAP|AZURE]."""
    return str(value or "").strip("[]").rpartition("|")[2]
