"""What the output of EOS's `show running-config` says of a switch's interfaces, ACLs and queues."""

import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from hopsight.base.inputs import BadInput, read_text
from hopsight.topology.switch_setup import NAME, Routed, Running, prefixes_in

KEYWORDS, NAMES = {4: "ip", 6: "ipv6"}, {4: NAME, 6: f"{NAME}6"}  # by family; of its session, ACL and decap-group
PORT = re.compile(r"(Ethernet\d+(/\d+)*|Port-Channel\d+)(\.\d+)?")
ONE_INTERFACE = re.compile(rf"{PORT.pattern}|(?!(?i:et|po))[A-Z][A-Za-z-]+\d+(/\d+)*(\.\d+)?|defaults")
ADDRESS = r"ip(?:v6)? address (?:virtual )?([\da-fA-F.:]+/\d+)"
FILTER = r"(?:{} access-group (\S+) in|traffic-policy input (\S+))\b"
POLICY = r"(?:service-policy type qos \w+|service-profile|traffic-policy \w+) (\S+)"
WITH_WRED = re.compile(r"tx-queue (\d+)\s*\n(?:(?!.*tx-queue|!|interface ).*\n)*?\s*random-detect")
DEFAULT_CLASSES = {dscp: "10234567"[dscp // 8] for dscp in range(64)}  # by EOS's manual; it does not print them
MOST_VLANS = 4094


def guard_of(family: int) -> str:
    """The name of the ACL that guards decapsulation. A decap-group takes any source, so an ACL of this name on the
    ports has to keep others out."""
    return f"{NAMES[family]}-decap"


@dataclass(frozen=True)
class RunningConfig:
    running: Running
    interfaces: dict[str, list[str]]  # each one's commands, and then its profile's
    access_lists: dict[str, dict[int, str]]  # each one's rules, in the order of their numbers
    our_tunnel: tuple[str, ...] | None  # from where and to where an earlier load sends the copies
    family: int = 4  # of those ACLs and that session
    has_ours: bool = False  # whether an earlier load left anything for that family

    @classmethod
    def read(cls, path: Path, family: int = 4) -> "RunningConfig":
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
        maps = re.findall(r"^qos map dscp ([\d ,-]+) to traffic-class (\d+)", text, re.MULTILINE)
        classes = {dscp: number for values, number in maps for dscp in _numbers(values)}
        management = [line for name, lines in interfaces.items() if name.startswith("Management") for line in lines]
        networks = _values(management, ADDRESS)
        lists = {name: _numbered(lines) for name, lines in _blocks(text, f"{KEYWORDS[family]} access-list").items()}
        interfaces = {bundle: [] for bundle in bundle_of.values()} | interfaces
        hostname = next(iter(_values(text.splitlines(), r"hostname (\S+)")), "")
        routed, ports = _routed(interfaces), [*filter(PORT.fullmatch, interfaces)]
        running = Running(
            {*interfaces},
            bundle_of,
            classes,
            management=networks,
            hostname=hostname,
            default_classes=DEFAULT_CLASSES,
            routed=routed,
            vlans={port: _vlans_on(interfaces[port], routed) for port in ports if port not in routed},
            rewriting={port: _rewriting(interfaces[port], text) for port in ports},
            classes_with_wred={*WITH_WRED.findall(text)},
        )
        session = re.search(
            rf"^monitor session {NAMES[family]} destination .*source (\S+) destination (\S+)", text, re.MULTILINE
        )
        headings = "|".join(("monitor session", "ip decap-group", f"{KEYWORDS[family]} access-list"))
        ours = re.search(rf"^({headings}) ({NAMES[family]}|{guard_of(family)})(\s|$)", text, re.MULTILINE)
        return cls(running, interfaces, lists, session.groups() if session else None, family, bool(ours))

    def _filters_on(self, interface: str) -> list[str]:
        return _values(self.interfaces[interface], FILTER.format(KEYWORDS[self.family]))

    def filter_on(self, interface: str) -> str | None:
        """The operator's own ACL or traffic policy on what enters there."""
        return next((name for name in self._filters_on(interface) if name != guard_of(self.family)), None)

    def may_share_filter(self, interface: str) -> bool:
        """Whether the interface has no filter, and its parent or a subinterface has one. The platform says which
        wins."""
        parent, dot, _ = interface.partition(".")
        kin = [name for name in self.interfaces if (name == parent if dot else name.startswith(f"{parent}."))]
        return not self.filter_on(interface) and any(map(self.filter_on, kin))

    def is_only_a_parent(self, interface: str) -> bool:
        """Whether the interface forwards nothing but what its subinterfaces take."""
        commands = self.interfaces[interface]
        return "no switchport" in commands and not _values(commands, r"ip address|ipv6 (address|enable)")

    @property
    def guarded(self) -> list[str]:
        """The interfaces on which an earlier load put our ACL."""
        return [name for name in self.interfaces if guard_of(self.family) in self._filters_on(name)]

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


def _routed(interfaces: dict[str, list[str]]) -> dict[str, Routed]:
    """The routed interfaces, with the VLANs that VXLAN carries, whether or not those have an interface."""
    tunnels = [line for name, lines in interfaces.items() if name.startswith("Vxlan") for line in lines]
    vlans = {f"Vlan{n}" for listed in _values(tunnels, r"vxlan vlan (?:add )?([\d,-]+) vni") for n in _numbers(listed)}
    vrfs, found = _values(tunnels, r"vxlan vrf (\S+) vni"), {}
    for name, commands in ({vlan: list[str]() for vlan in sorted(vlans)} | interfaces).items():
        is_switched = PORT.fullmatch(name) and "." not in name and "no switchport" not in commands
        prefixes = prefixes_in(_values(commands, ADDRESS))
        if (prefixes or not is_switched) and not name.startswith("Management"):
            vrf = next(iter(_values(commands, r"vrf (?:forwarding )?(?!default$)(\S+)$")), "")
            found[name] = Routed(name, prefixes, vrf, name in vlans or vrf in vrfs)
    return found


def _vlans_on(commands: list[str], routed: dict[str, Routed]) -> list[str]:
    """The VLANs on a switched port."""
    if "switchport mode trunk" not in commands:
        return [f"Vlan{number}" for number in _values(commands, r"switchport access vlan (\d+)") or ["1"]]
    if allowed := _values(commands, r"switchport trunk allowed vlan (?:add )?([\d,-]+)"):
        return [f"Vlan{number}" for listed in allowed for number in _numbers(listed)]
    return [name for name in routed if name.startswith("Vlan")]


def _rewriting(commands: list[str], text: str) -> list[str]:
    """Sentences on the settings that may rewrite a probe's DSCP. A policy is not followed to its classes and ACLs. It
    is named if anything in the file sets a DSCP or a queue."""
    has_setter = re.search(r"^\s*set (dscp|traffic.class)\b", text, re.MULTILINE)
    found = [
        f"the policy {name} may change a probe's DSCP or queue" for name in _values(commands, POLICY) if has_setter
    ]
    is_rewriting = re.search(r"^qos rewrite dscp", text, re.MULTILINE) and "qos trust dscp" not in commands
    return found + ["`qos rewrite dscp` applies unless the port trusts DSCP"] * bool(is_rewriting)


def _numbers(listed: str) -> list[int]:
    """The numbers in a list such as `10-12,20`, or `0 1`."""
    ranges = re.findall(r"(\d+)(?:-(\d+))?", listed)
    return [number for first, last in ranges for number in range(int(first), min(int(last or first), MOST_VLANS) + 1)]


def _blocks(text: str, heading: str) -> dict[str, list[str]]:
    """The lines under each `HEADING NAME`, wherever it is repeated. A block ends at `!` or the next heading, not with
    its indentation, which a paste may lose."""
    blocks = defaultdict[str, list[str]](list)
    pattern = rf"^{heading} (\S+)[ \t]*$((?:\n(?!interface |ip(?:v6)? access-list |! *$).*)*)"
    for name, body in re.findall(pattern, text, re.MULTILINE):
        blocks[name] += [" ".join(line.split()) for line in body.splitlines()]
    return dict(blocks)


def _values(lines: list[str], pattern: str) -> list[str]:
    return [found[found.lastindex or 0] for line in lines if (found := re.match(pattern, line))]


def _numbered(lines: list[str]) -> dict[int, str]:
    return dict(sorted((int(found[1]), found[2]) for line in lines if (found := re.match(r"(\d+) (.*)", line))))
