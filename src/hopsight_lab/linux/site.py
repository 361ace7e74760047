"""The Linux Clos with a hopsight cluster on it, and the ways to break it."""

import os
import secrets
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path
from typing import Any, Self

import yaml

from hopsight.api.client import Client
from hopsight.base.config import load_config
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger.store.founding import allow_first_start
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight_lab.cluster.local import CONFIG, SECRET
from hopsight_lab.linux.clos import MANAGEMENT, LinuxClos
from hopsight_lab.network.clos import mac_of
from hopsight_lab.network.namespaces import inside, isolate, shell

PROBER, BORDERS, SPINES = "prober", ["west", "east"], ["spine-a", "spine-b"]
RACKS = {f"tor-{rack}": [f"host-{rack}-{host}" for host in range(3)] for rack in range(3)}
TOPOLOGY = "topology.yaml"
# The prober's own core carries each probe through every switch, and Open vSwitch then copies it at each.
MOST_PROBES_PER_S = 40_000


def linux_topology(family: int = 4) -> TopologyFile:
    address = ("10.{}.{}.{}" if family == 4 else "fd00:{}:{}::{}").format
    ports = {border: [PROBER, *SPINES] for border in BORDERS} | {spine: [*BORDERS, *RACKS] for spine in SPINES}
    ports |= {tor: [*SPINES, *hosts] for tor, hosts in RACKS.items()}
    switches = [
        Switch(
            name=name,
            address=address(0, 1, number),
            mac=mac_of(number).to_bytes(6).hex(":"),
            tier="border" if name in BORDERS else name.partition("-")[0],
            mirror=Mirror(erspan=2 if number % 2 else 3, egress="none" if name in SPINES else "edge"),
            ports=peers,
        )
        for number, (name, peers) in enumerate(ports.items(), 1)
    ]
    hosts = {host: [address(2, r, h)] for r, rack in enumerate(RACKS.values()) for h, host in enumerate(rack, 1)}
    return TopologyFile(switches=switches, hosts=hosts, probers={PROBER: address(0, 0, 1)})


def _configuration(described: TopologyFile) -> dict[str, Any]:
    """hopsight's configuration for the Clos. The loopback is the lab's own, so every port is free."""
    ports, tops = count(7000), [switch.name for switch in described.switches if PROBER in switch.ports]

    def node(*services: str, **more: object) -> dict[str, object]:
        return {service: next(ports) for service in services} | more

    return {
        "topology": TOPOLOGY,
        "secret_file": SECRET,
        "probing": {"max_rate": MOST_PROBES_PER_S},
        "probers": {PROBER: node("mailbox", uplinks={top: top for top in tops})},
        "analyzers": {f"analyzer-{n}": node("mailbox", "localizer", "health", interface=MANAGEMENT) for n in range(2)},
        "stores": {"store": node("client", "peer", "guard")},
        "apis": {"api": node("http")},
    }


class LinuxSite:
    """Entering moves this process into a network of its own, for good, and builds the Clos there."""

    def __init__(self, folder: Path, described: TopologyFile | None = None) -> None:
        self._folder, described = folder.resolve(), described or linux_topology()
        (folder / TOPOLOGY).write_text(yaml.safe_dump(described.model_dump(), sort_keys=False))
        (folder / SECRET).write_text(secrets.token_hex(32))
        (folder / CONFIG).write_text(yaml.safe_dump(_configuration(described), sort_keys=False))
        self._config = load_config(folder / CONFIG)
        self._hosts, self._ports = described.hosts, {switch.name: switch.ports for switch in described.switches}
        self._clos = LinuxClos(described, self._config.probing.marks, self._folder / "switches")
        self.nodes = Supervisor(folder / CONFIG, self._folder / "logs")
        self.client = Client(api.http.reach for api in self._config.apis.values())

    def __enter__(self) -> Self:
        isolate()
        with ExitStack() as started:
            for close in (self.client.close, self._clos.close, self.nodes.kill):
                started.callback(close)
            self._clos.build()
            allow_first_start(self._config, self._config.stores)
            self._running = started.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._running.close()

    def send_customer_packets(self, source: str, target: str) -> None:
        """Sends packets from one host to another, with each DSCP that marks a probe. No switch may copy them."""
        discard = self._hosts[target][0], 9
        family, field = (
            ("AF_INET", "IPPROTO_IP, IP_TOS") if self._clos.family == 4 else ("AF_INET6", "IPPROTO_IPV6, IPV6_TCLASS")
        )
        for mark in self._config.probing.marks:
            script = (
                f"from socket import *; line = socket({family}, SOCK_DGRAM);"
                f"line.setsockopt({field}, {mark << 2}); line.sendto(bytes(100), {discard})"
            )
            shell(source, [f'{sys.executable} -c "{script}"'])

    @contextmanager
    def dropping(self, namespace: str, hook: str, which: str, one_in: int) -> Iterator[None]:
        """Drops at random one in so many of the packets that pass an nftables hook and match `which`."""
        chain = f"chain loss {{ type filter hook {hook} priority 0; {which} numgen random mod {one_in} 0 drop; }}"
        shell(namespace, [f"nft 'table {self._clos.words.header} trouble {{ {chain}; }}'"])
        yield
        shell(namespace, [f"nft delete table {self._clos.words.header} trouble"])

    @contextmanager
    def without(self, switch: str, priority: int) -> Iterator[None]:
        """Takes away its MIRROR or its DECAP."""
        shell(switch, [f"tc filter del dev {port} ingress prio {priority}" for port in self._ports[switch]])
        yield
        self._clos.load_filters(switch)

    @contextmanager
    def busy(self, hosts: list[str]) -> Iterator[None]:
        """A spinning process for each core. Hosts share those cores with the switches and with hopsight."""
        with ExitStack() as spinning:
            for core in range(len(os.sched_getaffinity(0))):
                command = [*inside(hosts[core % len(hosts)]), "sh", "-c", "while :; do :; done"]
                spinning.callback(ProcessGroup(command, self._folder / "logs" / "load.log").kill)
            yield
