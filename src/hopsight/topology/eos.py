"""A switch's set-up for Arista EOS. Untested on hardware."""

import math
import re
from dataclasses import dataclass, replace
from itertools import takewhile
from pathlib import Path

from hopsight.topology.dual_stack import FAMILIES, family_of
from hopsight.topology.eos_config import KEYWORDS, NAMES, PORT, RunningConfig, guard_of
from hopsight.topology.port_names import eos_name
from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, UNTESTED, Dialect, Printout, SwitchSetup
from hopsight.wire.layout import LAYOUTS

DIALECT = Dialect("EOS", PORT, "Ethernet1/1 or Port-Channel1", eos_name)
LARGEST_COPY_BITS = 8 * 1600
FIRST_REMARK = 1_000_000  # in the mirror's ACL, after its rules


def printout(setup: SwitchSetup, running: Path | None) -> Printout:
    """An EOS switch's files. A source of a session has one ACL, so each family has a session of its own. The first one
    moves the marks."""
    parts, probed = list[Printout](), sorted({*map(family_of, setup.probers)})
    for family in probed:
        probers = [prober for prober in setup.probers if family_of(prober) == family]
        own = replace(setup, probers=probers, matches=[match for match in setup.matches if match[2] in probers])
        own = replace(own, traffic_classes={}) if parts else own
        parts.append(Eos(own, RunningConfig.read(running, family) if running else None, family).printout())
    parts += [_leftovers(setup, running, family) for family in FAMILIES if family not in probed]
    config, undo = (
        "\n".join(filter(None, texts)) for texts in zip(*((it.config, it.undo) for it in parts), strict=True)
    )
    warnings = [*dict.fromkeys(warning for part in parts for warning in part.warnings)]
    return Printout(config, undo, None, warnings, next(filter(None, (part.needs_undo for part in parts)), None))


def _leftovers(setup: SwitchSetup, running: Path | None, family: int) -> Printout:
    """The undo of what an earlier load may have left for a family that is no longer probed. It comes last, since the
    remarks of that family's ACL may be all that knows the marks' first traffic classes."""
    present = RunningConfig.read(running, family) if running else None
    if present and not present.has_ours:
        return Printout("", "", None, [])
    undo = Eos(replace(setup, probers=[], ends={}, matches=[], traffic_classes={}), present, family).undo()
    why = f"it has the set-up {NAMES[family]}, and no prober has an IPv{family} address any more" if present else None
    return Printout("", "\n".join(undo), None, [], why)


@dataclass(frozen=True)
class Eos:
    """A switch's set-up for one family."""

    setup: SwitchSetup
    present: RunningConfig | None
    family: int

    def printout(self) -> Printout:
        return Printout("\n".join(self._commands()), "\n".join(self.undo()), None, self._warnings(), self._needs_undo)

    @property
    def _needs_undo(self) -> str | None:
        tunnel = self.present.our_tunnel if self.present else None
        if tunnel and tunnel != (self.setup.address, self.setup.analyzers):
            return "its session {} sends copies from {} to {}, and a load may not replace that".format(
                NAMES[self.family], *tunnel
            )
        return None

    @property
    def _guarded(self) -> list[str]:
        """The interfaces that get our ACL. An interface has one ACL, so ours goes only where it is known to replace
        none."""
        if (present := self.present) is None or self.family not in self.setup.ends:
            return []
        return [name for name in present.ways_in if not (present.filter_on(name) or present.may_share_filter(name))]

    @property
    def _guard(self) -> list[str]:
        own, tunnel = f"host {self.setup.ends[self.family]}", LAYOUTS[self.family].tunnel
        return [*(f"permit {tunnel} host {prober} {own}" for prober in self.setup.probers), f"deny {tunnel} any {own}"]

    @property
    def _why_no_decapsulation(self) -> str | None:
        """What the operator must do before IP-in-IP may be unwrapped, if anything. What a switch unwraps has met its
        ACLs only with the outer header, so only the probers' may get there."""
        if self.family not in self.setup.ends:
            return f"give the switch an IPv{self.family} address"
        if self.present is None:
            return "give --running, so that an ACL can keep out all but the probers'"
        theirs = dict.fromkeys(filter(None, map(self.present.filter_on, self.present.ways_in)))
        if unguarded := [name for name in theirs if not self._begins_with_guard(self._rules_of(name))]:
            return f"begin {', '.join(unguarded)} with `{'; '.join(self._guard)}`, and print this again"
        sharing = filter(self.present.may_share_filter, self.present.ways_in)
        if bare := [name for name in sharing if not self.present.is_only_a_parent(name)]:
            return f"give {', '.join(bare)} an ACL that begins with `{'; '.join(self._guard)}`, and print this again"
        return None

    def _rules_of(self, access_list: str) -> dict[int, str]:
        return self.present.access_lists.get(access_list, {}) if self.present else {}

    def _begins_with_guard(self, rules: dict[int, str]) -> bool:
        *permits, denial = self._guard
        before = takewhile(denial.__ne__, rules.values())
        return denial in rules.values() and {rule for rule in before if rule.startswith("permit")} == {*permits}

    @property
    def _former_classes(self) -> dict[int, str]:
        """The traffic class, or `default`, that each mark had before any load moved it. Remarks keep it."""
        if self.present is None:
            return {}
        now = {mark: self.present.running.traffic_classes.get(mark, "default") for mark in self.setup.traffic_classes}
        remarks = re.findall(
            r"remark dscp (\d+) had traffic-class (\d+|default)", "\n".join(self._rules_of(NAMES[self.family]).values())
        )
        return now | {int(mark): before for mark, before in remarks}

    def _warnings(self) -> list[str]:
        warnings = ["Such a switch does not number its copies: say `erspan: 1`."] * (self.setup.erspan != 1)
        if self.setup.limit:
            warnings.append("EOS limits bits, on each chip. So more copies than `limit` pass if they are small.")
        if cure := self._why_no_decapsulation:
            warnings.append(f"Decapsulation is left out, since it would unwrap anyone's IP-in-IP: {cure}.")
        return warnings

    def _commands(self) -> list[str]:
        """The mirror session, its ACL, decapsulation and the marks' traffic classes, for `configure session`."""
        setup, ip, name, guard = self.setup, KEYWORDS[self.family], NAMES[self.family], guard_of(self.family)
        ends = {"src": "host {} any", "dst": "any host {}"}
        copied = [f"permit {ip} {ends[end].format(prober)} dscp {mark}" for mark, end, prober in setup.matches]
        former = self._former_classes.items()
        remarks = {FIRST_REMARK + mark: f"remark dscp {mark} had traffic-class {before}" for mark, before in former}
        lines = [f"! {UNTESTED}", *self._access_list(name, copied, remarks)]
        # The filter is on each source's own line: a platform that cannot filter it then refuses the source too,
        # and never copies all that the port carries.
        for port in setup.entering:
            direction = "both" if port in setup.leaving else "rx"
            lines.append(f"monitor session {name} source {port} {direction} {ip} access-group {name}")
        if setup.limit:
            megabits = math.ceil(setup.limit * LARGEST_COPY_BITS / 1e6)
            lines.append(f"monitor session {name} rate-limit per-ingress-chip {megabits} mbps")
        tunnel = f"source {setup.address} destination {setup.analyzers} ttl {COPY_TTL} dscp {COPY_DSCP}"
        lines += [f"monitor session {name} destination tunnel mode gre {tunnel}", "!"]
        if self._guarded:
            lines += self._access_list(guard, [*self._guard, f"permit {ip} any any"], {})
            lines += _on_each(self._guarded, f"{ip} access-group {guard} in")
        misplaced = [port for port in self.present.guarded if port not in self._guarded] if self.present else []
        lines += _on_each(misplaced, f"no {ip} access-group {guard} in")
        if not self._why_no_decapsulation:
            lines += [
                f"ip decap-group {name}",
                "   tunnel type ipip",
                f"   tunnel decap-ip {setup.ends[self.family]}",
                "!",
            ]
        elif self.present:
            lines.append(f"no ip decap-group {name}")
        return lines + [f"qos map dscp {mark} to traffic-class {tc}" for mark, tc in setup.traffic_classes.items()]

    def undo(self) -> list[str]:
        """The commands that undo the set-up. The session goes before its filter, and decapsulation before its guard."""
        ip, name, guard = KEYWORDS[self.family], NAMES[self.family], guard_of(self.family)
        lines = [f"! Undoes: {UNTESTED}", f"no monitor session {name}", f"no {ip} access-list {name}"]
        lines.append(f"no ip decap-group {name}")
        if self.present is None:
            advice = "back in its traffic class: only --running shows which it had"
            return lines + [f"! Put DSCP {mark} {advice}" for mark in self.setup.traffic_classes]
        lines += _on_each([*dict.fromkeys(self._guarded + self.present.guarded)], f"no {ip} access-group {guard} in")
        lines.append(f"no {ip} access-list {guard}")
        for mark, before in self._former_classes.items():
            setting = f"qos map dscp {mark}"
            lines.append(f"default {setting}" if before == "default" else f"{setting} to traffic-class {before}")
        return lines

    def _access_list(self, name: str, rules: list[str], remarks: dict[int, str]) -> list[str]:
        """The commands that replace an ACL's rules one by one. EOS refuses a rule whose number is taken. Removing the
        whole list would leave the session unfiltered."""
        numbered = {10 * at: rule for at, rule in enumerate(rules, 1)} | remarks
        steps = [f"no {number}" for number in self._rules_of(name) if number not in numbered]
        steps += [step for number, rule in numbered.items() for step in (f"no {number}", f"{number} {rule}")]
        return [f"{KEYWORDS[self.family]} access-list {name}", *(f"   {step}" for step in steps), "!"]


def _on_each(ports: list[str], command: str) -> list[str]:
    return [line for port in ports for line in (f"interface {port}", f"   {command}", "!")]
