"""A seed's wiring and troubles. They gather round one rack, so that they meet each other and the questions."""

from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from hopsight.base.controls import Change, Place
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

DURATION_S = 44
SOUND_EVERY = 5  # seeds: nothing goes wrong in those
CLOS = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
SHAPES = CLOS, CLOS | {"nics_per_host": 2, "mirror_egress": False}, CLOS | {"levels": 2}, CLOS | {"tors_per_pod": 3}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": (5, 800)}


class Draw(NamedTuple):
    wiring: str
    scenario: Scenario
    changes: list[Change]  # of the rules for probing, each `at` so many seconds
    near: list[str]  # the rack's ToR, and then the switches round it
    is_sound: bool


def draw(seed: int, files: Sequence[Path]) -> Draw:
    """The scenario for a seed. Seeds take the wirings in turn. The last is divided into cells, and its topology keeps
    changing."""
    chance, is_sound = Random(f"answers {seed}"), seed % SOUND_EVERY == 0
    wirings: dict[str, Any] = {file.stem: {"file": file} for file in sorted(files)}
    wirings |= zip(("clos", "two-nics-no-egress", "two-levels", "cells-and-changes"), SHAPES, strict=True)
    name = [*wirings][seed % len(wirings)]
    fields = {"seed": seed, "duration": DURATION_S, "fabric": wirings[name], "noise": NOISE, "record": {"sample": 1009}}
    if wirings[name] is SHAPES[-1]:
        churn = None if is_sound else {"host_every": 7, "switch_every": 18}
        fields |= {"probing": {"cell_size": 6}, "topology_churn": churn}
    troubles = _Troubles(Scenario.model_validate(fields), chance)
    for _ in range(0 if is_sound else chance.randint(1, 2)):
        troubles.add_outage()
    for _ in range(0 if is_sound else chance.randint(1, 3)):
        troubles.add_blind_spot()
    if not is_sound and chance.random() < 0.6:
        troubles.add_fault()
    scenario = Scenario.model_validate(fields | {"events": troubles.events})
    return Draw(name, scenario, troubles.changes, troubles.near, is_sound)


class _Troubles:
    def __init__(self, scenario: Scenario, chance: Random) -> None:
        topology, self._chance, self._machines = topology_of(scenario), chance, scenario.cluster.names()
        ports = {switch.name: switch.ports for switch in topology.switches}
        racks = [
            name for name in ports if scenario.fabric.tier_of(name) == "tor" and topology.hosts.keys() & ports[name]
        ]
        self._tor, linked = chance.choice(racks), scenario.fabric.linked
        self._hosts = [peer for peer in ports[self._tor] if peer in topology.hosts]
        self._above = sorted(linked(self._tor))
        further = [(upper, chance.choice(sorted(linked(upper)))) for upper in self._above]
        self._links = [(upper, self._tor) for upper in self._above] * 2 + further
        self.near = [*dict.fromkeys([self._tor, *self._above, *(far for _, far in further)])]
        self.events: list[dict[str, Any]] = []
        self.changes: list[Change] = []

    def add_outage(self) -> None:
        choice = self._chance.choice
        link = dict(zip(("switch", "peer"), choice(self._links), strict=True))
        kinds = [("link_down", link)] * 4 + [
            (choice(["switch_off", "switch_down"]), {"switch": choice([self._tor, *self._above])}),
            ("host_off", choice([{"host": choice(self._hosts)}, {"rack": self._tor}])),
        ]
        self._add(*choice(kinds))

    def add_blind_spot(self) -> None:
        choice = self._chance.choice
        switch = {"switch": choice([self._tor, self._tor, *self._above])}
        machine = choice([name for name in self._machines if not name.startswith("api")] + ["all"])
        kinds: list[tuple[str, dict[str, Any]]] = [
            ("decap_limit", switch | {"per_second": 0}),
            ("mirror_off", switch),
            ("maintenance", switch),
            ("host_firewall", {"rack": self._tor}),
            ("host_stall", {"rack": self._tor, "delay_ms": [6000, 12000]}),
            (choice(["kill", "pause", "cut"]), {"process": machine}),
            ("rule", {}),
            ("rule", {"rack": self._tor}),
            ("rule", {"host": choice(self._hosts)}),
        ]
        self._add(*choice(kinds))

    def add_fault(self) -> None:
        """Adds a fault. Half of the faults are later taken out of service, wholly or in part."""
        chance, (upper, lower) = self._chance, self._chance.choice(self._links)
        link, switch = {"switch": upper, "peer": lower}, {"switch": upper}
        full_size = link | {"rate": 1, "min_bytes": 1490, "direction": "up"}
        place = chance.choice([link, link, switch, switch, {"switch": self._tor, "peer": self._hosts[0]}, full_size])
        self.events.append({"at": chance.uniform(0, 6), "kind": "loss", "rate": 0.02, **place})  # type: ignore[dict-item]
        if chance.random() < 0.5:
            self._add(
                *(("switch_off", switch) if place is switch and chance.random() < 0.5 else ("link_down", link)), 10
            )

    def _add(self, kind: str, fields: dict[str, Any], earliest: float = 0) -> None:
        at = self._chance.uniform(earliest, 26)
        lasts = self._chance.uniform(3, 10 if "process" in fields or not fields else 40)
        if kind != "rule":
            self.events.append({"at": at, "for": lasts, "kind": kind} | fields)
            return
        places = tuple(Place.model_validate({"scope": scope, "name": name}) for scope, name in fields.items())
        for action, moment in zip(
            ("exclude", "lift") if places else ("pause", "resume"), (at, at + lasts), strict=True
        ):
            self.changes.append(Change.model_validate({"action": action, "places": places, "by": "lab", "at": moment}))
