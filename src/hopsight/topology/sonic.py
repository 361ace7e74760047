"""A switch's set-up for SONiC. It passes SONiC's YANG models, but no hardware has run it."""

import json
import re
import shlex
from dataclasses import dataclass
from functools import cached_property
from ipaddress import ip_address, ip_network
from itertools import product
from typing import Any

from hopsight.base.inputs import BadInput
from hopsight.topology.dual_stack import family_of
from hopsight.topology.port_names import sonic_name
from hopsight.topology.sonic_config import ConfigDb, Entries
from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, NAME, UNTESTED, Dialect, Printout, SwitchSetup
from hopsight.wire.erspan import ERSPAN_1_OR_2, ERSPAN_3, SPECTRUM

PREFIX = NAME.upper()
LEAST_PRIORITY = 9999  # that of the first rule that `acl-loader` writes
MOST_PRIORITY = 999_999  # by SONiC's YANG model
AS_BOUND = "_AS_BOUND"  # in the name of a rule in the operator's table, whose ports were left as they were
FIELDS = {4: "IP", 6: "IPV6"}  # a rule matches an address by SRC_ or DST_ and one of these
DIALECT = Dialect(
    "SONiC", re.compile(r"Ethernet\d+(/\d+)*|PortChannel\d{1,4}"), "Ethernet0 or PortChannel1", sonic_name
)
POLICER = {"meter_type": "packets", "mode": "sr_tcm", "red_packet_action": "drop"}
BURST_S = 0.1  # derived: of its rate, what the policer saves; a large fleet's prober sends follow-up for 0.08 s at once
TUNNEL = {
    "tunnel_type": "IPINIP",
    "ecn_mode": "copy_from_outer",
    "ttl_mode": "pipe",
}  # as the stock tunnel, on any chip


@dataclass(frozen=True)
class Chip:
    """SONiC only sets the GRE type. The chip decides what follows it."""

    gre_type: int
    erspan: tuple[int, ...]  # the types that its copies may be, the commonest first
    has_egress_stage: bool
    is_broadcom: bool = False


ANY_CHIP = Chip(ERSPAN_1_OR_2, (1, 2), has_egress_stage=False, is_broadcom=True)
SPECTRUM_CHIP = Chip(SPECTRUM, (1,), has_egress_stage=True)
TOFINO_CHIP = Chip(ERSPAN_3, (3,), has_egress_stage=False)


@dataclass(frozen=True)
class Sonic:
    setup: SwitchSetup
    chip: Chip
    qos_map: str
    present: ConfigDb | None

    def printout(self) -> Printout:
        if self.present and self.setup.traffic_classes and self.qos_map not in self.present.DSCP_TO_TC_MAP:
            known = ", ".join(self.present.DSCP_TO_TC_MAP) or "none"
            raise BadInput(f"--qos-map: the switch has no DSCP_TO_TC_MAP {self.qos_map}; it has {known}")
        return Printout(
            config=json.dumps(self._config_db, indent=2),
            undo="\n".join(self._undo()),
            decapsulation=json.dumps(self._decapsulation(), indent=2),
            warnings=self._warnings(),
            needs_undo=self._needs_undo(),
        )

    def _needs_undo(self) -> str | None:
        """What an earlier load left that may copy others' packets. `config load` can take nothing away."""
        session = self.present.MIRROR_SESSION.get(NAME, {}) if self.present else {}
        for field, value in self._config_db["MIRROR_SESSION"][NAME].items():
            if session and str(session.get(field, "")).lower() != value.lower():
                return f"its session {NAME} has another {field}, {session.get(field)}, and SONiC ignores a change"
        if session.get("policer") == NAME and not self.setup.limit:
            return f"its session {NAME} has a policer, and the topology gives its mirror no limit"
        for table in self._widened:
            return f"its table {table} seems to have been given our ports, where its own rules then copy too"
        wanted = {_rule_name(*match) for match in self.setup.matches}
        for key in self.present.our_rules if self.present else ():
            if key.partition("|")[2].partition("_WAS_")[0].removesuffix(AS_BOUND) not in wanted:
                return f"its rule {key} is for no present prober and mark"
            if not any(rule.startswith(f"{key.partition('|')[0]}|") for rule in self._config_db["ACL_RULE"]):
                return f"its rule {key} is in a table that is no longer used"
        return None

    @cached_property
    def _widened(self) -> dict[str, list[str]]:
        """The operator's tables to which release 0.2.0 added all our ports, each with the ports that it had."""
        shared = (
            {key.partition("|")[0] for key in self.present.our_rules if AS_BOUND not in key} if self.present else set()
        )
        return {table: own for table in sorted(shared) if (own := self._ports_before_ours(table))}

    def _ports_before_ours(self, name: str) -> list[str]:
        """The table's ports that come before ours, if it ends with all of ours, in our order and out of its own."""
        if not (self.present and (table := self.present.ACL_TABLE.get(name))) or name.startswith(PREFIX):
            return []
        ours = self._stages.get(table.stage.lower(), [])
        is_in_order = table.ports in (sorted(table.ports), sorted(table.ports, key=lambda port: (len(port), port)))
        return table.ports[: -len(ours)] if table.ports[-len(ours) :] == ours and not is_in_order else []

    def _shared_table(self, stage: str) -> str | None:
        """The operator's mirror table, if our rules can go first in it and it has our ports already. It never gets
        more: its own rules would copy what those carry."""
        if not (self.present and (table := self.present.mirror_table(stage))):
            return None
        has_ports = {*self._stages[stage]} <= {*self.present.ACL_TABLE[table].ports}
        has_own = f"{PREFIX}_{stage.upper()}" in self.present.ACL_TABLE
        fits = has_ports and self._priority(table) <= MOST_PRIORITY
        return table if fits and not has_own else None

    @cached_property
    def _former_classes(self) -> dict[tuple[str, int], str]:
        """The traffic class, or `NONE`, of each map and mark before any load moved it. Our rules' names keep it."""
        if self.present is None:
            return {}
        classes = self.present.DSCP_TO_TC_MAP.get(self.qos_map, {})
        now = {(self.qos_map, mark): str(classes.get(mark, "NONE")) for mark in self.setup.traffic_classes}
        kept = re.findall(rf"\|{PREFIX}_(\d+)_.*?_WAS_(\d+|NONE)_IN_(.+)", "\n".join(self.present.our_rules))
        return now | {(qos_map, int(mark)): before for mark, before, qos_map in kept}

    def _warnings(self) -> list[str]:
        warnings = []
        if self.setup.erspan not in self.chip.erspan:
            warnings.append(
                f"Such a chip sends no ERSPAN {'I' * self.setup.erspan}: say `erspan: {self.chip.erspan[0]}` in the"
                " topology, or what `hopsight decode` shows."
            )
        if self.setup.leaving and "egress" not in self._stages:
            warnings.append("Egress copies are left out, since most chips refuse that stage: say `egress: none`.")
        if not self.chip.is_broadcom and not self.present:
            warnings.append("Without --running the tunnel names no QoS map, so what it unwraps may change its queue.")
        for table, ports in self._widened.items():
            warnings.append(f"The undo leaves {table} only {', '.join(ports)}: check that it had no others.")
        return warnings

    @cached_property
    def _stages(self) -> dict[str, list[str]]:
        """The ports to be mirrored in each stage."""
        can_egress = self.chip.has_egress_stage or (self.present and self.present.mirror_table("egress"))
        stages = {"ingress": self.setup.entering, "egress": self.setup.leaving if can_egress else []}
        return {stage: ports for stage, ports in stages.items() if ports}

    @cached_property
    def _config_db(self) -> dict[str, Entries]:
        """The entries for `config load`, which merges them into what the switch has."""
        session = {
            "type": "ERSPAN",
            "src_ip": self.setup.address,
            "dst_ip": self.setup.analyzers,
            "gre_type": hex(self.chip.gre_type),
            "dscp": str(COPY_DSCP),
            "ttl": str(COPY_TTL),
            "queue": "0",
        }
        found: dict[str, Entries] = {"POLICER": {}, "MIRROR_SESSION": {NAME: session}}
        if limit := self.setup.limit:
            session["policer"] = NAME
            found["POLICER"][NAME] = POLICER | {"cir": str(limit), "cbs": str(round(BURST_S * limit))}
        found |= {"ACL_TABLE_TYPE": {}, "ACL_TABLE": {}, "ACL_RULE": {}}
        families = sorted({*map(family_of, self.setup.probers)})
        for (stage, ports), family in product(self._stages.items(), families):
            action = f"MIRROR_{stage.upper()}_ACTION"
            if not (table := self._shared_table(stage) if family == 4 else None):
                # A type of our own: one of type MIRROR would be refused if the switch has, or gets, another.
                table = f"{PREFIX}_{stage.upper()}" + "_V6" * (family == 6)
                found["ACL_TABLE_TYPE"][table] = {
                    "MATCHES": ["DSCP", f"SRC_{FIELDS[family]}", f"DST_{FIELDS[family]}"],
                    "ACTIONS": [action, "COUNTER"],
                    "BIND_POINTS": ["PORT", "PORTCHANNEL"],
                }
                found["ACL_TABLE"][table] = {"type": table, "stage": stage, "policy_desc": UNTESTED, "ports": ports}
            found["ACL_RULE"] |= self._rules(table, action, family)
        if classes := self.setup.traffic_classes:
            found["DSCP_TO_TC_MAP"] = {self.qos_map: {str(mark): str(number) for mark, number in classes.items()}}
        return {name: entries for name, entries in found.items() if entries}

    def _priority(self, table: str) -> int:
        """A priority above the table's other rules, since only its first match acts."""
        rules = self.present.ACL_RULE.items() if self.present else ()
        taken = [rule.PRIORITY for key, rule in rules if key.partition("|")[0] == table and not rule.is_ours]
        return max([LEAST_PRIORITY, *(number + 1 for number in taken)])

    def _rules(self, table: str, action: str, family: int) -> Entries:
        former, shared = self._former_classes.items(), "" if table.startswith(PREFIX) else AS_BOUND
        notes = {mark: f"_WAS_{before}_IN_{qos_map}" for (qos_map, mark), before in former if qos_map == self.qos_map}
        return {
            f"{table}|{_rule_name(mark, end, prober)}{shared}{notes.get(mark, '')}": {
                "PRIORITY": str(self._priority(table)),
                "DSCP": str(mark),
                f"{end.upper()}_{FIELDS[family]}": ip_network(prober).with_prefixlen,
                action: NAME,
            }
            for mark, end, prober in self.setup.matches
            if family_of(prober) == family
        }

    def _tunnels(self, probers: list[str]) -> tuple[Entries, Entries]:
        """The tunnels and their ends. A tunnel takes one source for each destination, so each prober has its own."""
        names = {f"{PREFIX}_{_as_name(prober)}": prober for prober in probers if family_of(prober) in self.setup.ends}
        ends = {
            f"TUNNEL_DECAP_TERM_TABLE:{name}:{self.setup.ends[family_of(prober)]}": {
                "term_type": "P2P",
                "src_ip": prober,
            }
            for name, prober in names.items()
        }
        return {f"TUNNEL_DECAP_TABLE:{name}": TUNNEL | self._tunnel_queues for name in names}, ends

    @property
    def _tunnel_queues(self) -> dict[str, str]:
        """The tunnel's queue settings, as SONiC chooses for its stock tunnel so that unwrapped packets keep their
        queue."""
        if self.chip.is_broadcom:
            is_leaf = self.present and "LeafRouter" in str(self.present.metadata.get("type"))
            return {"dscp_mode": "pipe" if is_leaf else "uniform"}
        has_map = self.present and self.qos_map in self.present.DSCP_TO_TC_MAP
        return {"dscp_mode": "pipe"} | ({"decap_dscp_to_tc_map": self.qos_map} if has_map else {})

    def _decapsulation(self) -> list[dict[str, Any]]:
        """The entries for `swssconfig`, since config_db has no place for decapsulation."""
        tunnels, ends = self._tunnels(self.setup.probers)
        return [{key: fields, "OP": "SET"} for key, fields in (tunnels | ends).items()]

    def _undo(self) -> list[str]:
        """A shell script, since `config load` only adds. What refers to an entry goes before it."""
        rules = [*self._config_db["ACL_RULE"], *(self.present.our_rules if self.present else ())]
        lines = ["#!/bin/sh", f"# Undoes: {UNTESTED}"]
        lines += [_in_database("del", f"ACL_RULE|{key}") for key in dict.fromkeys(rules)]
        later = _in_database("keys", f"ACL_RULE|*|{PREFIX}_*")
        lines += ["# Those of later loads.", f'{later} | while read -r key; do {_in_database("del")} "$key"; done']
        own = [f"{PREFIX}_INGRESS", f"{PREFIX}_EGRESS"]
        own += [f"{table}_V6" for table in own]
        lines += [_in_database("del", f"{kind}|{table}") for table in own for kind in ("ACL_TABLE", "ACL_TABLE_TYPE")]
        for table, ports in self._widened.items():
            notice = f"{table} ends with our ports, as release 0.2.0 added them. It keeps only {', '.join(ports)}"
            lines += [
                f"echo {shlex.quote(notice)} >&2",
                _in_database("hset", f"ACL_TABLE|{table}", "ports@", ",".join(ports)),
            ]
        lines.append(_in_database("del", f"MIRROR_SESSION|{NAME}"))
        if self.setup.limit or (self.present and self.present.MIRROR_SESSION.get(NAME, {}).get("policer") == NAME):
            lines.append(_in_database("del", f"POLICER|{NAME}"))
        for mark in () if self.present else self.setup.traffic_classes:
            lines.append(f"echo 'Put DSCP {mark} back in its traffic class: only --running shows which it had' >&2")
        for (qos_map, mark), before in self._former_classes.items():
            place = f"DSCP_TO_TC_MAP|{qos_map}", str(mark)
            lines.append(_in_database("hdel", *place) if before == "NONE" else _in_database("hset", *place, before))
        earlier = re.findall(rf"\|{PREFIX}_\d+_SRC_(\d+_\d+_\d+_\d+|[0-9A-F]{{32}})", " ".join(rules))
        tunnels, ends = self._tunnels([*self.setup.probers, *map(_from_name, earlier)])
        removals = json.dumps([{key: {}, "OP": "DEL"} for key in (*ends, *tunnels)])
        return [*lines, f"echo {shlex.quote(removals)} | docker exec -i swss swssconfig /dev/stdin"]


def _rule_name(mark: int, end: str, prober: str) -> str:
    """Names a rule for what it matches, since loading one merges its fields with those of any that has its name."""
    return f"{PREFIX}_{mark}_{end.upper()}_{_as_name(prober)}"


def _as_name(address: str) -> str:
    """An address as a part of a name. A colon would end the name in the switch's database."""
    return ip_address(address).packed.hex().upper() if ":" in address else address.replace(".", "_")


def _from_name(name: str) -> str:
    return name.replace("_", ".") if "_" in name else str(ip_address(bytes.fromhex(name)))


def _in_database(*words: str) -> str:
    return shlex.join(["sonic-db-cli", "CONFIG_DB", *words])
