"""All that a localizer builds up from evidence, and drops when that may have gone stale."""

import numpy as np

from hopsight.cluster import messages
from hopsight.cluster.shadows import Shadowed
from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.coverage.survey import Surveyor
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.search.orders import Dispatcher
from hopsight.localizer.search.screen import Screen
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import RECENT_S, WINDOW_S
from hopsight.plan.rounds import join
from hopsight.plan.site import Site
from hopsight.topology.graph import WAYS

REVIEW_S = 0.15  # of links, policers and the trials that are in no hurry


class Watch:
    def __init__(self, site: Site, now: float) -> None:
        self._site, self.evidence = site, Evidence(site, now)
        self.screen, self.bounds = Screen(self.evidence, now), LossBounds(self.evidence, now)
        self.trials = Trials(self.evidence, self.screen, self.bounds)
        self.dispatcher = Dispatcher(self.evidence, self.screen, self.trials, self.bounds)
        self.surveyor = Surveyor(self.evidence, self.bounds, self.trials, now)
        self._reviewed_at, self._period, self._changes = now, 0, (0, 0)

    def read(self, sender: str, message: tuple, now: float) -> None:
        evidence, fabric = self.evidence, self._site.fabric
        if isinstance(message, messages.Evidence) and len(message.carried) + len(message.uncopied):
            self.surveyor.traffic.add(message.carried, message.uncopied, now - message.age_s)
        match message:
            case messages.Evidence() if message.age_s < WINDOW_S and len(rows := evidence.add(message, now)):
                self.bounds.add_losses(rows, is_steady := self.screen.add(rows, now))
                self.surveyor.uneven_links.add(rows, is_steady)
                self.surveyor.uneven_twins.add(rows)
                self.surveyor.notices.add(rows)
                self.surveyor.lossy_links.add(rows)
            case messages.Boosted(crossings):
                evidence.baselines.note_boosts(crossings, self.screen.tables.probes)
            case Shadowed() if sender in fabric.prober_names and message.fits(fabric, self._site.classes):
                evidence.policers.add_shadows(message.rows)
                evidence.shadows.hear(len(fabric) + fabric.prober_names.index(sender), message, now)
            case messages.MirrorHealth() if len(message.copies) == len(fabric):
                evidence.hear_mirrors(sender, message.copies, now)
                evidence.unnumbered[sender] = message.unnumbered
                self.surveyor.hear(sender, message, now)
            case messages.Baseline() if sender in fabric.prober_names:
                evidence.baselines.hear(sender, message, now)
                self.bounds.unheard.add_counted(message.repeated)
                evidence.upper_hosts.hear(message.upper_hosts, now)
                evidence.side_links.hear(message.side_links, now)

    def advance(self, now: float) -> None:
        if self._period != int(now / RECENT_S):
            self._period = int(now / RECENT_S)
            self._sum_up(now)
        if is_review := now - self._reviewed_at >= REVIEW_S * self._site.batching:
            self._reviewed_at = now
            self.evidence.review(now)
        self.trials.advance(now, is_review)

    def orders(self, now: float) -> messages.Orders:
        orders = self.dispatcher.orders(self.surveyor.watched, now)
        return orders._replace(
            streams=join([self.surveyor.streams(), orders.streams]), pings=self.evidence.to_ping(now)
        )

    def _sum_up(self, now: float) -> None:
        site, baselines, by_way = self._site, self.evidence.baselines, self.evidence.places.by_way
        marked = np.reshape(by_way, (site.nodes, WAYS, site.classes, 2, 2, 2))
        self.screen.review(marked, now)
        self.bounds.add_probes(baselines.counts, marked, now)
        self.surveyor.notices.review(now)
        self.surveyor.traffic.fade()
        self.surveyor.uneven_links.review(baselines.counts, self.dispatcher.avoided, now)
        by_way[:] = baselines.counts[:] = 0
        baselines.review(now)
        self.surveyor.lossy_links.review(now)
        self.surveyor.uneven_twins.review()
        self.bounds.note_lapses({node: trial.lost_at for node, trial in self.trials.items()}, now)
        if self._changes != (changes := (self.trials.changes, len(self.evidence.links.troubled))):
            self._changes = changes
            self.bounds.revise()
