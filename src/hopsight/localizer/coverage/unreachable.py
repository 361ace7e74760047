"""The switches that routing is seen to go round: they are off, or cut off from the probers, and are not dead."""

from collections.abc import Iterable

import numpy as np

from hopsight.base.records import Notice
from hopsight.localizer.coverage.traffic import Traffic
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.tuning import ACTIVE_S, DEAD_ODDS, RECENT_S, SILENT_S
from hopsight.topology.graph import UPPER, ports_of

OVERRUN_SHARE = 0.75  # derived: of a mirror's copies; the most for which `Links` allows in telling shut from dead


class Unreachable:
    def __init__(self, evidence: Evidence, traffic: Traffic, now: float) -> None:
        self._site, self._evidence, self._traffic, self._started_at = evidence.site, evidence, traffic, now
        self._overrun_at = np.full(self._site.nodes, -np.inf)
        self.switches: set[int] = set()  # as of the last review

    def review(self, dark: Iterable[int], now: float) -> list[int]:
        """Returns the switches that no probe gets to. The links to the `dark` switches, whose whole pod has stopped,
        only seem shut at times."""
        evidence, is_heard = self._evidence, self._evidence.mirrors.is_heard(now)
        self._overrun_at[evidence.mirrors.shares[:, 0, ANY_COPY] > OVERRUN_SHARE] = now
        unreachable = {*evidence.unreachable} - {*dark}
        were_off = evidence.links.were_off * (now - self._started_at < SILENT_S)  # lest another restart forget them
        away = (node for node in unreachable if not is_heard[node] and evidence.is_away(node, now))
        away = (node for node in away if evidence.is_shown_off(node, now))
        away = (node for node in away if node in self.switches or self._would_show_dying(node, now))
        self.switches = {*away, *(node for node in were_off if not is_heard[node])}
        evidence.forward_uncopied = np.flatnonzero(self._traffic.may_forward_uncopied(now)).tolist()
        self.switches.difference_update(evidence.forward_uncopied)
        return sorted(self.switches)

    def ends_of_one_way_links(self, notices: Iterable[Notice], now: float) -> np.ndarray:
        """Both ends of each `unreachable` link that still passes loopbacks one way. A shut link passes none, so this
        one is faulty, and neither end is healthy."""
        graph, number, ends = self._site.graph, self._site.fabric.number, list[int]()
        for notice in (it for it in notices if it.kind == "unreachable" and it.peer in number):
            upper, lower = number[notice.switch], number[str(notice.peer)]
            ports = [port for port in ports_of(graph, upper) if graph.peer[port] == lower]
            passed_at = self._evidence.links.table["passed_at"][[*ports, *graph.far_port[ports]]]
            ends += [upper, lower] * bool(passed_at.max(initial=-np.inf) > now - SILENT_S)
        return np.array(ends, int)

    def _would_show_dying(self, node: int, now: float) -> bool:
        """Whether probes that died on their way to the switch would have been seen. A switch is off, and not dead, if
        no routed probe dies on its way to it. That is known only while a switch above it has been copying a fair share
        of them. And one must pass loopbacks on, or all its links look shut. A link may read as shut on slight odds, so
        at first all must have the full odds."""
        graph, passed_at = self._site.graph, self._evidence.links.table["passed_at"]
        links = self._evidence.links.table[graph.far_port[ports_of(graph, node, UPPER)]]
        if ((links["odds"] > -DEAD_ODDS) & (links["died_at"] > now - ACTIVE_S - RECENT_S)).any():
            return False
        return bool(graph.level[node] == 0) or any(
            now - self._overrun_at[upper] > SILENT_S and passed_at[ports_of(graph, upper)].max() > now - ACTIVE_S
            for upper in graph.peer[ports_of(graph, node, UPPER)].tolist()
        )
