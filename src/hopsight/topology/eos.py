"""A switch's set-up for Arista EOS. Untested on hardware."""

import re
from dataclasses import dataclass
from pathlib import Path

from hopsight.base.inputs import BadInput, read_text
from hopsight.topology.port_names import eos_name
from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, NAME, UNTESTED, Dialect, Printout, Running, SwitchSetup
from hopsight.topology.watchable import some

GUARD = f"{NAME}-decap"  # a decap-group takes any source, so an ACL on the ports has to keep others out
DIALECT = Dialect(
    "EOS", re.compile(r"(Ethernet\d+(/\d+)*|Port-Channel\d+)(\.\d+)?"), "Ethernet1/1 or Port-Channel1", eos_name
)


@dataclass(frozen=True)
class RunningConfig:
    running: Running
    filters: dict[str, str]  # the ACL on what enters, for each port that has one

    @classmethod
    def read(cls, path: Path) -> "RunningConfig":
        """From the output of `show running-config`."""
        text = read_text(path)
        if "--More--" in text:
            raise BadInput(f"{path}: has the pager's --More--, which hides lines. Save it after `terminal length 0`")
        # A block ends at `!`, not with its indentation: a paste may lose that, and an ACL that is missed is replaced.
        blocks = dict(re.findall(r"^interface (\S+) *$((?:\n(?!interface |! *$).*)*)", text, re.MULTILINE))
        if not blocks:
            raise BadInput(f"{path}: has no interface, so it is not the output of `show running-config`")

        def setting(pattern: str) -> dict[str, str]:
            line = re.compile(rf"\n\s*{pattern}")
            return {port: found[1] for port, lines in blocks.items() if (found := line.search(lines))}

        bundle_of = {port: f"Port-Channel{number}" for port, number in setting(r"channel-group (\d+)").items()}
        maps = re.findall(r"^qos map dscp ([\d ]+) to traffic-class (\d+)", text, re.MULTILINE)
        classes = {int(dscp): number for values, number in maps for dscp in values.split()}
        running = Running({*blocks, *bundle_of.values()}, bundle_of, classes)
        return cls(running, setting(r"ip access-group (\S+) in\b"))


@dataclass(frozen=True)
class Eos:
    setup: SwitchSetup
    present: RunningConfig | None

    def printout(self) -> Printout:
        return Printout("\n".join(self._commands()), "\n".join(self._undo()), None, self._warnings())

    @property
    def _guarded(self) -> list[str]:
        """A port has one ACL, so ours goes only where it is known to replace none."""
        filters = self.present.filters if self.present else None
        return [port for port in self.setup.entering if filters is not None and filters.get(port, GUARD) == GUARD]

    @property
    def _guard(self) -> list[str]:
        own = f"host {self.setup.address}"
        return [*(f"permit 4 host {prober} {own}" for prober in self.setup.probers), f"deny 4 any {own}"]

    def _warnings(self) -> list[str]:
        warnings = ["Such a switch does not number its copies: say `erspan: 1`."] * (self.setup.erspan != 1)
        if self.present is None:
            warnings.append("It will unwrap IP-in-IP from anyone. With --running, an ACL lets only the probers' in.")
        elif theirs := [self.present.filters[port] for port in self.setup.entering if port not in self._guarded]:
            warnings.append(f"To keep out others' IP-in-IP, begin {some(theirs)} with: {'; '.join(self._guard)}.")
        return warnings

    def _commands(self) -> list[str]:
        """The mirror session, its ACL, decapsulation and the marks' traffic classes, for `configure session`."""
        setup = self.setup
        ends = {"src": "host {} any", "dst": "any host {}"}
        copied = [f"permit ip {ends[end].format(prober)} dscp {mark}" for mark, end, prober in setup.matches]
        lines = [f"! {UNTESTED}", *_access_list(NAME, copied)]
        # The filter is on each source's own line: a platform that cannot filter it then refuses the source too,
        # and never copies all that the port carries.
        for port in setup.entering:
            direction = "both" if port in setup.leaving else "rx"
            lines.append(f"monitor session {NAME} source {port} {direction} ip access-group {NAME}")
        tunnel = f"source {setup.address} destination {setup.analyzers} ttl {COPY_TTL} dscp {COPY_DSCP}"
        lines += [f"monitor session {NAME} destination tunnel mode gre {tunnel}", "!"]
        if self._guarded:
            lines += _access_list(GUARD, [*self._guard, "permit ip any any"])
            lines += _on_each(self._guarded, f"ip access-group {GUARD} in")
        lines += [f"ip decap-group {NAME}", "   tunnel type ipip", f"   tunnel decap-ip {setup.address}", "!"]
        return lines + [f"qos map dscp {mark} to traffic-class {tc}" for mark, tc in setup.traffic_classes.items()]

    def _undo(self) -> list[str]:
        """The session goes before its filter, and decapsulation before its guard."""
        lines = [f"! Undoes: {UNTESTED}", f"no monitor session {NAME}", f"no ip access-list {NAME}"]
        lines.append(f"no ip decap-group {NAME}")
        if self._guarded:
            lines += [*_on_each(self._guarded, f"no ip access-group {GUARD} in"), f"no ip access-list {GUARD}"]
        for mark in self.setup.traffic_classes:
            if self.present is None:
                lines.append(f"! Put DSCP {mark} back in its traffic class: only --running shows which it had")
            elif before := self.present.running.traffic_classes.get(mark):
                lines.append(f"qos map dscp {mark} to traffic-class {before}")
            else:
                lines.append(f"default qos map dscp {mark}")
        return lines


def _access_list(name: str, rules: list[str]) -> list[str]:
    """EOS refuses a rule whose number is taken. Removing the whole list instead would leave the session unfiltered."""
    steps = [step for at, rule in enumerate(rules, 1) for step in (f"no {10 * at}", f"{10 * at} {rule}")]
    return [f"ip access-list {name}", *(f"   {step}" for step in steps), "!"]


def _on_each(ports: list[str], command: str) -> list[str]:
    return [line for port in ports for line in (f"interface {port}", f"   {command}", "!")]
