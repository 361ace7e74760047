"""What any decider for a cell does besides deciding. It has no socket or clock.

All who hold the cell hear the same evidence. The fittest is its owner, which gives the orders and writes; the others
can so take over at once. node.py runs a decider for each cell that a localizer holds.
"""

import math
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable

from hopsight.base.records import Coverage
from hopsight.cluster import messages
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, LedgerClient, Peers
from hopsight.localizer.alerts import AlertWriter
from hopsight.localizer.cell_peers import CellPeers
from hopsight.localizer.publisher import Publisher
from hopsight.localizer.tuning import ACTIVE_S, WINDOW_S
from hopsight.plan.site import Site

PASS_S, ORDERS_S, PUBLISH_S = 0.04, 0.2, 0.5
WARM_UP_S, STALL_S = 1.2, 0.6
CUT_OFF_S = 1.5  # derived: three of a prober's reports
RESTART_S = 5.0  # measured: about how long nothing is seen when all localizers restart. A new one cannot know

Received = list[tuple[str, tuple]]  # messages, each after its sender's name


class Decider(ABC):
    EVIDENCE: type | tuple[type, ...]  # the messages that show that analyzers are feeding it

    def __init__(
        self,
        site: Site,
        peers: Peers,
        ledger_client: LedgerClient,
        alerts_client: LedgerClient,
        counters: Counter[str] | None = None,
        owns: Callable[[str], bool] = lambda switch: True,
        claim: Callable[[], None] = lambda: None,
    ) -> None:
        """`alerts_client` is kept for alerts, so that they never queue behind coverage. `owns` says whether a switch is
        the cell's. `claim` is called whenever this holder is sure that it is the owner."""
        self._site, self._peers, self._ledger_client, self._claim = site, CellPeers.of(peers), ledger_client, claim
        self.counters: Counter[str] = Counter() if counters is None else counters
        self._writer = AlertWriter(alerts_client, self.counters, owns=owns)
        self.in_charge = self.is_warm = False  # warm: it has a full window of evidence
        self.may_lead = True  # unless it is a successor that is still learning: see seat.py
        self._now = self._fed_at = self._passed_at = self._published_at = -math.inf
        self._active_since = math.inf
        self._stalled_at = self._told_at = self._reported_at = self._cut_off_at = self._yields_until = -math.inf
        self._reached_all_at = self._defers_until = -math.inf
        self._others: dict[str, tuple[messages.Watching, float]] = {}  # each other localizer's last word, and when
        self._set_up()

    @abstractmethod
    def _set_up(self) -> None:
        """Makes what outlasts a fresh start."""

    @abstractmethod
    def _begin(self, now: float) -> None:
        """Drops all evidence. `_active_since` still tells of the spell before."""

    @abstractmethod
    def _take_in(self, received: Received, now: float) -> None:
        """Called at every tick."""

    @abstractmethod
    def _pass(self, now: float) -> None:
        """Decides. If it is `in_charge`, it also writes alerts and gives orders."""

    @abstractmethod
    def _take_over(self, view: Coverage, now: float) -> None:
        """From the view that the ledger had in place of this decider's."""

    @abstractmethod
    def _publish(self, now: float) -> None:
        """Hands a view to the publisher."""

    def _start_afresh(self, now: float) -> None:
        """After a pause, or a spell out of use or without evidence, what was known may be false by now."""
        self._begin(now)
        self._active_since = now
        # Its first view is refused, and fetches the last.
        self._publisher = Publisher(self._peers, self._ledger_client, self._peers.cell)

    def is_active(self) -> bool:
        """The others are sent no evidence, and need not wake for each heartbeat."""
        return self._peers.name in self._peers.holders()

    def tick(self, received: Received, now: float) -> float:
        """Returns when it next has something to do."""
        gap_s, self._now = now - self._now, now
        if not self.is_active():
            self._active_since = math.inf
            return now + PUBLISH_S
        is_fed = any(isinstance(message, self.EVIDENCE) for _, message in received)
        was_unfed = is_fed and now - self._fed_at > ACTIVE_S and now - self._active_since > ACTIVE_S
        self._fed_at, self._stalled_at = now if is_fed else self._fed_at, now if gap_s > STALL_S else self._stalled_at
        if gap_s > ACTIVE_S or was_unfed or self._active_since == math.inf:
            self._start_afresh(now)
        for sender, message in received:
            self._hear(sender, message, now)
        self._take_in(received, now)
        if now - max(self._reported_at, self._active_since) > CUT_OFF_S:
            self._cut_off_at = now
        self._writer.tick(now)
        self.in_charge = in_charge = self._is_in_charge(now)
        pass_s = PASS_S * self._site.batching if in_charge else ORDERS_S
        if now >= self._passed_at + pass_s:
            self._passed_at = now
            self._pass(now)
        predecessor = self._publisher.refused_for(now)
        if predecessor:
            self._take_over(predecessor, now)
            if now - self._cut_off_at < CUT_OFF_S:  # it may reach the ledger again before it hears who took over
                self._yields_until = now + CUT_OFF_S
                self._defers_until = now + ACTIVE_S * any(
                    name in predecessor.nodes for name in self._site.fabric.prober_names
                )
        if now < self._defers_until and not self._peers.live(PROBER):  # its blind view would replace one that sees
            self._yields_until = max(self._yields_until, now + PASS_S)
        is_due = in_charge and now >= self._yields_until and (predecessor or now >= self._published_at + PUBLISH_S)
        if is_due and now - self._active_since >= WARM_UP_S and not self._publisher.busy:
            self._published_at = now
            self._publish(now)
        return self._passed_at + pass_s

    def _is_in_charge(self, now: float) -> bool:
        """One that has just come back, from a restart or from being cut off, knows too little to say what is healthy;
        and one that stalls is slow."""
        reaches = len(self._peers.live(PROBER)) + len(self._peers.live(ANALYZER))
        if all(theirs.reaches <= reaches for theirs, at in self._others.values() if now - at <= STALL_S):
            self._reached_all_at = now
        elif now - max(self._reached_all_at, self._stalled_at) > CUT_OFF_S:  # from a node that another still hears
            self._cut_off_at = now
        fitness = 4 * (now - self._active_since > WINDOW_S) + 2 * (now - self._cut_off_at > WINDOW_S)
        fitness += now - self._stalled_at > ACTIVE_S
        self.is_warm = now - max(self._active_since, self._cut_off_at) > WINDOW_S
        others = {name: rank for rank, name in enumerate(self._peers.holders())}
        own = others.pop(self._peers.name)
        if now >= self._told_at + ORDERS_S / 2:
            self._told_at = now
            for name in others:
                self._peers.send(LOCALIZER, name, messages.Watching(fitness, reaches))
        heard = {name: theirs.fitness for name, (theirs, at) in self._others.items() if now - at <= STALL_S}
        has_listened = now - max(self._active_since, self._stalled_at) > STALL_S
        # A newcomer would tell the other cells that its own has no fault.
        may_presume = self._peers.cells == 1 or now - self._active_since > STALL_S
        in_charge = self.may_lead and all(
            (fitness, rank) > (heard[name], own) if name in heard else has_listened or (may_presume and own < rank)
            for name, rank in others.items()
        )
        if in_charge and (has_listened or (others.keys() <= heard.keys() and self._peers.live(PROBER))):
            self._claim()
        return in_charge

    def _hear(self, sender: str, message: tuple, now: float) -> None:
        match message:
            case messages.MirrorHealth() | messages.Baseline():
                self._publisher.hear(sender, message.counters)
                self._reported_at = now if isinstance(message, messages.Baseline) else self._reported_at
            case messages.Watching():
                self._others[sender] = message, now

    def _alerts_of_removed_switches(self) -> list[str]:
        """The names of switches with an open alert that the topology no longer has, once no prober has another."""
        fabric = self._site.fabric
        if self._peers.live(PROBER) != sorted(fabric.prober_names):
            return []
        return sorted(set(self._writer.open_switches()) - fabric.number.keys() - set(fabric.left_out))
