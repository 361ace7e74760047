"""Keeps the links of a faulty switch tested, though the baseline's loopbacks go round it.

Only loopbacks cross its upper neighbours east-west. If they are shown not to meet its fault, as at a ToR's ports to its
hosts, they need not go round it. Otherwise marked ones cross those links, and their copies tell whose each loss is.
"""

from collections.abc import Iterable
from random import Random

from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import PROBES, RUNS, WAY
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.search.retest import is_at_hosts
from hopsight.localizer.search.streams import CROSSING, Stream
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import ACTIVE_S, GROSS_LOSS, RIVAL_ODDS, WATCH_RATE
from hopsight.topology.graph import BOUNCE, UPPER, ports_of


class FaultyLinks:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._site, self._random = evidence, evidence.site, Random(0)
        self._avoided_since: dict[int, float] = {}

    def review(self, trials: Iterable[Trial]) -> None:
        """Brings `Evidence.faulty_at_hosts` up to date."""
        self._evidence.faulty_at_hosts = {trial.node for trial in trials if self._spares_loopbacks(trial)}

    def _spares_loopbacks(self, trial: Trial) -> bool:
        """Whether the suspect is a faulty ToR that has passed so many that its fault would have taken several."""
        node, fault, places = trial.node, trial.main_fault, self._evidence.places
        if fault is None or not self._site.fabric.first_tor <= node < len(self._site.fabric):
            return False
        fits = [fault, trial.lead] if trial.lead is not None and trial.is_doubted else [fault]
        if not all(is_at_hosts(places, fit) for fit in fits):
            return False
        turned = places.own(node)[WAY + BOUNCE, PINNED + LARGE :: SORTS, PROBES if fault["pattern"] == RANDOM else RUNS]
        met = turned.sum() if fault["traffic"] == ANY else turned[fault["traffic"]]
        return node in self._evidence.faulty_at_hosts or bool(met * fault["rate"] > RIVAL_ODDS)

    def streams(self, avoided: tuple[int, ...], now: float) -> list[Stream]:
        """Streams for the switches that the baseline goes round, once their own faults have had time to be settled."""
        self._avoided_since = {node: self._avoided_since.get(node, now) for node in avoided}
        if self._evidence.policers.are_any_known:
            return []  # they would take the room that new faults need
        settled = (node for node, since in self._avoided_since.items() if now - since > ACTIVE_S)
        return [stream for node in settled for stream in self._over_an_uplink(node)]

    def _over_an_uplink(self, node: int) -> list[Stream]:
        evidence, graph = self._evidence, self._site.graph
        if not 0 < evidence.known.faults["rate"][node] < GROSS_LOSS or graph.level[node] <= 0:
            return []
        ports = graph.far_port[ports_of(graph, node, UPPER)]
        is_open = evidence.can_loop[graph.owner[ports]] & (evidence.links.table["state"][ports] == State.passing)
        if not (evidence.can_loop[node] and is_open.any()):
            return []
        port = self._random.choice(ports[is_open].tolist())
        cell = SORTS * self._random.randrange(self._site.classes) + PINNED + LARGE
        return [Stream(CROSSING, int(graph.owner[port]), WATCH_RATE, cell, port=port)]
