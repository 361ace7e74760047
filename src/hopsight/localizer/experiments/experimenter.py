"""The decider that runs a controlled experiment on each suspect. `../decider.py` has the rest of what it does."""

import math
from dataclasses import replace

from hopsight.base.records import Coverage
from hopsight.cluster.experiments import Census, Readings
from hopsight.cluster.messages import ANALYZER, PROBER, MirrorHealth
from hopsight.cluster.shared import Shared
from hopsight.localizer.decider import PASS_S, RESTART_S, WARM_UP_S, Decider, Received
from hopsight.localizer.experiments.alerting import Alerting
from hopsight.localizer.experiments.coverage import Surveyor
from hopsight.localizer.experiments.sharing import Sharing
from hopsight.localizer.experiments.watch import Watch
from hopsight.localizer.keeper import Keeper
from hopsight.localizer.strays import Strays

ORDERS_S = 0.075  # chosen: two rounds


class Experimenter(Decider):
    EVIDENCE = Readings, Census

    def _set_up(self) -> None:
        self._ordered_at = -math.inf
        self._waiting: Received = []
        self._waits: set[tuple[str, str]] = set()  # each suspect of the last view, and what it waited for
        self._live: set[str] = set()  # probers and analyzers, at the last pass
        self._keeper = Keeper(self._site, self._ledger_client, self._site.scope.own_switches)
        self._strays = Strays(folding) if (folding := self._site.scope.folding) else None
        self._unseen_s = RESTART_S  # before it began afresh, unless another localizer was in charge
        self._read_at = -math.inf  # any evidence

    def _begin(self, now: float) -> None:
        self.watch, folding, self._waiting = Watch(self._site, now), self._site.scope.folding, []
        self._alerting, self._surveyor = Alerting(self.watch, self._writer), Surveyor(self.watch, now)
        self._sharing = Sharing(self.watch, folding) if folding else None
        self._keeper.begin(self.watch.stopped.life, now)
        self._unseen_s = now - self._read_at if self._read_at > -math.inf else RESTART_S

    def _take_in(self, received: Received, now: float) -> None:
        self._read_at = self._fed_at
        for sender, message in received:
            if self._strays and isinstance(message, MirrorHealth) and message.moved:
                message = self._strays.folded(message)
            self._waiting.append((sender, message))

    def _pass(self, now: float) -> None:
        received, self._waiting = self._waiting, []
        if self._sharing:
            for _, message in received:
                if isinstance(message, Shared):
                    self._sharing.hear(message, now)
            self._sharing.review(now)
        live, were_live = {*self._peers.live(PROBER), *self._peers.live(ANALYZER)}, self._live
        self._live = live
        for fault in self.watch.faults if were_live - live else ():  # some probes or copies were lost with that node
            fault.spell.note_gap(PASS_S)
        self.watch.read(received, now)
        self.watch.advance(now)
        self._keeper.tick(now)
        self._unseen_s *= self.in_charge or now - self._active_since < WARM_UP_S
        self._alerting.write(now, self.in_charge, self._is_blind(now))
        if self.in_charge and now >= self._ordered_at + ORDERS_S:
            self._ordered_at = now
            self._order(now)
        if self.in_charge and self._sharing and (news := self._sharing.news(now)):
            self._peers.share(news)

    def _is_blind(self, now: float) -> bool:
        return not self._peers.live(PROBER) or self._surveyor.blindness(now) is not None

    def _order(self, now: float) -> None:
        probers, gear = self._peers.live(PROBER), self.watch.gear
        gear.nodes["is_away"][gear.switches :] = [name not in probers for name in self._site.fabric.prober_names]
        orders = self.watch.orders(now)._replace(deaf=self._surveyor.blindness(now) is not None, probers=tuple(probers))
        for prober in probers:
            self._peers.send(PROBER, prober, orders)

    def _take_over(self, view: Coverage, now: float) -> None:
        self._surveyor.notices.take_over(view.notices, now)
        self._alerting.take_over(view, self._unseen_s)
        self._unseen_s = 0.0

    def _publish(self, now: float) -> None:
        number = self._site.fabric.number
        maintenance = [number[name] for name in sorted(self._writer.maintenance) if name in number]
        view = self._surveyor.report(self._alerting.alerted(), maintenance, self._alerting.held, now)
        waits, before = {(it.switch, it.waiting_for) for it in view.suspects}, self._waits
        self.counters.update(f"waited_for_{wait}" for _, wait in waits - before)
        self._waits = waits
        view = replace(
            view,
            notices=self._strays.named(view.notices) if self._strays else view.notices,
            nodes=self._publisher.nodes(dict(self.counters)),
            standing=self._alerting.standing(now, self._is_blind(now)),
            gaps=self._alerting.gaps(),
            memory=self._keeper.hand_out(),
        )
        self._publisher.publish(view, now)
        for name in self._alerts_of_removed_switches():
            self._writer.resolve(name, now, "the topology no longer has this switch")
