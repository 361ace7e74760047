"""What the switches' ports would show under the events that are under way.

The lab carries no traffic but probes. So each port that is up is taken to carry PACKETS_PER_S, of which those events
take their share: a link's loss as FCS errors at the receiving end, and congestion as discards. Loss inside a switch
and black holes move no counter, and a switch that has stopped forwarding keeps its links up.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

from hopsight.repair.wiring import Wiring
from hopsight.topology.fabric import Fabric

PACKETS_PER_S = 100_000

Event = dict[str, Any]  # its fields, as in a scenario


class Port(NamedTuple):
    switch: str
    interface: str
    peer: str
    faces: str  # up or down
    member: int  # its place among the ports to that peer


class PortModel:
    def __init__(self, fabric: Fabric) -> None:
        wiring, levels = Wiring(fabric), dict(zip(fabric.names, fabric.level.tolist(), strict=True))
        levels |= dict.fromkeys(fabric.prober_names, -1)
        self.ports: dict[str, list[Port]] = {name: [] for name in fabric.names}
        for number, (name, own) in enumerate(self.ports.items()):
            to_peer = Counter[str]()
            for interface, peer in wiring.ports(number):
                faces = "up" if levels.get(peer, levels[name]) < levels[name] else "down"
                own.append(Port(name, interface, peer, faces, to_peer[peer]))
                to_peer[peer] += 1

    def not_up(self, events: Iterable[Event]) -> dict[Port, str]:
        """Each is `shut` or `down`. Only this model knows the kind `cable_cut`, which may name one `member`."""
        found = dict[Port, str]()
        for event in sorted(events, key=lambda event: event["kind"] == "link_down"):
            if event["kind"] in ("switch_off", "link_down", "cable_cut"):
                near = self._between(event["switch"], event.get("peer"), event.get("member"))
                far = (port for it in near for port in self._between(it.peer, it.switch, it.member))
                found |= {port: "down" for port in far if port not in found}
                found |= dict.fromkeys(near, "shut" if event["kind"] == "link_down" else "down")
        return found

    def rates(self, events: Sequence[Event]) -> dict[tuple[str, Port], float]:
        """Each port's `fcs_errors`, `discards` and `pauses` a second. Only this model knows the kind `pauses`."""
        found = dict[tuple[str, Port], float]()
        for event in events:
            if event["kind"] == "congestion":
                ports = (port for name in self.ports if fnmatchcase(name, event["switch"]) for port in self.ports[name])
                counted = [("discards", port) for port in ports if event.get("direction", "any") in ("any", port.faces)]
            elif event["kind"] in ("loss", "pauses") and event.get("peer"):
                near, far = (event["switch"], event["peer"])[:: -1 if event.get("stage") == "egress" else 1]
                counter = "fcs_errors" if event["kind"] == "loss" else "pauses"
                counted = [(counter, port) for port in self._between(near, far, event.get("member"))]
            else:
                continue
            rate = PACKETS_PER_S * event["rate"] * event.get("share", 1)
            found |= {each: found.get(each, 0) + rate for each in counted}
        return found

    def _between(self, switch: str, peer: str | None, member: int | None) -> list[Port]:
        ports = self.ports.get(switch, ())
        return [port for port in ports if peer in (None, port.peer) and member in (None, port.member)]
