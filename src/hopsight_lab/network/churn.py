"""A scenario's `topology_churn`: the topologies that the system is given during the run, one after another.

The wiring itself stays as it is. So what has been removed still forwards and answers, as real gear does until it is
unplugged; and a host is moved first away from its true rack, and then back to it.
"""

import math
import random
from collections.abc import Callable, Iterator
from itertools import count, cycle, pairwise, takewhile
from typing import NamedTuple

from hopsight.base.inputs import BadInput
from hopsight.topology.schema import Switch, TopologyFile
from hopsight_lab.network.clos import topology_as_told
from hopsight_lab.scenario.schema import Scenario

HOST_CHANGES, SWITCH_CHANGES = ("host", "move"), ("tor", "leaf", "link", "spine")  # each is made, and then undone


class Edit(NamedTuple):
    """How a topology differs from the wiring."""

    gone: str = ""  # a switch or a host
    unlinked: tuple[str, ...] = ()  # the two ends of a link, or a host and its ToR
    linked: tuple[str, ...] = ()  # a host, and the ToR under which it is listed instead


class Step(NamedTuple):
    at: float
    edits: tuple[Edit, ...]  # all that are in force from then on


def steps_of(scenario: Scenario) -> list[Step]:
    """The scenario's changes of topology. No switch that an event names, or whose host it names, is ever removed, or
    loses a link or a host."""
    if not (churn := scenario.topology_churn):
        return []
    told, chance = topology_as_told(scenario), random.Random(f"churn {scenario.seed}")
    named = {value for event in scenario.events for value in vars(event).values() if isinstance(value, str)}
    hosts = named.intersection(told.hosts)
    free = [switch for switch in told.switches if switch.name not in named and hosts.isdisjoint(switch.ports)]
    names = {switch.name for switch in free}

    def draw(kind: str) -> Edit:
        tier = {"host": "tor", "move": "tor", "link": "leaf"}.get(kind, kind)
        if len(of_tier := [switch for switch in free if switch.tier == tier]) < 2:
            raise BadInput(f"topology_churn: needs two {tier} switches that no event names")
        switch, other = chance.sample(of_tier, 2)
        if kind == tier:
            return Edit(gone=switch.name)
        peer = chance.choice([peer for peer in switch.ports if peer in (names if kind == "link" else told.hosts)])
        if kind == "host":
            return Edit(gone=peer)
        return Edit(unlinked=(peer, switch.name), linked=(peer, other.name) * (kind == "move"))

    series = [(churn.host_every, HOST_CHANGES), (churn.switch_every, SWITCH_CHANGES)]
    changes = [(at, n, edit) for n, each in enumerate(series) for at, edit in _series(*each, scenario.duration, draw)]
    steps, in_force = [], [Edit(), Edit()]
    for at, number, edit in sorted(changes):
        in_force[number] = edit
        steps.append(Step(at, tuple(in_force)))
    return steps


def listed_elsewhere(scenario: Scenario) -> Iterator[tuple[str, float, float]]:
    """Each ToR that has a host which the topology lists under another, and from when until when."""
    for step, following in pairwise([*steps_of(scenario), Step(math.inf, ())]):
        yield from ((edit.unlinked[1], step.at, following.at) for edit in step.edits if edit.linked)


def _series(
    every_s: float | None, kinds: tuple[str, ...], until: float, draw: Callable[[str], Edit]
) -> Iterator[tuple[float, Edit]]:
    times = takewhile(lambda at: at < until, count(every_s / 2, every_s)) if every_s else iter(())
    return zip(times, (edit for kind in cycle(kinds) for edit in (draw(kind), Edit())), strict=False)


def edited(told: TopologyFile, edits: tuple[Edit, ...]) -> TopologyFile:
    """The topology with those edits. A switch that no edit touches stays the same object."""
    gone, ends = {edit.gone for edit in edits}, {name for edit in edits for name in edit.unlinked + edit.linked}
    switches, unwired = list[Switch](), set[str]()
    for switch in told.switches:
        if switch.name in gone:
            unwired.update(switch.ports)
        elif switch.name in ends or not gone.isdisjoint(switch.ports):
            cut = gone.union(*(edit.unlinked for edit in edits if switch.name in edit.unlinked))
            added = [host for edit in edits if switch.name in edit.linked for host in _moved_ports(told, edit)]
            switches.append(_rewired(switch, cut, added))
            unwired |= cut
        else:
            switches.append(switch)
    hosts = told.hosts.copy()
    for name in unwired.difference(*(switch.ports for switch in switches)):
        hosts.pop(name, None)
    return told.model_copy(update={"switches": switches, "hosts": hosts})


def _moved_ports(told: TopologyFile, move: Edit) -> list[str]:
    """The host, once for each of its NICs on the ToR that it leaves."""
    host = move.linked[0]
    return [host] * max(1, sum(switch.ports.count(host) for switch in told.switches if switch.name in move.unlinked))


def _rewired(switch: Switch, cut: set[str], added: list[str]) -> Switch:
    kept = [port for port, peer in enumerate(switch.ports) if peer not in cut]
    chips = [switch.chips[port] for port in kept] if switch.chips else []
    return switch.model_copy(update={"ports": [switch.ports[port] for port in kept] + added, "chips": chips})
