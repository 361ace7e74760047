"""The decider that runs a controlled experiment on each suspect. `../decider.py` has the rest of what it does."""

import math
from dataclasses import replace

from hopsight.base.records import Coverage
from hopsight.cluster.experiments import Census, Readings
from hopsight.cluster.messages import PROBER
from hopsight.cluster.shared import Shared
from hopsight.localizer.decider import Decider, Received
from hopsight.localizer.experiments.alerting import Alerting
from hopsight.localizer.experiments.coverage import Surveyor
from hopsight.localizer.experiments.sharing import Sharing
from hopsight.localizer.experiments.watch import Watch

ORDERS_S = 0.075  # chosen: two rounds


class Experimenter(Decider):
    EVIDENCE = Readings, Census

    def _set_up(self) -> None:
        self._ordered_at = -math.inf
        self._waiting: Received = []

    def _begin(self, now: float) -> None:
        self.watch, folding, self._waiting = Watch(self._site, now), self._site.scope.folding, []
        self._alerting, self._surveyor = Alerting(self.watch, self._writer), Surveyor(self.watch, now)
        self._sharing = Sharing(self.watch, folding) if folding else None

    def _take_in(self, received: Received, now: float) -> None:
        self._waiting += received

    def _pass(self, now: float) -> None:
        received, self._waiting = self._waiting, []
        if self._sharing:
            for _, message in received:
                if isinstance(message, Shared):
                    self._sharing.hear(message, now)
            self._sharing.review(now)
        self.watch.read(received, now)
        self.watch.advance(now)
        self._alerting.write(now, self.in_charge)
        if self.in_charge and now >= self._ordered_at + ORDERS_S:
            self._ordered_at = now
            self._order(now)
        if self.in_charge and self._sharing and (news := self._sharing.news(now)):
            self._peers.share(news)

    def _order(self, now: float) -> None:
        probers, gear = self._peers.live(PROBER), self.watch.gear
        gear.nodes["is_away"][gear.switches :] = [name not in probers for name in self._site.fabric.prober_names]
        orders = self.watch.orders(now)._replace(deaf=self._surveyor.blindness(now) is not None, probers=tuple(probers))
        for prober in probers:
            self._peers.send(PROBER, prober, orders)

    def _take_over(self, view: Coverage, now: float) -> None:
        self._surveyor.notices.take_over(view.notices, now)

    def _publish(self, now: float) -> None:
        number = self._site.fabric.number
        maintenance = [number[name] for name in sorted(self._writer.maintenance) if name in number]
        view = self._surveyor.report(self._alerting.alerted(), maintenance, self._alerting.held, now)
        self._publisher.publish(replace(view, nodes=self._publisher.nodes(dict(self.counters))), now)
        for name in self._alerts_of_removed_switches():
            self._alerting.resolve(name, now, "the topology no longer has this switch")
