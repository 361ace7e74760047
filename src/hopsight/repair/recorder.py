"""Notes what this api node sees, adds it to the ledger's timeline, and reads a span of that back."""

import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import filterfalse, islice

import numpy as np

from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.ledger.lineage import Generation
from hopsight.ledger.repairs.happening import Happening, Spans, add_happenings, joined
from hopsight.ledger.repairs.stretch import FLOORS, LINK_UNSEEN, SWITCH, Filed, Stretch
from hopsight.ledger.repairs.timeline import WIDTHS, TimelineStore
from hopsight.repair import happenings
from hopsight.repair.absences import mitigations
from hopsight.repair.clocks import AGREE_S, AlertTimes, Before
from hopsight.repair.parts import Parts, shared_parts
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import STALE_AFTER_S, Picture
from hopsight.topology.addresses import keys_of

MINUTE = WIDTHS[-1]
LOOK_BACK_S = 2 * MINUTE, 3600, 7 * 86_400  # chosen: the nearest first, since a large fleet's hour takes a megabyte
MOST_UNSAVED = 30  # chosen: minutes. Without the ledger a node soon sees nothing anyway
ADDED_AT_ONCE = 24  # chosen: after each call of numpy a thread waits for the interpreter, if others are busy


class Recorder:
    """Records the timeline. Thread-safe. Times are this node's wall clock."""

    def __init__(self, store: TimelineStore) -> None:
        self._store, self._lock = store, threading.Lock()
        self._unsaved: dict[int, tuple[Stretch, Wiring]] = {}  # by its start
        self._alerts: set[tuple[str, int, int]] = set()  # the ended ones that were noted: switch, first and last `seq`
        self._times, self._is_in_step = AlertTimes(), False  # the last: the alerts were noted at `noted_at`
        self._mitigated: dict[str, tuple[str, float]] = {}  # by switch: its alert's tag, and when that last was
        self.noted_at = 0.0

    def note(
        self,
        picture: Picture,
        wiring: Wiring,
        alerts: AlertState,
        others: Callable[[float], Iterable[Happening]],
        now: float,
    ) -> None:
        """`others` gives what has held from some time until now. A picture stands for the time since the last one, if
        that is no longer than a view may be old."""
        loss, before = alerts.lineage.last_loss, Before(Filed(), {})
        if not self._is_in_step and not picture.stale and alerts.last:
            try:
                before = self._last_filed(loss, now)
            except LedgerUnavailable:
                return
        with self._lock:
            if picture.stale or now - self.noted_at > STALE_AFTER_S or now < self.noted_at - STALE_AFTER_S:
                self.noted_at, self._is_in_step = 0.0 if picture.stale else now, False
                return
            since, self.noted_at = self.noted_at, max(now, self.noted_at)
            if since >= now:
                return
            before = Before(Filed(since), {}) if self._is_in_step else before
            timed, ended = (
                partial(self._times.of, before=before, now=now),
                filterfalse(before.has_all_of, self._ended(alerts)),
            )
            found = [
                *others(since),
                *(happenings.of_alert(timed(alert), wiring, now, with_past=True) for alert in ended),
                *_open_alerts(picture, wiring, alerts, since, now, timed),
            ]
            if not self._is_in_step:
                self._go_on_from(before, since)
                unfiled = (timed(alert) for alert in alerts.worst_first() if alert.position > before.filed.cursor)
                found[:0] = (happenings.of_alert(alert, wiring, since, with_past=True) for alert in unfiled)
            found, self._is_in_step = [*map(self._since_mitigated, found)], True
            self._file_unseen(found, wiring, before.filed.at or since, since)
            parts = shared_parts(picture, wiring, alerts)
            for start in range(int(since // MINUTE) * MINUTE, int(now) + 1, MINUTE):
                seen = Stretch(start, MINUTE, picture.fabric.fingerprint, np.zeros(0), untested=picture.untested)
                seen.switches = _coverage_by_switch(parts, seen.slots_of(since, now))
                seen.seen = [[max(since, start), min(now, start + MINUTE)]]
                seen.filed = Filed(now, alerts.cursor, loss.id if loss else 0)
                seen.happenings = {happening.key: happening for happening in found}
                self._keep(seen, wiring)
            for old in sorted(self._unsaved)[:-MOST_UNSAVED]:
                del self._unsaved[old]

    def _keep(self, seen: Stretch, wiring: Wiring) -> None:
        if seen.start in self._unsaved:
            minute, then = self._unsaved[seen.start]
            if minute.topology != seen.topology:
                minute.renumber(then.identities, wiring.identities)
            minute.topology = seen.topology
            minute.take_in(seen)
            seen = minute
        self._unsaved[seen.start] = seen, wiring

    def _file_unseen(self, found: list[Happening], wiring: Wiring, since: float, until: float) -> None:
        """Files the alerts of a time that no node saw under its own minutes, since a question reads no others. Those
        minutes stay unrecorded otherwise."""
        first, end = (int(moment // MINUTE) * MINUTE for moment in (since, until))
        for start in range(first, end, MINUTE)[-MOST_UNSAVED:]:
            alerts = (it for it in found if it.source == "alert" and it.spans[0][0] < start + MINUTE)
            if met := {it.key: it for it in alerts if it.spans[-1][1] >= start}:
                switches = np.zeros(len(wiring.fabric), SWITCH)
                self._keep(Stretch(start, MINUTE, wiring.fabric.fingerprint, switches, happenings=met), wiring)

    def _go_on_from(self, before: Before, since: float) -> None:
        """Continues from what was last filed. Another node may have seen an alert mitigated meanwhile. One that last
        was is not said to have lost since."""
        for (switch, tag), began in before.began.items():
            own_tag, own_at = self._mitigated.get(switch, (tag, began))
            at = max(began, own_at) if own_tag == tag else began
            self._mitigated[switch] = tag, since if switch in before.mitigated or at > before.filed.at else at

    def _since_mitigated(self, found: Happening) -> Happening:
        """The happening, less the time before its alert was last mitigated. An alert's span goes back no further than
        to when it was last mitigated. What came before is filed."""
        if found.kind == happenings.MITIGATED:
            self._mitigated[found.switch] = found.tag.partition("/")[0], found.spans[-1][1]
        elif found.source == "alert" and (last := self._mitigated.get(found.switch)) and last[0] == found.tag:
            return found._replace(spans=[[last[1], max(last[1], found.spans[-1][1])]])
        return found

    def _last_filed(self, loss: Generation | None, now: float) -> Before:
        """What was last filed in the timeline, for a node that has just started or was blind. Raises
        LedgerUnavailable."""
        for back_s in LOOK_BACK_S:
            if stretches := [it for it in self._store.stretches(now - back_s, now, now, WIDTHS[0]) if it.seen]:
                last = max(stretches, key=lambda stretch: stretch.filed)
                if not 0 < last.filed.at <= now + AGREE_S:  # 0.2.0 wrote it, or a node whose clock is ahead
                    break
                if loss and loss.id != last.filed.loss:
                    last.filed = last.filed._replace(cursor=min(last.filed.cursor, loss.alerts))
                return Before.of(last)
        return Before(Filed(), {})

    def _ended(self, alerts: AlertState) -> Iterator[Alert]:
        """The alerts that have ended since the last call. A switch may have had several while this node was blind."""
        every = (alert for name in alerts.last for alert in reversed(alerts.alerts_of(name)))
        ended = {(it.fired.switch, it.fired.seq, it.last.seq): it for it in every if it.last.state == "resolved"}
        news, self._alerts = [alert for key, alert in ended.items() if key not in self._alerts], {*ended}
        return iter(news)

    def save(self) -> None:
        """Raises LedgerUnavailable."""
        for key in sorted(self._unsaved):
            with self._lock:
                if key not in self._unsaved:
                    continue
                minute, wiring = self._unsaved[key][0].copy(), self._unsaved[key][1]
            self._store.add(minute, wiring.identities)
            with self._lock:
                kept = self._unsaved.get(key, (None,))[0]
                if kept and (kept.seen, kept.happenings) == (minute.seen, minute.happenings):
                    del self._unsaved[key]

    def stretches(
        self, wiring: Wiring, since: float, until: float, now: float, widest: int = WIDTHS[0]
    ) -> Iterator[Stretch]:
        """The stretches of a span, with their switches numbered as in that wiring. Raises LedgerUnavailable."""
        with self._lock:  # first, or one that is saved meanwhile would be in neither
            own = [(minute.copy(), its) for minute, its in self._unsaved.values()]
        own = [(minute, its) for minute, its in own if minute.start < until and since < minute.start + MINUTE]
        identities: dict[int, np.ndarray | None] = {m.topology: its.identities for m, its in own if its is not wiring}
        for stretches in (self._store.stretches(since, until, now, widest), (minute for minute, _ in own)):
            for stretch in stretches:
                if stretch.topology != wiring.fabric.fingerprint:
                    if stretch.topology not in identities:
                        identities[stretch.topology] = self._store.identities(stretch.topology)
                    stretch.renumber(identities[stretch.topology], wiring.identities)
                yield stretch


def _coverage_by_switch(parts: Parts, slots: np.uint64) -> np.ndarray:
    """Each switch's coverage, as the timeline keeps it. The timeline has no row for a link or a port. So one that is
    unknown is a gap at its switch, unless it is kept in another way: as the gap of the link's other end, or as the
    port's notice or rule."""
    picture, wiring, fabric = parts.picture, parts.wiring, parts.wiring.fabric
    switches, is_unknown = happenings.coverage_of(picture, slots), ~(parts.carrying() | parts.is_out)
    is_whole = switches["gaps"] == 0
    lowers = wiring.lower[is_unknown[parts.links] & is_whole[wiring.upper] & is_whole[wiring.lower]]
    is_shut = np.array([place in parts.stopped for place in wiring.side_places], bool)
    ends = wiring.sideways[0][:, ~parts.sound_side_links() & ~is_shut]
    lowers = np.append(lowers, ends[1, is_whole[ends].all(axis=0)])
    switches["gaps"][lowers], switches["reasons"][lowers] = slots, LINK_UNSEEN
    is_named = np.isin(
        fabric.nic_address, keys_of(fabric, (port for notice in picture.notices for port in notice.ports))
    )
    is_named |= picture.restricted.restriction.is_apart if picture.restricted else False
    switches["port_gaps"][fabric.nic_switch[is_unknown[parts.ports] & ~is_named]] = slots
    return switches


def _open_alerts(
    picture: Picture, wiring: Wiring, alerts: AlertState, since: float, now: float, timed: Callable[[Alert], Alert]
) -> Iterator[Happening]:
    mitigated = mitigations(picture, wiring, alerts)
    for alert in alerts.worst_first():
        found = happenings.of_alert(timed(alert), wiring, now, with_past=since < now)
        if why := mitigated.get(found.switch):
            found = happenings.as_mitigated(found, why + happenings.acknowledgements(alert) * (since < now), since, now)
        yield found


@dataclass
class Seen:
    """What is known of some switches, at one moment or over a span."""

    switches: np.ndarray  # SWITCH, for the whole fabric. Of its gaps it tells only whether there were any
    names: set[int] | None = None  # if given, hashes of the switches and hosts at which all that matters ends
    happenings: dict[tuple[str, str, str], Happening] = field(default_factory=dict)
    untested: dict[str, None] = field(default_factory=dict)
    recorded: Spans = ()
    with_gaps: Spans = ()  # when any of those switches was not healthy
    parts: Parts | None = None  # of the present

    @classmethod
    def at_present(
        cls,
        picture: Picture,
        wiring: Wiring,
        alerts: AlertState,
        others: Iterable[Happening],
        matters: Callable[[Happening], object],
        now: float,
    ) -> "Seen":
        found = [*_open_alerts(picture, wiring, alerts, now, now, lambda alert: alert), *others]
        met = {each.key: each for each in found if matters(each)}
        switches = happenings.coverage_of(picture, np.uint64(1))
        return cls(switches, None, met, dict.fromkeys(picture.untested), parts=shared_parts(picture, wiring, alerts))

    def add(
        self,
        stretches: Iterable[Stretch],
        which: np.ndarray,
        since: float,
        until: float,
        matters: Callable[[Happening], object],
    ) -> None:
        def is_within(each: Happening) -> bool:
            return any(start <= until and since <= end for start, end in each.spans)

        remaining = iter(stretches)
        while batch := list(islice(remaining, ADDED_AT_ONCE)):
            self._add_switches(batch, which, since, until)
            for stretch in batch:
                self.recorded = joined([*self.recorded, *stretch.seen])
                self.untested |= dict.fromkeys(stretch.untested)
                add_happenings(self.happenings, filter(is_within, filter(matters, self._candidates(stretch))))
        happenings.cut_out_mitigations(self.happenings)
        self.happenings = {key: each for key, each in self.happenings.items() if is_within(each)}

    def _add_switches(self, batch: list[Stretch], which: np.ndarray, since: float, until: float) -> None:
        own, slots = self.switches, np.array([[stretch.slots_of(since, until)] for stretch in batch])
        theirs = np.frombuffer(b"".join(stretch.switches.data for stretch in batch), SWITCH).reshape(len(batch), -1)
        gaps = theirs["gaps"] & slots
        own["gaps"] |= np.bitwise_or.reduce(gaps)
        own["port_gaps"] |= np.bitwise_or.reduce(theirs["port_gaps"] & slots)
        own["reasons"] |= np.bitwise_or.reduce(theirs["reasons"] * (gaps != 0))
        for name in FLOORS:
            own[name] = np.maximum(own[name], theirs[name].max(axis=0))
        for stretch, hit in zip(batch, np.bitwise_or.reduce(gaps[:, which], axis=1).tolist(), strict=True):
            self.with_gaps = joined([*self.with_gaps, *stretch.spans_of(hit)])

    def _candidates(self, stretch: Stretch) -> Iterable[Happening]:
        if not (packed := stretch.packed):
            return stretch.happenings.values()
        return packed.unpacked(range(len(packed.rows))) if self.names is None else packed.ending_at(self.names)
