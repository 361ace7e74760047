"""What SONiC's config_db says of a switch's ports, mirror tables and queues."""

from pathlib import Path
from typing import Any

from pydantic import BaseModel, Field, field_validator

from hopsight.base.inputs import read_model
from hopsight.topology.switch_setup import NAME, Running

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

    @classmethod
    def read(cls, path: Path) -> "ConfigDb":
        return read_model(path, cls)

    def running(self, qos_map: str) -> Running:
        return Running(
            ports={*self.PORT, *self.PORTCHANNEL},
            bundle_of={key.partition("|")[2]: key.partition("|")[0] for key in self.PORTCHANNEL_MEMBER},
            traffic_classes=self._classes_in(qos_map),
            aliases={str(port["alias"]): name for name, port in self.PORT.items() if "alias" in port},
            neighbours={port: str(far.get("name")) for port, far in self.DEVICE_NEIGHBOR.items()},
            management=[key.partition("|")[2] for key in self.MGMT_INTERFACE if "|" in key],
            hostname=str(self.DEVICE_METADATA.get("localhost", {}).get("hostname", "")),
        )

    def mirror_table(self, stage: str) -> str | None:
        """SONiC allows one in each stage."""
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
        # Older releases write a reference, as [DSCP_TO_TC_MAP|AZURE].
        names = (str(entry.get("dscp_to_tc_map", "")).strip("[]").rpartition("|")[2] for entry in entries)
        return {name: self._classes_in(name) for name in names if name}
