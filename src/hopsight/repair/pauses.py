"""The probers' pauses as one list for the fleet, and the delay that may have spread from them. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import chain, islice

from hopsight.base.notice_kinds import PAUSE
from hopsight.base.repairs import Pause
from hopsight.ledger.repairs.happening import Happening
from hopsight.plan.classes import parts_of
from hopsight.topology.fabric import Fabric

SPREAD = "spread"  # the source of delay that is on the timeline and in `between`, and is no warning of its own
AWAITED_S = 15.0  # derived: a pause between two switches is named within so long of making a rack slow
LINGERS_S = 90.0  # derived: a large fleet's p99 rests on the replies of about so long
MOST_LISTED = 16  # chosen: other ports, for one pause

Delay = tuple[str | None, Happening]  # with its class, if that is known


def joined(pauses: Iterable[Pause], held: Collection[tuple[str, str]] = ()) -> list[Pause]:
    """Of two reports of one port, the later stands. A switch whose own port is `held` in a class only passes that on.

    A pause that has spread may have reached servers that send to its port, and their round trips look the same as that
    port's. So each of those lists the others."""
    by_port = {(it.traffic_class, it.switch, it.peer, it.address or ""): it for it in pauses}
    first = [it for _, it in sorted(by_port.items()) if (it.traffic_class, it.peer) not in held]
    groups = defaultdict[tuple[str, str | None], dict[str, None]](dict)  # links, by class and switch; None for any
    for it in first:
        groups[it.traffic_class, it.switch][it.link] = None
        if it.has_spread or not it.address:
            groups[it.traffic_class, None][it.link] = None

    def with_others(pause: Pause) -> Pause:
        alike = groups[pause.traffic_class, None if pause.has_spread else pause.switch] if pause.address else {}
        unnamed = [link for link in pause.or_at if link not in alike]
        listed = (*islice((link for link in chain(alike, unnamed) if link != pause.link), MOST_LISTED),)
        unlisted = max(len(alike) - 1, 0) + len(unnamed) - len(listed)
        return pause.model_copy(update={"or_at": listed, "or_at_more": unlisted})

    return [*map(with_others, first)]


def of_pauses(pauses: list[Pause], since: float, now: float) -> Iterator[Happening]:
    for it in pauses:
        tag, places = f"{PAUSE}/{it.address or it.peer}/{it.traffic_class}", [(it.switch, it.peer, it.address, None)]
        yield Happening("queue", it.switch, tag, PAUSE, it.sentence, [[since, now]], places)


class Spread:
    """Keeps slow racks, slow replies and standing queues from being warnings while a pause may explain them.
    Any thread may call it. Times are on this process's monotonic clock."""

    def __init__(self, lossless: Iterable[str]) -> None:
        self._lossless = {*lossless}
        self._quiet_until: dict[tuple[str, str, str], float] = {}  # by the happening's key

    def marked(self, fabric: Fabric, delays: list[Delay], pauses: list[Pause], now: float) -> list[Happening]:
        """What is slow in another class too is no pause's doing."""
        if not self._lossless:
            return [delay for _, delay in delays]
        named, quiet_until, found = [(name and parts_of(name)[0], delay) for name, delay in delays], {}, []
        also_slow = {delay.places[0][:2] for name, delay in named if name not in (None, *self._lossless)}
        reach = _Reach(fabric, {delay.switch for _, delay in named if not delay.places[0][1]}, pauses)
        for name, delay in named:
            if delay.places[0][:2] in also_slow:
                found.append(delay)
            elif causes := reach.causes_of(name, delay):
                source = f"the pause at {causes[0].link}" if len(causes) == 1 else f"one of {len(causes)} pauses"
                found.append(delay._replace(source=SPREAD, text=f"{delay.text}. It may have spread from {source}"))
                quiet_until[delay.key] = now + LINGERS_S
            else:
                quiet_until[delay.key] = self._quiet_until.get(delay.key, now + AWAITED_S)
                found.append(delay._replace(source=SPREAD) if now < quiet_until[delay.key] else delay)
        self._quiet_until = quiet_until
        return found


class _Reach:
    """A pause that has spread can hold any rack of its own pod. It gets to another pod by the links that all of that
    pod's racks share, so most of those are then slow."""

    def __init__(self, fabric: Fabric, slow_tors: set[str], pauses: list[Pause]) -> None:
        self._pod_of = lambda switch: fabric.pods[fabric.number[switch]] if switch in fabric.number else None
        slow, racks = Counter(map(self._pod_of, slow_tors)), Counter(fabric.pods[fabric.first_tor :] * bool(pauses))
        self._slow_pods = {pod for pod, count in slow.items() if 2 * count > racks[pod or ""]}
        self._pauses = defaultdict[tuple[str | None, ...], list[Pause]](list)  # by class or None, and by where
        for pause, name in ((it, name) for it in pauses for name in (it.traffic_class, None)):
            self._pauses[name, "at", pause.switch].append(pause)
            for key in [(name,), (name, "in", self._pod_of(pause.switch))] * (pause.has_spread or not pause.address):
                self._pauses[key].append(pause)

    def causes_of(self, name: str | None, delay: Happening) -> list[Pause]:
        pod, is_port = self._pod_of(delay.switch), bool(delay.places[0][1])
        widest = (name,) if is_port or pod in self._slow_pods else (name, "in", pod)
        return self._pauses.get(widest) or self._pauses.get((name, "at", delay.switch), [])
