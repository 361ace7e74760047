"""A switch's set-up for SONiC. It passes SONiC's YANG models, but no hardware has run it."""

import json
import re
import shlex
from dataclasses import dataclass
from functools import cached_property
from ipaddress import ip_address, ip_interface
from pathlib import Path
from typing import Any

from pydantic import BaseModel, Field, field_validator

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.port_names import sonic_name
from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, NAME, UNTESTED, Dialect, Printout, Running, SwitchSetup
from hopsight.wire.erspan import ERSPAN_1_OR_2, ERSPAN_3, SPECTRUM

PREFIX = NAME.upper()
LEAST_PRIORITY = 9999  # that of the first rule that `acl-loader` writes
DIALECT = Dialect(
    "SONiC", re.compile(r"Ethernet\d+(/\d+)*|PortChannel\d{1,4}"), "Ethernet0 or PortChannel1", sonic_name
)
# The stock tunnel's modes, as on most chips. With `pipe` each layer keeps its own DSCP and TTL.
TUNNEL = {"tunnel_type": "IPINIP", "dscp_mode": "pipe", "ecn_mode": "copy_from_outer", "ttl_mode": "pipe"}

Entries = dict[str, dict[str, Any]]  # a table of config_db


@dataclass(frozen=True)
class Chip:
    """SONiC only sets the GRE type. The chip decides what follows it."""

    gre_type: int
    erspan: tuple[int, ...]  # the types that its copies may be, the commonest first
    has_egress_stage: bool


ANY_CHIP = Chip(ERSPAN_1_OR_2, (1, 2), has_egress_stage=False)
SPECTRUM_CHIP = Chip(SPECTRUM, (1,), has_egress_stage=True)
TOFINO_CHIP = Chip(ERSPAN_3, (3,), has_egress_stage=False)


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
    DEVICE_NEIGHBOR: Entries = {}
    MGMT_INTERFACE: Entries = {}
    DSCP_TO_TC_MAP: dict[str, dict[int, int]] = {}
    ACL_TABLE: dict[str, AclTable] = {}
    ACL_RULE: dict[str, AclRule] = {}

    @classmethod
    def read(cls, path: Path) -> "ConfigDb":
        return read_model(path, cls)

    def running(self, qos_map: str) -> Running:
        return Running(
            ports={*self.PORT, *self.PORTCHANNEL},
            bundle_of={key.partition("|")[2]: key.partition("|")[0] for key in self.PORTCHANNEL_MEMBER},
            traffic_classes={dscp: str(number) for dscp, number in self.DSCP_TO_TC_MAP.get(qos_map, {}).items()},
            aliases={str(port["alias"]): name for name, port in self.PORT.items() if "alias" in port}
            | {name: name for name in self.PORT},
            neighbours={port: str(far.get("name")) for port, far in self.DEVICE_NEIGHBOR.items()},
        )

    def mirror_table(self, stage: str) -> str | None:
        """SONiC allows one in each stage."""
        tables = self.ACL_TABLE.items()
        return next((n for n, table in tables if (table.type.upper(), table.stage.lower()) == ("MIRROR", stage)), None)

    def is_for_management(self, address: str) -> bool:
        prefixes = [key.partition("|")[2] for key in self.MGMT_INTERFACE if "|" in key]
        try:
            return any(ip_address(address) in ip_interface(prefix).network for prefix in prefixes)
        except ValueError as error:
            raise BadInput(f"MGMT_INTERFACE: {error}") from error


@dataclass(frozen=True)
class Sonic:
    setup: SwitchSetup
    chip: Chip
    qos_map: str
    present: ConfigDb | None

    def printout(self) -> Printout:
        if self.present and self.present.is_for_management(self.setup.analyzers):
            raise BadInput(f"--to: {self.setup.analyzers} is on the management network, where the chip sends no copy")
        if self.present and self.setup.traffic_classes and self.qos_map not in self.present.DSCP_TO_TC_MAP:
            known = ", ".join(self.present.DSCP_TO_TC_MAP) or "none"
            raise BadInput(f"--qos-map: the switch has no DSCP_TO_TC_MAP {self.qos_map}; it has {known}")
        return Printout(
            config=json.dumps(self._config_db, indent=2),
            undo="\n".join(self._undo()),
            decapsulation=json.dumps(self._decapsulation(), indent=2),
            warnings=self._warnings(),
        )

    def _warnings(self) -> list[str]:
        warnings = []
        if self.setup.erspan not in self.chip.erspan:
            warnings.append(
                f"Such a chip sends no ERSPAN {'I' * self.setup.erspan}: say `erspan: {self.chip.erspan[0]}` in the"
                " topology, or what `hopsight decode` shows."
            )
        if self.setup.leaving and "egress" not in self._stages:
            warnings.append("Egress copies are left out, since most chips refuse that stage: say `egress: none`.")
        return warnings

    @cached_property
    def _stages(self) -> dict[str, list[str]]:
        """The ports to be mirrored in each."""
        can_egress = self.chip.has_egress_stage or (self.present and self.present.mirror_table("egress"))
        stages = {"ingress": self.setup.entering, "egress": self.setup.leaving if can_egress else []}
        return {stage: ports for stage, ports in stages.items() if ports}

    @cached_property
    def _config_db(self) -> dict[str, Entries]:
        """For `config load`, which merges it into what the switch has."""
        session = {
            "type": "ERSPAN",
            "src_ip": self.setup.address,
            "dst_ip": self.setup.analyzers,
            "gre_type": hex(self.chip.gre_type),
            "dscp": str(COPY_DSCP),
            "ttl": str(COPY_TTL),
            "queue": "0",
        }
        found: dict[str, Entries] = {"MIRROR_SESSION": {NAME: session}}
        found |= {"ACL_TABLE_TYPE": {}, "ACL_TABLE": {}, "ACL_RULE": {}}
        for stage, ports in self._stages.items():
            action = f"MIRROR_{stage.upper()}_ACTION"
            if self.present and (table := self.present.mirror_table(stage)):
                bound = [port for port in self.present.ACL_TABLE[table].ports if port]
                if added := [port for port in ports if port not in bound]:
                    found["ACL_TABLE"][table] = {"ports": bound + added}
            else:  # A type of our own: one of type MIRROR would be refused if the switch has, or gets, another.
                table = f"{PREFIX}_{stage.upper()}"
                found["ACL_TABLE_TYPE"][table] = {
                    "MATCHES": ["DSCP", "SRC_IP", "DST_IP"],
                    "ACTIONS": [action, "COUNTER"],
                    "BIND_POINTS": ["PORT", "PORTCHANNEL"],
                }
                found["ACL_TABLE"][table] = {"type": table, "stage": stage, "policy_desc": UNTESTED, "ports": ports}
            found["ACL_RULE"] |= self._rules(table, action)
        if classes := self.setup.traffic_classes:
            found["DSCP_TO_TC_MAP"] = {self.qos_map: {str(mark): str(number) for mark, number in classes.items()}}
        return {name: entries for name, entries in found.items() if entries}

    def _rules(self, table: str, action: str) -> Entries:
        """Only a table's first match acts, so ours go first. Each is named for what it matches, since loading a rule
        merges its fields with those of any that has its name."""
        rules = self.present.ACL_RULE.items() if self.present else ()
        taken = [rule.PRIORITY for key, rule in rules if key.partition("|")[0] == table and not rule.is_ours]
        priority = max([LEAST_PRIORITY, *(number + 1 for number in taken)])
        return {
            f"{table}|{PREFIX}_{mark}_{end.upper()}_{prober.replace('.', '_')}": {
                "PRIORITY": str(priority),
                "DSCP": str(mark),
                f"{end.upper()}_IP": f"{prober}/32",
                action: NAME,
            }
            for mark, end, prober in self.setup.matches
        }

    @cached_property
    def _tunnels(self) -> tuple[Entries, Entries]:
        """The tunnels and their ends. A tunnel takes one source for each destination, so each prober has its own."""
        names = {f"{PREFIX}_{prober.replace('.', '_')}": prober for prober in self.setup.probers}
        ends = {
            f"TUNNEL_DECAP_TERM_TABLE:{name}:{self.setup.address}": {"term_type": "P2P", "src_ip": prober}
            for name, prober in names.items()
        }
        return {f"TUNNEL_DECAP_TABLE:{name}": TUNNEL for name in names}, ends

    def _decapsulation(self) -> list[dict[str, Any]]:
        """For `swssconfig`, since config_db has no place for it."""
        tunnels, ends = self._tunnels
        return [{key: fields, "OP": "SET"} for key, fields in (tunnels | ends).items()]

    def _undo(self) -> list[str]:
        """A shell script, since `config load` only adds. What refers to an entry goes before it."""
        ours, present = self._config_db, self.present
        earlier = [key for key, rule in present.ACL_RULE.items() if rule.is_ours] if present else []
        steps = [["del", f"ACL_RULE|{key}"] for key in dict.fromkeys([*ours["ACL_RULE"], *earlier])]
        tables = [*ours.get("ACL_TABLE", ()), *(key.partition("|")[0] for key in earlier)]
        for table in dict.fromkeys(tables):
            if table.startswith(f"{PREFIX}_"):
                steps += [["del", f"ACL_TABLE|{table}"], ["del", f"ACL_TABLE_TYPE|{table}"]]
            elif present and table in present.ACL_TABLE:
                steps.append(["hset", f"ACL_TABLE|{table}", "ports@", ",".join(present.ACL_TABLE[table].ports)])
        steps.append(["del", f"MIRROR_SESSION|{NAME}"])
        lines = ["#!/bin/sh", f"# Undoes: {UNTESTED}"]
        for mark in self.setup.traffic_classes:
            key = f"DSCP_TO_TC_MAP|{self.qos_map}"
            if present is None:
                lines.append(f"echo 'Put DSCP {mark} back in its traffic class: only --running shows which it had' >&2")
            elif (before := present.DSCP_TO_TC_MAP[self.qos_map].get(mark)) is None:
                steps.append(["hdel", key, str(mark)])
            else:
                steps.append(["hset", key, str(mark), str(before)])
        lines += [shlex.join(["sonic-db-cli", "CONFIG_DB", *step]) for step in steps]
        tunnels, ends = self._tunnels
        removals = json.dumps([{key: {}, "OP": "DEL"} for key in (*ends, *tunnels)])
        return [*lines, f"echo {shlex.quote(removals)} | docker exec -i swss swssconfig /dev/stdin"]
