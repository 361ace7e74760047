"""The gNMI agents of the lab's switches, and what a gnmic would hold of them. No I/O, and no clock.

A switch that is off or dead sends nothing. Ports to one switch are a bundle with LACP. The paths are written out here,
and not taken from the system, so that a mistake in either shows.
"""

import heapq
import json
import math
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count
from typing import Any, NamedTuple

from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.topology.fabric import Fabric
from hopsight_lab.gnmi.troubles import Trouble
from hopsight_lab.network.port_model import PACKETS_PER_S, Event, Port, PortModel

LIFE_S, COUNTERS_S = 2.0, 5.0
FALSE_ERRORS_PER_S = 500
COUNTERS = {
    "received": ("state", "counters", "in-unicast-pkts"),
    "fcs_errors": ("state", "counters", "in-fcs-errors"),
    "discards": ("state", "counters", "out-discards"),
    "pauses": ("ethernet", "state", "counters", "in-mac-pause-frames"),
}
Path = tuple[tuple[str, str, str], ...]  # each element's name; and its key and that key's value, or neither


def _path(*steps: str | tuple[str, str, str]) -> Path:
    return tuple((step, "", "") if isinstance(step, str) else step for step in steps)


LIFE = _path("system", "state", "current-datetime")


def _of_interface(port: Port, *steps: str) -> Path:
    return _path("interfaces", ("interface", "name", port.interface), *steps)


class Leaf(NamedTuple):
    switch: str
    path: Path
    value: object
    stamp: float  # by its switch's clock

    def matches(self, asked: Any) -> bool:
        """Whether a path covers this leaf. As in gnmic's cache, a list's key must be given, if only as `*`."""
        return len(asked.elem) <= len(self.path) and all(
            element.name == name and (not key or element.key.get(key) in ("*", value))
            for element, (name, key, value) in zip(asked.elem, self.path, strict=False)
        )

    def notification(self, encoding: int, with_target: bool) -> Any:
        value = self.value
        if encoding != pb.PROTO:  # RFC 7951 has a 64-bit number as text
            text = json.dumps(str(value) if type(value) is int and encoding == pb.JSON_IETF else value).encode()
            typed = pb.TypedValue(json_ietf_val=text) if encoding == pb.JSON_IETF else pb.TypedValue(json_val=text)
        else:
            typed = pb.TypedValue(**{{bool: "bool_val", int: "uint_val", str: "string_val"}[type(value)]: value})
        path = pb.Path(elem=[pb.PathElem(name=name, key={key: it} if key else {}) for name, key, it in self.path])
        prefix = pb.Path(target=self.switch * with_target)
        return pb.Notification(
            timestamp=round(1e9 * self.stamp), prefix=prefix, update=[pb.Update(path=path, val=typed)]
        )


class _Counts(NamedTuple):
    """One switch's, as it sampled them. Each of its ports has received PACKETS_PER_S for `up_s`, plus its count."""

    stamp: float
    up_s: float
    counts: dict[tuple[str, Port], float]


@dataclass
class _Agent:
    counts: _Counts  # as last delivered
    sampled: _Counts
    not_up: dict[Port, str] = field(default_factory=dict)  # as it last said
    delivered: dict[Path, Leaf] = field(default_factory=dict)
    troubles: dict[str, float] = field(default_factory=dict)
    is_silent: bool = False
    arrives_at: float = -math.inf  # the last thing that it sent


class Agents:
    """Times are by a true wall clock."""

    def __init__(self, fabric: Fabric, now: float) -> None:
        self._model, self._began_at, self._now = PortModel(fabric), now, now
        self._agents = {name: _Agent(_Counts(now, 0, {}), _Counts(now, 0, {})) for name in fabric.names}
        self._counts = defaultdict[str, defaultdict[tuple[str, Port], float]](lambda: defaultdict(float))
        self._rates, self._seen = dict[tuple[str, Port], float](), tuple[list[Event], list[Trouble]](([], []))
        self._order, self._on_the_way = count(), list[tuple[float, int, Leaf | tuple[str, _Counts]]]()
        phases = {name: zlib.crc32(name.encode()) / 2**32 for name in fabric.names}
        self._due = sorted(
            (now + phases[name] * every, every, name) for name in phases for every in (LIFE_S, COUNTERS_S)
        )

    def is_silent(self, switch: str) -> bool:
        return self._agents[switch].is_silent

    def step(self, events: Sequence[Event], troubles: Sequence[Trouble], now: float) -> list[Leaf]:
        """The changes and signs of life that arrive by now."""
        for (counter, port), rate in self._rates.items():
            self._counts[port.switch][counter, port] += rate * (now - self._now)
        self._now = now
        if (seen := ([*events], [*troubles])) != self._seen:
            self._seen = seen
            self._change(*seen)
        while self._due[0][0] <= now:
            at, every, name = self._due[0]
            heapq.heapreplace(self._due, (max(at + every, now), every, name))
            if not (agent := self._agents[name]).is_silent:
                self._send(
                    name, Leaf(name, LIFE, str(now), self._clock(agent)) if every == LIFE_S else self._sample(name)
                )
        arrived = []
        while self._on_the_way and self._on_the_way[0][0] <= now:
            if isinstance(sent := heapq.heappop(self._on_the_way)[2], Leaf):
                self._agents[sent.switch].delivered[sent.path] = sent
                arrived.append(sent)
            else:
                self._agents[sent[0]].counts = sent[1]
        return arrived

    def held(self, switch: str) -> Iterator[Leaf]:
        """Each of its leaves, as last delivered."""
        if not (agent := self._agents.get(switch)):
            return
        ports, (stamp, up_s, counts) = self._model.ports[switch], agent.counts
        for path, value in (leaf for port in ports for leaf in self._status(port, "up")):
            yield agent.delivered.get(path) or Leaf(switch, path, value, self._began_at)
        yield from filter(None, [agent.delivered.get(LIFE)])
        for port, (counter, steps) in ((port, each) for port in ports for each in COUNTERS.items()):
            value = counts.get((counter, port), 0) + PACKETS_PER_S * up_s * (counter == "received")
            yield Leaf(switch, _of_interface(port, *steps), max(0, round(value)), stamp)

    def _change(self, events: list[Event], troubles: list[Trouble]) -> None:
        stopped = {event["switch"] for event in events if event["kind"] in ("switch_off", "switch_down")}
        not_up, by_switch = self._model.not_up(events), defaultdict[str, dict[Port, str]](dict)
        self._rates = self._model.rates(events)
        for port, link in not_up.items():
            by_switch[port.switch][port] = link
            self._rates |= {("received", port): -PACKETS_PER_S, ("fcs_errors", port): 0}
        for name, agent in self._agents.items():
            agent.troubles = own = {str(each.kind): each.seconds for each in troubles if each.strikes(name)}
            agent.is_silent, ports = name in stopped or "stop" in own, self._model.ports[name]
            if "errors" in own:
                self._rates |= {("fcs_errors", port): FALSE_ERRORS_PER_S for port in ports}
            if agent.is_silent or "frozen" in own:
                continue
            said = dict.fromkeys(ports, "down") if "all_down" in own else by_switch.get(name, {})
            for port in sorted(it for it in {*said, *agent.not_up} if said.get(it) != agent.not_up.get(it)):
                for path, value in self._status(port, said.get(port, "up")):
                    self._send(name, Leaf(name, path, value, self._clock(agent)))
            agent.not_up = said

    def _status(self, port: Port, link: str) -> Iterator[tuple[Path, object]]:
        yield _of_interface(port, "state", "admin-status"), "DOWN" if link == "shut" else "UP"
        yield _of_interface(port, "state", "oper-status"), "UP" if link == "up" else "DOWN"
        if port.peer in self._agents and sum(it.peer == port.peer for it in self._model.ports[port.switch]) > 1:
            bundle, member = ("interface", "name", f"to {port.peer}"), ("member", "interface", port.interface)
            yield _path("lacp", "interfaces", bundle, "members", member, "state", "distributing"), link == "up"

    def _sample(self, name: str) -> tuple[str, _Counts]:
        agent = self._agents[name]
        if "frozen" not in agent.troubles:
            agent.sampled = _Counts(0, self._now - self._began_at, dict(self._counts.get(name, {})))
        return name, agent.sampled._replace(stamp=self._clock(agent))

    def _clock(self, agent: _Agent) -> float:
        return self._now + agent.troubles.get("clock", 0)

    def _send(self, name: str, sent: Leaf | tuple[str, _Counts]) -> None:
        agent = self._agents[name]
        agent.arrives_at = max(agent.arrives_at, self._now + agent.troubles.get("lag", 0))
        heapq.heappush(self._on_the_way, (agent.arrives_at, next(self._order), sent))
