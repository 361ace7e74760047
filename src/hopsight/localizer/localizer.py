"""A localizer: turns trails into alerts, and the probers' and analyzers' counts into coverage. It has no socket."""

import time
from collections import Counter, defaultdict
from dataclasses import replace
from random import Random

import numpy as np

from hopsight import messages
from hopsight.localizer.alerts import AlertWriter
from hopsight.localizer.cases import SHORTEST_ROUND, SLOW_HOST_LOOKS_S
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.culprits import CLEAN_DROPS, UNSEEN_MEMORY_S, Culprit
from hopsight.localizer.detective import Detective
from hopsight.localizer.doubts import beside_known_faults
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.news import is_news
from hopsight.localizer.publisher import Publisher
from hopsight.localizer.rechecks import rechecks_of
from hopsight.localizer.statement import firing
from hopsight.localizer.verdict import Finding, Thresholds
from hopsight.localizer.witnesses import Witness
from hopsight.messages import ANALYZER, LOCALIZER, PROBER, Clerk, Order, Post
from hopsight.plan import LOWEST_PORT, Burst, Flow
from hopsight.records import AlertEvent, Coverage, Kind, Tally
from hopsight.site import Site
from hopsight.topology.routes import climb, tour_through
from hopsight.wire.probe import ID_BYTES, MAX_PAYLOAD

SURVEY_S, RECHECK_S, WARM_UP_S, ASLEEP_S, HANDOVER_LIFE_S = 0.5, 1.0, 1.2, 5.0, 5.0
LONGEST_RECHECK, STARVED_RACK_DROPS, MOST_STARVED_RACKS, CONTROL_PROBES = 4000, 3, 40, 200
IDLE_S, MOST_RECHECK_FLOWS = 0.1, 12
LARGE_PROBES = 64  # to a starved rack, for faults that spare small packets
FEW_STARVED_RACKS = 4  # fewer share the probes of this many
IDLE_RECHECKS = 0.15  # once a switch has been seen clean; if its fault returns, the scouts say so too


class Localizer:
    def __init__(
        self, site: Site, post: Post, clerk: Clerk, notary: Clerk, thresholds: Thresholds | None = None
    ) -> None:
        """`notary` is kept for alerts, so that they never queue behind coverage."""
        self._site, self._post, self._thresholds = site, post, thresholds or Thresholds()
        self.counters: Counter[str] = Counter()
        self._book = AlertWriter(notary, self.counters, self._alert_changed)
        self._said: dict[str, list[AlertEvent]] = {}  # for each switch, its events since it last resolved
        self._handed_over: dict[int, tuple[float, float]] = {}  # for each switch: when told, and when it last lost
        self._random, self._clerk = Random(0), clerk
        self._now = self._surveyed_at = self._rechecked_at = 0.0
        self._start_afresh()

    def _start_afresh(self) -> None:
        """After a pause, or a spell out of use, what was known may be false by now."""
        self._publisher = Publisher(self._post, self._clerk)  # its first view is refused, which fetches the last one
        self._mirrors = Mirrors(self._site.fabric)
        self._surveyor = Surveyor(self._site, self._mirrors)
        self._detective = Detective(
            self._site.fabric, self._mirrors, self._surveyor, self._order, self._accuse, self._thresholds
        )
        self._active_since = np.inf
        self._wanted: dict[str, AlertEvent] = {}  # findings that no alert tells of yet
        self._silenced: set[str] = set()  # at fault, but with no alert because of maintenance
        for event in self._book.latest.values():
            self._follow(event)

    def tick(self, letters: list[tuple[str, tuple]], now: float) -> float:
        """Returns when it next has something to do."""
        elapsed, self._now = now - self._now, now
        asleep = elapsed > ASLEEP_S
        active = self.is_active()
        if self._active_since < np.inf and (asleep or not active):
            self._start_afresh()
        for _, message in letters:
            if isinstance(message, messages.Handover):
                self._take_over(message.clean_s, now)
        if not active:
            return now + SURVEY_S
        if self._active_since == np.inf:
            self._active_since = self._surveyed_at = now
        for sender, message in letters:
            self._read(sender, message, now)
        if not (self._post.live(PROBER) and self._post.live(ANALYZER) and self._book.is_fresh(now)):
            for culprit in self._detective.culprits.values():
                culprit.went_unwatched(elapsed, now)
        behind = self._detective.work(now)
        self._book.tick(now)
        self._fire(now)
        if predecessor := self._publisher.refused_for(now):
            number = self._site.fabric.number
            self._take_over([(number[name], s) for name, s in predecessor.clean_s.items() if name in number], now)
            self._surveyor.inherit(predecessor, now)
            self._publish(now)
        if now - self._surveyed_at >= SURVEY_S:
            self._survey(now)
        if now - self._rechecked_at >= RECHECK_S:
            self._rechecked_at = now
            self._hand_over(now)
            self._recheck(now)
        return now if behind else now + IDLE_S

    def is_active(self) -> bool:
        """The others are sent no evidence, and need not wake for each heartbeat."""
        return self._post.name in messages.active_localizers(self._post)

    @property
    def _in_charge(self) -> bool:
        return self._post.live(LOCALIZER)[:1] == [self._post.name]

    def _read(self, sender: str, message: tuple, now: float) -> None:
        match message:
            case messages.Trails(trails, age_s):
                self.counters["trails"] += len(trails)
                switches = len(self._site.fabric)
                trails = [trail for trail in trails if trail.sent and max(trail.switches) < switches]
                self._detective.read(trails, now, age_s)
            case messages.MirrorHealth() if len(message.copies) == len(self._site.fabric):
                self._mirrors.count(sender, message, now)
                self._publisher.hear(sender, message.counters)
            case messages.Watch():
                self._surveyor.hear(sender, message, now)
                self._publisher.hear(sender, message.counters)

    def _order(self, prober: int, order: Order) -> None:
        """A flow's path depends on its prober, so the same one sends it again if it can."""
        names, live = self._site.fabric.prober_names, self._post.live(PROBER)
        if self._in_charge and live:
            name = names[prober % len(names)]
            self._post.send(PROBER, name if name in live else live[prober % len(live)], order)

    # Alerts

    def _accuse(self, finding: Finding, listed: list[Witness], kind: Kind) -> None:
        event = firing(self._site.fabric, finding, listed, kind, time.time())
        culprit = self._detective.culprits[finding.switch]
        culprit.recheck = [*rechecks_of(self._site.fabric, event), *culprit.recheck][:MOST_RECHECK_FLOWS]
        self._wanted[event.switch] = event
        self._fire(self._now)
        self._advise(self._now)

    def _fire(self, now: float) -> None:
        """A finding is written only while its switch is still seen to lose."""
        culprits, book = self._detective.culprits, self._book
        for name, event in list(self._wanted.items()):
            switch = self._site.fabric.number[name]
            if book.is_writing(name):
                continue
            if not all(is_news(event, said) for said in self._said.get(name, ())):
                del self._wanted[name]
            elif book.in_maintenance(name):
                del self._wanted[name]
                self._silenced |= set() if book.open(name) else {name}
            elif switch in culprits and culprits[switch].is_losing(now):
                book.write(event, now)
            else:
                del self._wanted[name]
                if not book.open(name):
                    culprits.pop(switch, None)  # so that any loss from now on is news

    def _alert_changed(self, event: AlertEvent) -> None:
        earlier = self._said.pop(event.switch, [])
        if event.state != "resolved":
            self._said[event.switch] = [*earlier, event]
        if (wanted := self._wanted.get(event.switch)) and wanted.at == event.at:
            del self._wanted[event.switch]
        self._silenced.discard(event.switch)
        self._follow(event)

    def _follow(self, event: AlertEvent) -> None:
        if (switch := self._site.fabric.number.get(event.switch)) is None:
            return
        culprits = self._detective.culprits
        if event.state == "resolved":
            if event.switch not in self._wanted:
                culprits.pop(switch, None)
        elif switch not in culprits or not culprits[switch].recheck:
            culprits[switch] = replace(Culprit.of_alert(self._site.fabric, event, self._now), inherited=True)
            self._detective.dossier.close(switch, culprits[switch].share)

    def _take_over(self, clean_s: list[tuple[int, float]], now: float) -> None:
        """Clean spells go on from where they were. The time in which nobody watched does not count."""
        self._handed_over |= {switch: (now, now - seconds) for switch, seconds in clean_s}

    def _hand_over(self, now: float) -> None:
        culprits = self._detective.culprits
        self._handed_over = {s: told for s, told in self._handed_over.items() if now - told[0] < HANDOVER_LIFE_S}
        for switch in self._handed_over.keys() & culprits.keys():
            culprits[switch].adopt(self._handed_over[switch][1], now)
        if clean_s := [(c.switch, now - c.losing_at) for c in culprits.values() if c.recheck]:
            for localizer in self._post.live(LOCALIZER)[:3]:
                if localizer != self._post.name:
                    self._post.send(LOCALIZER, localizer, messages.Handover(clean_s))

    def _recheck(self, now: float) -> None:
        fabric, rechecks = self._site.fabric, defaultdict[int, list[Burst]](list)
        for switch, culprit in list(self._detective.culprits.items()):
            name = fabric.names[switch]
            if name in self._silenced and (not self._book.in_maintenance(name) or culprit.is_clean(now)):
                del self._detective.culprits[switch]  # so that any loss from now on is news
                self._silenced.remove(name)
            elif not culprit.recheck:  # loss in the dark is looked at anew when it stops, or the mirror is back
                if now - culprit.losing_at > UNSEEN_MEMORY_S or self._mirrors.heard(switch, now - RECHECK_S):
                    del self._detective.culprits[switch]
            elif not culprit.is_clean(now):
                prober, flow = self._random.choice(culprit.recheck)
                probes = int(np.clip(1 / culprit.share, SHORTEST_ROUND, LONGEST_RECHECK))
                if culprit.clean_probes * culprit.share < CLEAN_DROPS or self._random.random() < IDLE_RECHECKS:
                    rechecks[prober].append(Burst(flow, probes))
            elif self._book.open(name) and self._in_charge:  # a standby may not know the flows that are now losing
                self._resolve(name)
        for prober, bursts in rechecks.items():
            self._order(prober, Order(bursts))
        self._watch_starved_racks()
        if self._post.live(PROBER) == sorted(fabric.prober_names):  # so none still probes by another topology
            for name in filter(self._book.open, self._book.latest.keys() - fabric.number.keys()):
                self._resolve(name, "the topology no longer has this switch")

    def _resolve(self, name: str, note: str | None = None) -> None:
        cleared = {"state": "resolved", "at": time.time(), "evidence": [], "by": None, "note": note}
        self._book.write(self._book.latest[name].model_copy(update=cleared), self._now)

    def _watch_starved_racks(self) -> None:
        """Scouts say nothing about a rack whose hosts are slow, so its host ports are tested with marked probes.
        A tour that bounces off the ToR meanwhile shows whether its mirror is working."""
        fabric, orders = self._site.fabric, defaultdict[int, list[Burst]](list)
        tors = [] if self._site.rates.capped else self._surveyor.blurred_racks(self._now).tolist()
        drops = STARVED_RACK_DROPS * np.clip(FEW_STARVED_RACKS / max(len(tors), 1), 1, 2)
        for tor in self._random.sample(tors, min(len(tors), MOST_STARVED_RACKS)):
            nic = self._random.randrange(*fabric.rack_start[tor - fabric.first_tor :][:2].tolist())
            # The leaves take turns: drops that came by two of them accuse the ToR with no wait for cross-checks.
            leaf = fabric.above[tor][round(self._now / RECHECK_S) % len(fabric.above[tor])]
            way = (*climb(fabric, leaf, self._random)[::-1], tor)
            flow = Flow(self._random.randrange(LOWEST_PORT, 65536), ID_BYTES, nic, way)
            control = flow._replace(nic=-1, waypoints=tuple(tour_through(fabric, [tor], self._random)))
            orders[tor % len(fabric.prober_names)] += [
                Burst(flow, int(drops / self._site.promise.loss)),
                Burst(flow._replace(payload=MAX_PAYLOAD), LARGE_PROBES),
                Burst(control, CONTROL_PROBES),
            ]
        for prober, bursts in orders.items():
            self._order(prober, Order(bursts, SLOW_HOST_LOOKS_S))

    # Coverage

    def _survey(self, now: float) -> None:
        seconds, self._surveyed_at = now - self._surveyed_at, now
        self._surveyor.hidden = beside_known_faults(self._site.fabric, list(self._detective.culprits.values()), now)
        killing = [culprit.switch for culprit in self._detective.culprits.values() if culprit.kills]
        self._surveyor.survey(killing, self._in_maintenance(), now, seconds)
        self._detective.dossier.age(now, seconds)
        if now - self._active_since < WARM_UP_S:
            return
        self._mirrors.age(now, seconds, self._surveyor.carrying)
        self._advise(now)
        self._publish(now)

    def _publish(self, now: float) -> None:
        if self._in_charge and now - self._active_since >= WARM_UP_S and not self._publisher.busy:
            culprits, nodes = self._detective.culprits.values(), self._publisher.nodes(dict(self.counters))
            alerted = [culprit.switch for culprit in culprits if culprit.recheck]
            unseen = [culprit.switch for culprit in culprits if not culprit.recheck]
            coverage = self._surveyor.report(alerted, unseen, self._in_maintenance(), nodes, now)
            self._publisher.publish(self._with_tallies(coverage, now), now)

    def _in_maintenance(self) -> list[int]:
        number = self._site.fabric.number
        return [number[name] for name in self._book.maintenance if name in number]

    def _with_tallies(self, coverage: Coverage, now: float) -> Coverage:
        culprits, names = self._detective.culprits, self._site.fabric.names
        rechecks = {names[c.switch]: Tally(c.rechecks_lost, c.rechecked) for c in culprits.values() if c.recheck}
        clean_s = {names[c.switch]: now - c.losing_at for c in culprits.values() if c.recheck}
        peers = self._detective.dossier.tally_without(list(culprits))
        return replace(coverage, rechecks=rechecks, peers=peers, clean_s=clean_s)

    def _advise(self, now: float) -> None:
        if not self._in_charge:
            return
        culprits = self._detective.culprits.values()
        losing = [
            (c.switch, c.share) for c in culprits if c.is_losing(now) and (c.recheck or self._mirrors.is_dark(c.switch))
        ]
        for prober in self._post.live(PROBER):
            self._post.send(PROBER, prober, messages.Advice(losing, self._surveyor.top_up, self._surveyor.boost))
