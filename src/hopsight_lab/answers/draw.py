"""A seed's wiring and troubles. They gather round one rack, so that they meet each other and the questions."""

from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from hopsight.base.controls import Change, Place
from hopsight.base.inputs import BadInput
from hopsight_lab.gnmi.troubles import LIES
from hopsight_lab.network.churn import steps_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Churn, Scenario

DURATION_S = 44
SOUND_EVERY = 5  # seeds: nothing goes wrong in those
CLOS = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
SHAPES = CLOS, CLOS | {"nics_per_host": 2, "mirror_egress": False}, CLOS | {"levels": 2}, CLOS | {"tors_per_pod": 3}
IN_FAMILIES = {"ipv6-alone": CLOS | {"families": [6]}, "dual-stack": CLOS | {"families": [4, 6]}}
GENERATED = {"clos": SHAPES[3], "two-nics-no-egress": SHAPES[1], "two-levels": SHAPES[2]}
GENERATED |= {"bundles": CLOS | {"parallel_links": 2}}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": (5, 800)}


class Draw(NamedTuple):
    wiring: str
    scenario: Scenario
    changes: list[Change]  # of the rules for probing, each `at` so many seconds
    near: list[str]  # the rack's ToR, and then the switches round it
    is_sound: bool
    feed_troubles: list[dict[str, Any]] | None = None  # as events with a `Trouble`'s fields; None without gNMI
    asks_about_the_past: bool = False


def draw(seed: int, files: Sequence[Path]) -> Draw:
    """The scenario for a seed. Seeds take the wirings in turn. The last is divided into cells, and its topology keeps
    changing."""
    chance, is_sound = Random(f"answers {seed}"), seed % SOUND_EVERY == 0
    wirings: dict[str, Any] = {file.stem: {"file": file} for file in sorted(files)}
    wirings |= zip(("clos", "two-nics-no-egress", "two-levels", "cells-and-changes"), SHAPES, strict=True)
    name = [*wirings][seed % len(wirings)]
    fields = _fields(seed, wirings[name])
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


def draw_fleet(seed: int, files: Sequence[Path]) -> Draw:
    """The same for wirings with several buildings, fabrics or families, or with switches that have no host. There a
    link that is dead may look shut, so those are drawn too."""
    chance, is_sound = Random(f"fleet answers {seed}"), seed % SOUND_EVERY == 0
    wirings: dict[str, Any] = {file.stem: {"file": file} for file in sorted(files)} | IN_FAMILIES
    fields = _fields(seed, wirings[name := [*wirings][seed % len(wirings)]])
    troubles = _Troubles(Scenario.model_validate(fields), chance, is_wide=True)
    if not is_sound:
        troubles.add_death(has_families=name == "dual-stack")
        for add, share in ((troubles.add_outage, 0.3), (troubles.add_blind_spot, 0.3), (troubles.add_fault, 0.3)):
            if chance.random() < share:
                add()
    return Draw(
        name, Scenario.model_validate(fields | {"events": troubles.events}), troubles.changes, troubles.near, is_sound
    )


def draw_mixed(seed: int, files: Sequence[Path]) -> Draw:
    """The troubles of both, on any wiring, with questions about the past too. Half of the nights have gNMI, whose feed
    is often sick. The others have changes of topology if the wiring is generated."""
    chance, is_sound = Random(f"mixed answers {seed}"), seed % SOUND_EVERY == 0
    wirings: dict[str, Any] = {file.stem: {"file": file} for file in sorted(files)} | IN_FAMILIES | GENERATED
    fields = _fields(seed, wirings[name := [*wirings][seed % len(wirings)]])
    troubles, has_gnmi = _Troubles(Scenario.model_validate(fields), chance, is_wide=True), chance.random() < 0.5
    if not (is_sound or has_gnmi or "file" in wirings[name]):
        fields |= {"topology_churn": {"host_every": chance.uniform(5, 12), "switch_every": chance.uniform(12, 30)}}
    if not is_sound and chance.random() < 0.6:
        troubles.add_death(has_families=name == "dual-stack")
    kinds = troubles.add_outage, troubles.add_blind_spot, troubles.add_fault, troubles.add_silent_switch
    for add in () if is_sound else chance.sample(kinds, chance.randint(1, 3)):
        add()
    feed = [troubles.of_feed() for _ in range(0 if is_sound else chance.randint(0, 1))] if has_gnmi else None
    scenario = Scenario.model_validate(fields | {"events": troubles.events})
    try:
        steps_of(scenario)
    except BadInput:  # the events name too many of its switches
        scenario = scenario.model_copy(update={"topology_churn": scenario.topology_churn and Churn(host_every=7)})
    return Draw(name, scenario, troubles.changes, troubles.near, is_sound, feed, asks_about_the_past=True)


def _fields(seed: int, fabric: dict[str, Any]) -> dict[str, Any]:
    return {"seed": seed, "duration": DURATION_S, "fabric": fabric, "noise": NOISE, "record": {"sample": 1009}}


class _Troubles:
    def __init__(self, scenario: Scenario, chance: Random, is_wide: bool = False) -> None:
        """If `is_wide`, the links that no probe for a host crosses get most of the troubles."""
        topology, self._chance, self._machines = topology_of(scenario), chance, scenario.cluster.names()
        ports = {switch.name: switch.ports for switch in topology.switches}
        racks = [
            name for name in ports if scenario.fabric.tier_of(name) == "tor" and topology.hosts.keys() & ports[name]
        ]
        racks = [name for name in racks if scenario.fabric.linked(name)]  # a bare rail has no link to trouble
        racks = racks or [name for name in ports if scenario.fabric.tier_of(name) == "tor"]
        self._tor, linked = chance.choice(racks), scenario.fabric.linked
        self._hosts = [peer for peer in ports[self._tor] if peer in topology.hosts]
        self._above = sorted(linked(self._tor))
        further = [(upper, chance.choice(sorted(linked(upper)))) for upper in self._above]
        if is_wide:
            further += [(upper, far) for upper in self._above for far in linked(upper) if far not in racks] * 3
        tors = (name for name in ports if scenario.fabric.tier_of(name) == "tor")
        self._empty = [name for name in tors if topology.hosts.keys().isdisjoint(ports[name])]
        self._linked = linked
        self._links = [(upper, self._tor) for upper in self._above] * 2 + further
        self.near = [*dict.fromkeys([self._tor, *self._above, *(far for _, far in further)])]
        self.events: list[dict[str, Any]] = []
        self.changes: list[Change] = []

    def add_outage(self) -> None:
        choice = self._chance.choice
        link = dict(zip(("switch", "peer"), choice(self._links), strict=True))
        kinds = [("link_down", link)] * 4 + [
            (choice(["switch_off", "switch_down"]), {"switch": choice([self._tor, *self._above])}),
        ]
        kinds += [("host_off", choice([{"host": choice(self._hosts)}, {"rack": self._tor}]))] if self._hosts else []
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
        ]
        kinds = [*kinds, ("rule", {"host": choice(self._hosts)})] if self._hosts else kinds[:3] + kinds[5:7]
        self._add(*choice(kinds))

    def add_death(self, has_families: bool) -> None:
        """A link or a switch drops everything while it stays up and routed: both ways or one, and perhaps in only one
        family. Half of them have been lossy before, and so have an alert."""
        chance, (upper, lower) = self._chance, self._chance.choice(self._links)
        is_switch, was_lossy = chance.random() < 0.25, chance.random() < 0.5
        ways = chance.sample([{"switch": upper, "peer": lower}, {"switch": lower, "peer": upper}], chance.randint(1, 2))
        family = {"family": chance.choice([None, 4, 6])} if has_families else {}
        if was_lossy:
            place = {"switch": upper} if is_switch else ways[0] | {"stage": "egress"}
            self.events.append({"at": chance.uniform(0, 3), "kind": "loss", "rate": 0.03} | place)
        at = {"at": chance.uniform(10, 16) if was_lossy else chance.uniform(2, 14)}
        deaths = [way | family | {"kind": "loss", "rate": 1, "stage": "egress"} for way in ways]
        self.events += [at | death for death in ([{"kind": "switch_down", "switch": upper}] if is_switch else deaths)]

    def add_silent_switch(self) -> None:
        """A switch passes no probe, and may be in maintenance. It is off, or it forwards but has lost its mirror, its
        IP-in-IP and a link. It has no listed host, if there is such a switch."""
        chance, switch = self._chance, self._chance.choice(self._empty or [self._tor])
        own = {"at": chance.uniform(0, 6), "switch": switch}
        ignoring: list[dict[str, Any]] = [{"kind": "mirror_off"}, {"kind": "decap_limit", "per_second": 0}]
        ignoring.append({"kind": "link_down", "peer": chance.choice(sorted(self._linked(switch)))})
        events = ignoring if chance.random() < 0.67 else [{"kind": "switch_off"}]
        self.events += [own | event for event in (*events, *[{"kind": "maintenance"}] * (chance.random() < 0.7))]
        self.near += [name for name in (switch, *self._linked(switch)) if name not in self.near]

    def of_feed(self) -> dict[str, Any]:
        """A trouble of gNMI. Only one switch lies, since two that agree are believed."""
        chance, kind = self._chance, self._chance.choice(["lag", "stop", "clock", *LIES])
        switch = chance.choice(self.near + ["*"] * len(self.near) * (kind not in LIES))
        seconds = chance.choice([1, 4, 20]) * chance.choice([1, -1] if kind == "clock" else [1])
        return {"at": chance.uniform(0, 20), "kind": kind, "switch": switch, "seconds": seconds}

    def add_fault(self) -> None:
        """Adds a fault. Half of the faults are later taken out of service, wholly or in part."""
        chance, (upper, lower) = self._chance, self._chance.choice(self._links)
        link, switch = {"switch": upper, "peer": lower}, {"switch": upper}
        full_size = link | {"rate": 1, "min_bytes": 1490, "direction": "up"}
        port = {"switch": self._tor, "peer": self._hosts[0]} if self._hosts else link
        place = chance.choice([link, link, switch, switch, port, full_size])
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
