"""Which machine runs what, and when. One small file, copied to every machine."""

import time
from itertools import count, cycle, islice
from pathlib import Path
from typing import Any, Self

import yaml
from pydantic import Field, model_validator

from hopsight.base.config import Config, load_config
from hopsight.base.inputs import BadInput, Strict
from hopsight.security import tokens
from hopsight.security.files import PRIVATE, write_whole
from hopsight_lab.cluster.local import CONFIG, PORTS, SECRET, TOPOLOGY
from hopsight_lab.cluster.lockdown import OPERATOR
from hopsight_lab.drill.runner import length_s
from hopsight_lab.scenario.schema import ProcessFailure, Scenario

TOKENS = "tokens.yaml"
# Counted from the end of the first reading. The gaps make sure that every node is down at one moment.
KILL_ALL_S, START_ALL_S, READ_AGAIN_S = 2.0, 4.0, 5.0


class FleetPlan(Strict):
    scenario: Scenario
    zero: float = Field(description="second 0, in Unix time")
    edges: list[str] = Field(description="each runs an analyzer, its share of the probers, and the lab between them")
    stores: list[str]
    api: str = Field(description="runs every API node, since they share the archive's folder")
    first_port: int
    last_edge_joins_at: float | None = Field(None, description="it starts then, and no other machine was told of it")
    secret: str
    token: str

    @model_validator(mode="after")
    def _fits_the_scenario(self) -> Self:
        size = self.scenario.cluster
        if len(self.edges) != size.analyzers:
            raise ValueError(f"edges: the scenario needs {size.analyzers}, one for each of its analyzers")
        if len(self.stores) != size.stores:
            raise ValueError(f"stores: the scenario has {size.stores}")
        for index, event in enumerate(self.scenario.events):
            if not isinstance(event, ProcessFailure):
                continue
            is_plain = event.disk == "kept" and not event.every and not event.needs_simulator
            if event.kind == "cut" or not is_plain or event.process not in size.names():
                raise ValueError(f"scenario.events.{index}: a machine can only `kill` or `pause` a named node, plainly")
        return self

    @property
    def first_reading_ends_at(self) -> float:
        return length_s(self.scenario)

    def addresses(self) -> dict[str, str]:
        """Each node's machine."""
        size = self.scenario.cluster
        apis, probers = [self.api] * size.apis, list(islice(cycle(self.edges), size.probers))
        roles = {"prober": probers, "analyzer": self.edges, "store": self.stores, "api": apis}
        return {f"{role}-{number}": at for role, machines in roles.items() for number, at in enumerate(machines)}

    def nodes_on(self, address: str) -> list[str]:
        if nodes := [node for node, at in self.addresses().items() if at == address]:
            return nodes
        raise BadInput(f"{address}: the plan has no such machine")

    def joins_late(self, address: str) -> bool:
        return self.last_edge_joins_at is not None and address == self.edges[-1]

    def write_config(self, folder: Path, address: str) -> Config:
        """Writes the configuration as that machine knows it. It names a topology in the same folder."""
        config: dict[str, Any] = {"topology": TOPOLOGY, "secret_file": SECRET, "rings": ".", **self.scenario.settings}
        config["security"] = {"tokens_file": TOKENS, "trusted_network": True}
        config["probing"] = self.scenario.system_probing.model_dump(exclude_defaults=True)
        ports = {machine: count(self.first_port) for machine in self.addresses().values()}
        for node, machine in self.addresses().items():
            if machine == address or not self.joins_late(machine):
                section = node.partition("-")[0] + "s"
                names = [name for kind in PORTS[section] for name in kind]
                config.setdefault(section, {})[node] = {name: f"{machine}:{next(ports[machine])}" for name in names}
                if section == "analyzers" and self.scenario.lists_localizers:
                    more = range(self.scenario.localizers_each - 1)
                    config[section][node]["more_localizers"] = [f"{machine}:{next(ports[machine])}" for _ in more]
        folder.mkdir(parents=True, exist_ok=True)
        write_whole(folder / SECRET, self.secret.encode(), PRIVATE)
        (folder / TOKENS).unlink(missing_ok=True)  # a power loss may have left it empty
        tokens.grant(folder / TOKENS, OPERATOR, self.token)
        (folder / CONFIG).write_text(yaml.safe_dump(config, sort_keys=False))
        return load_config(folder / CONFIG)


class DrillClock:
    """Reads the wall clock once, so the drill may skew that afterwards."""

    def __init__(self, zero: float) -> None:
        self._zero, self._monotonic_zero = zero, time.monotonic() + zero - time.time()

    def second(self) -> float:
        return time.monotonic() - self._monotonic_zero

    def unix(self) -> float:
        return self._zero + self.second()

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, second - self.second()))
