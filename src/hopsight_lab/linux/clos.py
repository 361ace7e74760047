"""Builds a topology out of Linux: a namespace for each switch and each host, and a veth pair for each link.

The prober and the analyzers live in the caller's own namespace. Each interface is named after what is at its other end.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.topology.addresses import address_text
from hopsight.topology.dual_stack import families_in
from hopsight.topology.load import build_fabric
from hopsight.topology.rules import bonded_hosts
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.switch_setup import mirror_matches
from hopsight_lab.linux import bgp
from hopsight_lab.linux.unwrap import pin_unwrapper
from hopsight_lab.network.namespaces import NAMES, inside, shell

PROGRAMS = (
    "tc",
    "nft",
    "sysctl",
    "chrt",
    "ovsdb-tool",
    "ovsdb-server",
    "ovs-vswitchd",
    "ovs-vsctl",
    "ovs-ofctl",
    "ovs-appctl",
)
MANAGEMENT, ANALYZER_MAC = "management", "02:ff:00:00:00:01"
HOST_MAC = "02:ee:00:00:00:01"  # of every host and of the prober: no two share a link
MIRROR, DECAP = 1, 2  # the priorities of a port's filters
FILTERS = NAMES / ".filters"
MIRROR_QUEUE = 30_000  # packets. Open vSwitch copies in user space, far more slowly than the kernel forwards


class Words(NamedTuple):
    """What differs between the families, in the commands."""

    analyzers: str
    management_prefix: str  # of the network that holds their address and every switch's
    one_address: str
    protocol: str
    header: str
    dscp_field: str
    tunnel: str


WORDS = {
    4: Words("10.255.0.1", "/8", "/32", "ip", "ip", "dsfield", "erspan"),
    6: Words("fd00:ff::1", "/16 nodad", "/128", "ipv6", "ip6", "priority", "ip6erspan"),
}


class LinuxClos:
    """Call `namespaces.isolate` first. There is one prober, and a host has one NIC at most on each switch.

    The topology has one family. IPv4 is routed statically, and IPv6 by FRR.
    """

    def __init__(self, described: TopologyFile, marks: list[int], folder: Path) -> None:
        self._described, self._fabric, self._folder = described, build_fabric(described), folder
        [self.family] = families_in(described.probers.values())
        self.words = WORDS[self.family]
        self._mirrored = mirror_matches(marks, described.probers.values())
        self._switches = {switch.name: switch for switch in described.switches}
        self._addresses = {name: switch.address for name, switch in self._switches.items()}
        self._addresses |= described.probers
        nics = {host: cycle(addresses) for host, addresses in described.hosts.items()}
        self._nics = {(s.name, peer): next(nics[peer]) for s in described.switches for peer in s.ports if peer in nics}
        self._running = ExitStack()

    def build(self) -> None:
        shell(None, self._cabling())
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._start_switch, self._described.switches))
        if self.family == 6:
            ends = [*self._nics.values(), *self._described.probers.values()]
            bgp.wait_for_routes({name: self._ways_to(ends, name) for name in self._switches})

    def close(self) -> None:
        self._running.close()

    def _cabling(self) -> list[str]:
        bonds = bonded_hosts(self._described)
        lines = [f"ip netns add {name}" for name in (*self._switches, *self._described.hosts)]
        lines += [
            f"mkdir {FILTERS} && mount -t bpf filters {FILTERS}",
            f"ip link add {MANAGEMENT} address {ANALYZER_MAC} mtu 9000 up type bridge",
            f"ip address add {self.words.analyzers}{self.words.management_prefix} dev {MANAGEMENT} noprefixroute",
        ]
        for number, (name, switch) in enumerate(self._switches.items()):
            lines.append(
                f"ip link add mirror-{number} mtu 9000 master {MANAGEMENT} up "
                f"type veth peer name {MANAGEMENT} mtu 9000 netns {name}"
            )
            for peer in switch.ports:
                if peer not in self._switches or name < peer:
                    place = "" if peer in self._described.probers else f"netns {peer}"
                    lines.append(
                        f"ip link add {name} address {self._mac(peer)} {place} "
                        f"type veth peer name {peer} address {switch.mac} netns {name}"
                    )
                if peer in self._described.probers:
                    lines.append(f"ip link set {name} up")
                elif peer in self._described.hosts:
                    own, table = self._nics[name, peer], number + 1  # each address answers by its own NIC
                    host = [
                        *self._link(name, switch.address),
                        f"ip address add {own} dev {name}" + " nodad" * (self.family == 6),
                    ]
                    if (peer, own) not in bonds:
                        host += [f"ip route append default {self._via(name)} table {each}" for each in ("main", table)]
                        host.append(f"ip rule add from {own} table {table}")
                    lines += [line.replace("ip", f"ip -n {peer} -{self.family}", 1) for line in host]
        for (server, _), tors in bonds.items():  # routed switches have no MLAG, so a multipath route does the hashing
            lines.append(f"ip netns exec {server} sysctl -qw net.ipv4.fib_multipath_hash_policy=1")
            ways = " ".join(f"nexthop {self._via(tor)}" for tor in sorted(tors))
            lines.append(f"ip -n {server} route add default {ways}")
        return lines

    def _mac(self, name: str) -> str:
        return self._switches[name].mac if name in self._switches else HOST_MAC

    def _link(self, peer: str, address: str) -> list[str]:
        neighbour = f"{address} lladdr {self._mac(peer)} dev {peer} nud permanent"
        return [f"ip link set {peer} up", f"ip neighbour add {neighbour}"]

    def _via(self, peer: str) -> str:
        return f"via {self._addresses[peer]} dev {peer} onlink"

    def _start_switch(self, switch: Switch) -> None:
        pin_unwrapper(switch.address, FILTERS / switch.name)
        (self._folder / switch.name).mkdir(parents=True)
        if self.family == 4:
            shell(switch.name, self._static_routing(switch))
        else:
            self._start_router(switch)
        self._start_mirror(switch)
        self.load_filters(switch.name)

    def load_filters(self, name: str) -> None:
        """Gives that switch's ports their mirror and their decapsulation, in place of any filters that they have."""
        switch = self._switches[name]
        shell(name, [line for peer in switch.ports for line in self._port_filters(switch, peer)])

    def _settings(self, switch: Switch, *more: str) -> list[str]:
        """The commands that make a switch hash addresses, protocol and ports, and in IPv6 the flow label too."""
        settings = [*more, "fib_multipath_hash_policy=3", f"fib_multipath_hash_fields={0x37 | 8 * (self.family == 6)}"]
        seed = f"net.ipv4.fib_multipath_hash_seed={self._fabric.number[switch.name] + 1}"  # -e: new in Linux 6.11
        named = " ".join(f"net.ipv{self.family}.{setting}" for setting in settings)
        return ["ip link set lo up", f"sysctl -qew {named} {seed}"]

    def _attach(self, switch: Switch, peer: str) -> list[str]:
        address = self._nics.get((switch.name, peer)) or self._addresses[peer]
        return [*self._link(peer, address), f"ip route add {address} dev {peer}"]

    def _start_router(self, switch: Switch) -> None:
        ends = [peer for peer in switch.ports if peer not in self._switches]
        lines = self._settings(switch, "conf.all.forwarding=1", *(f"conf.{port}.accept_dad=0" for port in switch.ports))
        lines += [f"ip link set {port} up" for port in switch.ports]
        shell(switch.name, lines + [line for peer in ends for line in self._attach(switch, peer)])
        announced = [switch.address, *(self._nics.get((switch.name, peer)) or self._addresses[peer] for peer in ends)]
        for command in bgp.router_commands(self._described, switch, announced):
            self._running.callback(ProcessGroup(command, self._folder / switch.name / "frr.log").kill)

    def _static_routing(self, switch: Switch) -> list[str]:
        offs = (f"conf.{port}.{off}=0" for port in ("all", *switch.ports) for off in ("rp_filter", "send_redirects"))
        lines = self._settings(switch, "ip_forward=1", *offs)
        lines += [line for peer in switch.ports for line in self._attach(switch, peer)]
        for target, peers in self._ways(switch.name).items():
            if peers:
                lines.append(f"ip route add {target} " + " ".join(f"nexthop {self._via(peer)}" for peer in peers))
        return lines

    def _ways(self, name: str) -> dict[str, list[str]]:
        """For `default`, and for each address further down than a neighbour, the switches that lead to it."""
        fabric, number = self._fabric, self._fabric.number[name]
        ways = {"default": [*fabric.above[number]]}
        farther = [(fabric.address[s], s) for s in range(len(fabric)) if s not in fabric.below[number]]
        for key, end in [*zip(fabric.nic_address, fabric.nic_switch, strict=True), *farther]:
            onward, address = [it for it in fabric.below[number] if self._leads_to(it, end)], address_text(fabric, key)
            ways[address] = sorted({*ways.get(address, ()), *onward})
        return {target: [fabric.names[peer] for peer in peers] for target, peers in ways.items()}

    def _ways_to(self, addresses: list[str], name: str) -> dict[str, set[str]]:
        """A switch's ways to those hosts and probers, except its own."""
        ways, own = self._ways(name), {nic for (switch, _), nic in self._nics.items() if switch == name}
        return {address: {*(ways.get(address) or ways["default"])} for address in addresses if address not in own}

    def _leads_to(self, switch: int, tor: int) -> bool:
        return switch == tor or any(self._leads_to(below, tor) for below in self._fabric.below[switch])

    def _start_mirror(self, switch: Switch) -> None:
        """What is sent into the interface `copies` leaves for the analyzers as ERSPAN."""
        assert switch.mirror and switch.mirror.erspan in (2, 3), "Open vSwitch sends ERSPAN II and III"
        home, session = self._folder / switch.name, self._fabric.number[switch.name] + 1
        analyzers, words = self.words.analyzers, self.words
        here = f"export OVS_RUNDIR={home} OVS_DBDIR={home} OVS_LOGDIR={home}"
        subprocess.run(["ovsdb-tool", "create", home / "conf.db"], check=True)
        for daemon in (
            f"exec ovsdb-server --remote=punix:{home}/db.sock",
            f"until test -e {home}/db.sock; do sleep 0.05; done; exec ovs-vswitchd --pidfile --disable-system",
        ):
            # As a batch job, or each copy would wake it at once, on the core where the prober is sending.
            command = [*inside(switch.name), "chrt", "--batch", "0", "sh", "-c", f"{here}; {daemon}"]
            self._running.callback(ProcessGroup(command, home / "ovs.log").kill)
        erspan = f"options:erspan_ver={switch.mirror.erspan - 1} options:key={session}"
        erspan += (
            " options:erspan_idx=1" if switch.mirror.erspan == 2 else " options:erspan_dir=0 options:erspan_hwid=1"
        )
        shell(
            switch.name,
            [
                here,
                f"ip link set {MANAGEMENT} up",
                "ovs-vsctl --retry --timeout=60 add-br wire -- set bridge wire datapath_type=netdev"
                f" -- add-port wire {MANAGEMENT} -- set interface wire mtu_request=9000"
                " -- add-br copies -- set bridge copies datapath_type=netdev fail_mode=secure"
                f" -- add-port copies erspan -- set interface erspan type={words.tunnel}"
                f" options:remote_ip={analyzers} {erspan}",
                f"ip link set copies txqueuelen {MIRROR_QUEUE} up",
                "ip link set wire up",
                f"ip address add {switch.address}{words.management_prefix} dev wire noprefixroute",
                f"ip route add {analyzers} dev wire",
                f"timeout 20 sh -c 'until ovs-appctl ovs/route/lookup {analyzers}|grep wire; do sleep .1; done'",
                f"ovs-appctl tnl/neigh/aging 3600 && ovs-appctl tnl/neigh/set wire {analyzers} {ANALYZER_MAC}",
                f"ovs-ofctl add-flow wire in_port=LOCAL,actions={MANAGEMENT}",
                f"ovs-ofctl add-flow copies in_port=LOCAL,{words.protocol},actions=erspan",
            ],
        )

    def _port_filters(self, switch: Switch, peer: str) -> list[str]:
        words = self.words
        copies = [
            f"protocol {words.protocol} prio {MIRROR} u32 match {words.header} {words.dscp_field} {mark << 2:#x} 0xfc"
            f" match {words.header} {end} {prober}{words.one_address} action mirred egress mirror dev copies"
            for mark, end, prober in self._mirrored
        ]
        lines = [
            f"tc qdisc del dev {peer} clsact 2>/dev/null || true; tc qdisc add dev {peer} clsact",
            *(f"tc filter add dev {peer} ingress {copy} continue" for copy in copies),
            f"tc filter add dev {peer} ingress protocol {words.protocol} prio {DECAP}"
            f" bpf da pinned {FILTERS / switch.name}",
        ]
        egress = switch.mirror.egress if switch.mirror else "none"
        if egress == "all" or (egress == "edge" and peer not in self._switches):
            lines += [f"tc filter add dev {peer} egress {copy}" for copy in copies]
        return lines
