"""A whole cluster and its lab on this machine's loopback. Several can run at once."""

import secrets
import time
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self

import yaml

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.config import load_config
from hopsight.cluster.holders import SWITCHES_PER_LOCALIZER
from hopsight.cluster.priority import NODES_LEAD
from hopsight.cluster.supervisor import Supervisor
from hopsight.ledger.store.founding import allow_first_start
from hopsight.topology.schema import TopologyFile
from hopsight_lab.cluster.cores import CoreSharer
from hopsight_lab.cluster.lockdown import Lockdown
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.cluster.relay import Relay
from hopsight_lab.network.clos import topology_as_told
from hopsight_lab.network.control import Lab
from hopsight_lab.network.veths import lay_cables, workers_for
from hopsight_lab.scenario.schema import Scenario

CONFIG, TOPOLOGY, SECRET = "hopsight.yaml", "topology.json", "secret"
READY_TIMEOUT_S = 240.0  # a first start may have to compile
POLL_S = 0.1
Wire = Literal["rings", "udp", "veth"]  # between the nodes and the lab

# For each section of the configuration: a node's TCP services, and its UDP ports.
PORTS = {
    "probers": (("mailbox",), ("replies", "gateway")),
    "analyzers": (("mailbox", "localizer"), ("capture", "health")),
    "stores": (("client", "peer", "guard"), ()),
    "apis": (("http",), ()),
}


class NotReady(Exception):
    """The cluster did not come up. The message says what it was waiting for."""


def wait_until_ready(
    nodes: Supervisor,
    client: Client,
    waiting: Callable[[str], None] = lambda _: None,
    timeout_s: float = READY_TIMEOUT_S,
) -> None:
    """Tells `waiting` what is still missing."""
    deadline = time.monotonic() + timeout_s
    while True:
        if crashed := nodes.crashed():
            last_line = crashed[0].read_text(errors="replace").strip().rpartition("\n")[2]
            raise NotReady(f"{crashed[0]}: the process ended: {last_line}")
        try:
            status = client.status()
            if status.ready:
                return
            missing = "; ".join(status.waiting_for)
        except ApiUnavailable:
            missing = "the API"
        if time.monotonic() > deadline:
            raise NotReady(f"not ready after {timeout_s:.0f} s, waiting for: {missing}")
        waiting(missing)
        time.sleep(POLL_S)


def _on_veth(node: str, ports: Mapping[str, object], told: TopologyFile) -> dict[str, object]:
    """A node's settings on veths. A prober's one interface stands for all of its uplinks."""
    kept = {name: port for name, port in ports.items() if name not in ("replies", "gateway", "capture")}
    if "capture" in ports:
        return kept | {"interface": node}
    return kept | {"uplinks": {switch.name: node for switch in told.switches if node in switch.ports}}


class Cluster:
    """Entering starts the lab and every node; `wait_until_ready` says when they are of use.

    The folder gets the configuration, the topology, the nodes' disks and the lab's control socket.
    """

    def __init__(
        self,
        scenario: Scenario,
        folder: Path,
        log_dir: Path | None = None,
        secure: bool = False,
        controls: bool = False,
        wire: Wire = "rings",
    ) -> None:
        """With `controls` the console can reach the lab. In a drill nothing of the system may.
        On veths, this thread is moved to a network of its own for good."""
        if wire == "veth":
            cabled = (node for node in scenario.cluster.names() if node.startswith(("prober", "analyzer")))
            lay_cables(cabled, workers_for(scenario))
        self.scenario, self.folder = scenario, folder.resolve()
        self.config_path = self.folder / CONFIG
        self._ports, self._running = Ports(), ExitStack()
        self._relayed: list[tuple[str, int, int]] = []
        self._log_dir = log_dir or self.folder / "logs"
        self.lockdown = Lockdown(self.folder, self._ports.take) if secure else None
        self._write_files(controls, wire)
        self.config = load_config(self.config_path)
        allow_first_start(self.config, self.config.stores)
        self.addresses = [api.http.reach for api in self.config.apis.values()]
        self.lab = Lab(scenario, self.config, self.folder)
        token, environment = (self.lockdown.token, self.lockdown.objects.environment) if self.lockdown else (None, None)
        self.nodes = Supervisor(self.config_path, self._log_dir, environment)
        self.nodes.fills_machine = len(scenario.fabric.switches()) > SWITCHES_PER_LOCALIZER
        self.new_client = partial(Client.of, self.config, token)
        self.client = self.new_client()
        self._relay = Relay(self.nodes.process_groups)

    def __enter__(self) -> Self:
        with ExitStack() as started:
            for close in (self._ports.close, self._relay.close, self.client.close, self.lab.stop, self.nodes.kill):
                started.callback(close)
            if self.lockdown:
                started.callback(self.lockdown.objects.stop)
                self.lockdown.objects.start(self._log_dir / "s3.log")
            for route in self._relayed:
                self._relay.forward(*route)
            # The ledger forms while the lab loads. Probes sent before the lab listens would be lost for no reason.
            self.nodes.start(*self.config.stores, *self.config.apis, *self.config.analyzers)
            self.lab.start()
            for pid in self.lab.pids:
                self.nodes.keep_behind_analyzers(pid, NODES_LEAD)
            self.nodes.start()
            if self.nodes.fills_machine:
                started.enter_context(CoreSharer(self.nodes, self.lab))
            self._running = started.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._running.close()

    def wait_until_ready(
        self, waiting: Callable[[str], None] = lambda _: None, timeout_s: float = READY_TIMEOUT_S
    ) -> None:
        wait_until_ready(self.nodes, self.client, waiting, timeout_s)

    def cut(self, node: str) -> None:
        """Cuts a node off. That works only in a scenario that has a `cut`: otherwise the nodes call each other
        directly."""
        self.lab.cut(node)
        self._relay.cut(node)

    def reconnect(self, node: str) -> None:
        self._relay.heal(node)
        self.lab.reconnect(node)

    def _write_files(self, controls: bool, wire: Wire) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        told = topology_as_told(self.scenario)
        (self.folder / TOPOLOGY).write_text(told.model_dump_json(exclude_defaults=True))  # older releases can read it
        (self.folder / SECRET).touch(mode=0o600)
        (self.folder / SECRET).write_text(secrets.token_hex(32))
        config: dict[str, Any] = {"topology": TOPOLOGY, "secret_file": SECRET}
        if wire == "rings":
            config["rings"] = str(self.folder)
        config |= self.scenario.settings
        if controls:
            config["lab"] = "."
        config["probing"] = self.scenario.system_probing.model_dump(exclude_defaults=True)
        for node in self.scenario.cluster.names():
            section = node.partition("-")[0] + "s"
            services, udp = PORTS[section]
            ports: dict[str, object] = {name: self._service(node) for name in services}
            ports |= {name: self._ports.take() for name in udp}
            config.setdefault(section, {})[node] = _on_veth(node, ports, told) if wire == "veth" and udp else ports
            if section == "analyzers" and self.scenario.lists_localizers:
                ports["more_localizers"] = [self._service(node) for _ in range(self.scenario.localizers_each - 1)]
        if self.lockdown:
            config = self.lockdown.secure(config)
        self.config_path.write_text(yaml.safe_dump(config, sort_keys=False))

    def _service(self, node: str) -> int | dict[str, int]:
        listen = self._ports.take()
        if not any(event.kind == "cut" for event in self.scenario.events):
            return listen
        advertise = self._ports.take()
        self._relayed.append((node, advertise, listen))
        return {"listen": listen, "advertise": advertise}
