"""What the output of EOS's `show running-config` says of a switch's interfaces, ACLs and queues."""

import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from hopsight.base.inputs import BadInput, read_text
from hopsight.topology.switch_setup import NAME, Running

GUARD = f"{NAME}-decap"  # a decap-group takes any source, so an ACL on the ports has to keep others out
PORT = re.compile(r"(Ethernet\d+(/\d+)*|Port-Channel\d+)(\.\d+)?")
ONE_INTERFACE = re.compile(rf"{PORT.pattern}|(?!(?i:et|po))[A-Z][A-Za-z-]+\d+(/\d+)*(\.\d+)?|defaults")
FILTER = r"(?:ip access-group (\S+) in|traffic-policy input (\S+))\b"


@dataclass(frozen=True)
class RunningConfig:
    running: Running
    interfaces: dict[str, list[str]]  # each one's commands, and then its profile's
    access_lists: dict[str, dict[int, str]]  # each one's rules, in the order of their numbers

    @classmethod
    def read(cls, path: Path) -> "RunningConfig":
        text = read_text(path)
        if "--More--" in text:
            raise BadInput(f"{path}: has the pager's --More--, which hides lines. Save it after `terminal length 0`")
        interfaces, profiles = _blocks(text, "interface"), _blocks(text, "interface profile")
        if not interfaces:
            raise BadInput(f"{path}: has no interface, so it is not the output of `show running-config`")
        if not re.search(r"^end\s*$", text[text.rindex("interface ") :], re.MULTILINE):
            raise BadInput(f"{path}: has no final `end`, so it is cut short, and may lack an ACL. Save it again")
        for name, commands in interfaces.items():
            if not ONE_INTERFACE.fullmatch(name):
                raise BadInput(f"{path}: has `interface {name}`, so it is not the output of `show running-config`")
            for profile in _values(commands, r"profile (\S+)"):
                if profile not in profiles:
                    raise BadInput(f"{path}: lacks the profile {profile}, which may give {name} an ACL")
                commands += _values(profiles[profile], "command (.*)")
        groups = {name: _values(commands, r"channel-group (\d+)") for name, commands in interfaces.items()}
        bundle_of = {name: f"Port-Channel{numbers[0]}" for name, numbers in groups.items() if numbers}
        maps = re.findall(r"^qos map dscp ([\d ]+) to traffic-class (\d+)", text, re.MULTILINE)
        classes = {int(dscp): number for values, number in maps for dscp in values.split()}
        management = [line for name, lines in interfaces.items() if name.startswith("Management") for line in lines]
        networks = _values(management, r"ip address ([\d.]+/\d+)")
        lists = {name: _numbered(lines) for name, lines in _blocks(text, "ip access-list").items()}
        interfaces = {bundle: [] for bundle in bundle_of.values()} | interfaces
        hostname = next(iter(_values(text.splitlines(), r"hostname (\S+)")), "")
        running = Running({*interfaces}, bundle_of, classes, management=networks, hostname=hostname)
        return cls(running, interfaces, lists)

    def filter_on(self, interface: str) -> str | None:
        """The operator's own ACL or traffic policy on what enters there."""
        return next((name for name in _values(self.interfaces[interface], FILTER) if name != GUARD), None)

    def may_share_filter(self, interface: str) -> bool:
        """Whether it has no filter, and its parent or a subinterface has one. The platform says which wins."""
        parent, dot, _ = interface.partition(".")
        kin = [name for name in self.interfaces if (name == parent if dot else name.startswith(f"{parent}."))]
        return not self.filter_on(interface) and any(map(self.filter_on, kin))

    def is_only_a_parent(self, interface: str) -> bool:
        """Whether it forwards nothing but what its subinterfaces take."""
        commands = self.interfaces[interface]
        return "no switchport" in commands and not _values(commands, r"ip address|ipv6 (address|enable)")

    @property
    def guarded(self) -> list[str]:
        """The interfaces on which an earlier load put our ACL."""
        return [name for name, commands in self.interfaces.items() if GUARD in _values(commands, FILTER)]

    @property
    def ways_in(self) -> list[str]:
        """The interfaces at which all that the chip routes can be filtered, whether the topology lists them or not.
        A port's ACL may take the place of its VLAN's, so where any VLAN has one, VLANs stand for their ports."""
        ports = [name for name in self.interfaces if PORT.fullmatch(name) and name not in self.running.bundle_of]
        vlans = [name for name in self.interfaces if name.startswith("Vlan")]
        if not any(map(self.filter_on, vlans)):
            return ports
        routed = {port for port in ports if "." in port or "no switchport" in self.interfaces[port]}
        return [port for port in ports if port in routed or self.filter_on(port)] + vlans


def _blocks(text: str, heading: str) -> dict[str, list[str]]:
    """The lines under each `HEADING NAME`, wherever it is repeated. A block ends at `!` or the next heading, not with
    its indentation, which a paste may lose."""
    blocks = defaultdict[str, list[str]](list)
    pattern = rf"^{heading} (\S+)[ \t]*$((?:\n(?!interface |ip access-list |! *$).*)*)"
    for name, body in re.findall(pattern, text, re.MULTILINE):
        blocks[name] += [" ".join(line.split()) for line in body.splitlines()]
    return dict(blocks)


def _values(lines: list[str], pattern: str) -> list[str]:
    return [found[found.lastindex or 0] for line in lines if (found := re.match(pattern, line))]


def _numbered(lines: list[str]) -> dict[int, str]:
    return dict(sorted((int(found[1]), found[2]) for line in lines if (found := re.match(r"(\d+) (.*)", line))))
