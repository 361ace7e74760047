"""Builds a topology out of Linux: a namespace for each switch and each host, and a veth pair for each link.

The prober and the analyzers live in the caller's own namespace. Each interface is named after what is at its other end.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from ipaddress import IPv4Address
from itertools import cycle
from pathlib import Path

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.topology.load import build_fabric
from hopsight.topology.names import dotted
from hopsight.topology.rules import bonded_hosts
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.switch_setup import mirror_matches
from hopsight_lab.linux.namespaces import NAMES, inside, shell
from hopsight_lab.linux.unwrap import pin_unwrapper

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
MANAGEMENT, ANALYZER_ADDRESS, ANALYZER_MAC = "management", "10.255.0.1", "02:ff:00:00:00:01"
HOST_MAC = "02:ee:00:00:00:01"  # of every host and of the prober: no two share a link
MIRROR, DECAP = 1, 2  # the priorities of a port's filters
FILTERS = NAMES / ".filters"
MIRROR_QUEUE = 30_000  # packets. Open vSwitch copies in user space, far more slowly than the kernel forwards


class LinuxClos:
    """Call `namespaces.isolate` first. There is one prober, and a host has one NIC at most on each switch."""

    def __init__(self, described: TopologyFile, marks: list[int], folder: Path) -> None:
        self._described, self._fabric, self._folder = described, build_fabric(described), folder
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

    def close(self) -> None:
        self._running.close()

    def _cabling(self) -> list[str]:
        bonds = bonded_hosts(self._described)
        lines = [f"ip netns add {name}" for name in (*self._switches, *self._described.hosts)]
        lines += [
            f"mkdir {FILTERS} && mount -t bpf filters {FILTERS}",
            f"ip link add {MANAGEMENT} address {ANALYZER_MAC} mtu 9000 up type bridge",
            f"ip address add {ANALYZER_ADDRESS}/8 dev {MANAGEMENT} noprefixroute",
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
                    host = [*self._link(name, switch.address), f"ip address add {own}/32 dev {name}"]
                    if (peer, own) not in bonds:
                        host += [f"ip route append default {self._via(name)} table {each}" for each in ("main", table)]
                        host.append(f"ip rule add from {own} table {table}")
                    lines += [line.replace("ip", f"ip -n {peer}", 1) for line in host]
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
        pin_unwrapper(int(IPv4Address(switch.address)), FILTERS / switch.name)
        shell(switch.name, self._routing(switch))
        self._start_mirror(switch)
        self.load_filters(switch.name)

    def load_filters(self, name: str) -> None:
        """Gives that switch's ports their mirror and their decapsulation, in place of any filters that they have."""
        switch = self._switches[name]
        shell(name, [line for peer in switch.ports for line in self._port_filters(switch, peer)])

    def _routing(self, switch: Switch) -> list[str]:
        fabric, number = self._fabric, self._fabric.number[switch.name]
        settings = ["ip_forward=1", "fib_multipath_hash_policy=3", "fib_multipath_hash_fields=0x37"]
        settings.append(f"fib_multipath_hash_seed={number + 1}")  # since Linux 6.11; -e skips it before that
        settings += [
            f"conf.{port}.{off}=0" for port in ("all", *switch.ports) for off in ("rp_filter", "send_redirects")
        ]
        lines = ["ip link set lo up", "sysctl -qew " + " ".join(f"net.ipv4.{setting}" for setting in settings)]
        for peer in switch.ports:
            address = self._nics.get((switch.name, peer)) or self._addresses[peer]
            lines += [*self._link(peer, address), f"ip route add {address} dev {peer}"]
        ways = {"default": fabric.above[number]}
        farther = [(fabric.address[s], s) for s in range(len(fabric)) if s not in fabric.below[number]]
        for address, end in [*zip(fabric.nic_address, fabric.nic_switch, strict=True), *farther]:
            onward = [below for below in fabric.below[number] if self._leads_to(below, end)]
            ways[dotted(address)] = sorted({*ways.get(dotted(address), ()), *onward})
        for target, peers in ways.items():
            if peers:
                lines.append(
                    f"ip route add {target} " + " ".join(f"nexthop {self._via(fabric.names[p])}" for p in peers)
                )
        return lines

    def _leads_to(self, switch: int, tor: int) -> bool:
        return switch == tor or any(self._leads_to(below, tor) for below in self._fabric.below[switch])

    def _start_mirror(self, switch: Switch) -> None:
        """What is sent into the interface `copies` leaves for the analyzers as ERSPAN."""
        assert switch.mirror and switch.mirror.erspan > 1, "Open vSwitch sends ERSPAN II and III"
        home, session = self._folder / switch.name, self._fabric.number[switch.name] + 1
        home.mkdir(parents=True)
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
                " -- add-port copies erspan -- set interface erspan type=erspan"
                f" options:remote_ip={ANALYZER_ADDRESS} {erspan}",
                f"ip link set copies txqueuelen {MIRROR_QUEUE} up",
                f"ip link set wire up && ip address add {switch.address}/8 dev wire noprefixroute",
                f"ip route add {ANALYZER_ADDRESS} dev wire",
                f"timeout 20 sh -c 'until ovs-appctl ovs/route/lookup {ANALYZER_ADDRESS}|grep wire; do sleep .1; done'",
                f"ovs-appctl tnl/neigh/aging 3600 && ovs-appctl tnl/neigh/set wire {ANALYZER_ADDRESS} {ANALYZER_MAC}",
                f"ovs-ofctl add-flow wire in_port=LOCAL,actions={MANAGEMENT}",
                "ovs-ofctl add-flow copies in_port=LOCAL,ip,actions=erspan",
            ],
        )

    def _port_filters(self, switch: Switch, peer: str) -> list[str]:
        copies = [
            f"protocol ip prio {MIRROR} u32 match ip dsfield {mark << 2:#x} 0xfc match ip {end} {prober}/32"
            " action mirred egress mirror dev copies"
            for mark, end, prober in self._mirrored
        ]
        lines = [
            f"tc qdisc del dev {peer} clsact 2>/dev/null || true; tc qdisc add dev {peer} clsact",
            *(f"tc filter add dev {peer} ingress {copy} continue" for copy in copies),
            f"tc filter add dev {peer} ingress protocol ip prio {DECAP} bpf da pinned {FILTERS / switch.name}",
        ]
        egress = switch.mirror.egress if switch.mirror else "none"
        if egress == "all" or (egress == "edge" and peer not in self._switches):
            lines += [f"tc filter add dev {peer} egress {copy}" for copy in copies]
        return lines
