"""Keeps each switch's alert in step with its faults. Only a fresh verdict can fire one or change what it names."""

import math
import time
from typing import Any

import numpy as np
import structlog

from hopsight.base.records import AlertEvent, Coverage, Part, Wait
from hopsight.cluster.experiments import AFTER
from hopsight.localizer.alerts import RESOLVED_BEFORE, AlertWriter
from hopsight.localizer.experiments.events import Events
from hopsight.localizer.experiments.faults import ACTIVE_S, Fault
from hopsight.localizer.experiments.findings import ALIKE_FACTOR
from hopsight.localizer.experiments.spell import LONGEST_QUIET_S
from hopsight.localizer.experiments.stopped import NEARLY_ALL
from hopsight.localizer.experiments.trials import LISTED
from hopsight.localizer.experiments.verdict import Sort
from hopsight.localizer.experiments.watch import Watch
from hopsight.localizer.groups import GroupPages
from hopsight.localizer.growth import Pages
from hopsight.topology.graph import NONE

FRESH_S = 1.0  # chosen: an older verdict changes no alert
WARNING_WAIT_S = 1.5  # chosen: a warning waits so long, in case it is about to page
RATE_CHANGE = 2.5  # chosen: an alert is updated when its loss has changed by this factor
LEAST_FOR_RATE = 12  # derived: with more losses, an estimate is seldom out by that factor

log = structlog.get_logger()


class Alerting:
    def __init__(self, watch: Watch, writer: AlertWriter) -> None:
        self._watch, self._site, self._faults, self._writer = watch, watch.site, watch.faults, writer
        self._events, self._pages = Events(watch), Pages()
        self._groups = GroupPages(watch.site, watch.stopped, self._events, writer)
        self._worked_at: dict[str, float] = {}  # when each switch was last in maintenance
        self._dark_at: dict[str, float] = {}  # and when a fault of it was last held back for want of a mirror
        self._lossy_since = np.full(watch.site.nodes, np.inf)  # each switch, by any cell's word
        self._matched: dict[int, AlertEvent] = {}  # each switch's alert, when its parts were last given to its faults
        self._sought_since: dict[str, float] = {}  # the fault of each open alert, while hopsight has not been blind
        self._stood: set[str] = set()  # in the last localizer's view. A loss of writes leaves no such view
        self.held: dict[int, Wait] = {}  # the switches whose faults have no alert

    def alerted(self) -> list[int]:
        number = self._site.fabric.number
        return [number[name] for name in self._writer.open_switches() if name in number]

    def take_over(self, view: Coverage, unseen_s: float) -> None:
        """An alert's clean spell goes on, unless this localizer has seen its fault since. See `CleanSpell`."""
        self._stood = {*view.standing}
        for fault in self._faults:
            name = self._site.name_of(fault.node)
            if fault.said and name in view.clean_s and not fault.was_seen:
                fault.spell.take_over(view.clean_s[name], view.gaps.get(name, (0.0, 0.0)), unseen_s)

    def gaps(self) -> dict[str, tuple[float, float]]:
        """As in `Coverage`."""
        spells = ((it.node, it.spell) for it in sorted(self._faults, key=lambda it: -it.clean_s) if it.said)
        return {
            self._site.name_of(node): (it.before_gap_s, it.gaps_s) for node, it in dict(spells).items() if it.gaps_s
        }

    def standing(self, now: float, is_blind: bool) -> list[str]:
        """The open alerts that may page. Any other may be from a backup, and over long ago. So it takes a verdict, as
        for a new alert. Only a switch that shows no life needs none."""
        names = sorted({*self._writer.open_switches()} - {*self._writer.reopened()})
        self._sought_since = {name: now if is_blind else self._sought_since.get(name, now) for name in names}
        number, alive_at = self._site.fabric.number, self._watch.stopped.life.alive_at()
        proved = {
            self._site.name_of(it.node) for it in self._faults if it.proved_at > -math.inf
        } | self._groups.standing
        sought = ((name, since) for name, since in self._sought_since.items() if name in number)
        return [name for name, since in sought if name in proved or alive_at[number[name]] < since < now - ACTIVE_S]

    def write(self, now: float, in_charge: bool, is_blind: bool) -> None:
        writer, reopened = self._writer, self._writer.reopened()
        self._worked_at |= dict.fromkeys(writer.maintenance, now)
        self.held = {}
        self._lossy_since = np.where(self._watch.gear.nodes["loss"] > 0, np.minimum(self._lossy_since, now), np.inf)
        for name, note in self._groups.write(now, in_charge).items():
            writer.resolve(name, now, note)
        for node in sorted({*(fault.node for fault in self._faults), *self.alerted()}):
            name = self._site.name_of(node)
            if writer.is_writing(name):
                continue
            if name in reopened:
                self._close_again(node, in_charge, is_blind, now)
                continue
            said = alert if (alert := writer.open(name)) and not alert.is_of_group else None
            self._pages.note(writer.latest[name], now) if said else self._pages.note_closed(name)
            self._match(node, said, in_charge, now)
            if in_charge and self._site.scope.owned[node]:
                self._tell(name, self._faults.at(node), said, now)

    def _close_again(self, node: int, in_charge: bool, is_blind: bool, now: float) -> None:
        """The ledger has lost its resolution. If its fault is back, another localizer may have paged for that. But a
        fault that has had an alert of its own gets one again, without this one's wording and acknowledgement."""
        name = self._site.name_of(node)
        is_back = any(it.is_active(now) and it.proved_at > -math.inf for it in self._faults.at(node))
        if is_back and not (in_charge and self._writer.had_fired_again(name)):
            self._writer.keep_open(name)
        elif in_charge and not is_blind:
            self._writer.resolve(name, now, RESOLVED_BEFORE)

    def _match(self, node: int, said: AlertEvent | None, in_charge: bool, now: float) -> None:
        """Gives each fault the part that the ledger has for it, whoever wrote that. So a write that failed is simply
        made again. A part that has no fault is followed as a new one."""
        faults = self._faults.at(node)
        if said is not self._matched.get(node) or sum(bool(it.said) for it in faults) != (
            len(said.all_parts) if said else 0
        ):
            self._matched.update({node: said}) if said else self._matched.pop(node, None)
            for fault in faults:
                fault.said = None
            parts = [Part(**part.part_fields()) for part in said.all_parts] if said else []
            ports = {part.place: self._events.naming.port_of(node, part) for part in parts}
            for part in sorted(parts, key=lambda part: all(it.port != ports[part.place] for it in faults)):
                self._adopt(self._events.fault_of(node, part, now), in_charge, len(parts))
        for fault in self._faults.at(node):
            if not fault.said and not fault.is_active(now):
                self._faults.remove(fault)

    def _adopt(self, told: Fault, in_charge: bool, parts: int) -> None:
        """A standby reads the owner's arms, so it must follow a fault just where the owner does."""
        faults = self._faults.at(told.node)
        free = sorted((it for it in faults if not it.said), key=lambda it: it.port != told.port)
        own = next(
            (it for it in free if NONE in (it.port, told.port) or it.port == told.port or parts == len(faults)), None
        )
        if not own:
            if not (in_charge and any(it.port == NONE and it.proved_at > -math.inf for it in faults)):
                self._faults.add(told)  # or else a fault of the whole switch has taken its place
            return
        own.said = told.said
        if not in_charge and (own.port, self._events.signature(own)) != (told.port, self._events.signature(told)):
            own.site, own.leg, own.gap, own.port, own.finding = told.site, told.leg, told.gap, told.port, told.finding
            self._faults.note_changed(own)

    def _tell(self, name: str, faults: list[Fault], said: AlertEvent | None, now: float) -> None:
        going_on = [fault for fault in faults if not (fault.said and self._is_over(fault, now))]
        if said and faults and not any(fault.said for fault in going_on):
            self._writer.resolve(name, now, self._events.why_unproved(faults[0].node, said))
            return
        if len(faults) == 1 and self._is_far_ends(faults[0], now):
            note = said and f"its losses are {said.peer}'s, which loses on its other links too"
            if not note or self._writer.resolve(name, now, note):
                self._faults.remove(faults[0])
            return
        news = {fault: part for fault in going_on if (part := self._news_of(name, fault, now))}
        parts = [part for fault in going_on if (part := news.get(fault, fault.said))]
        # Parts whose faults end together are resolved together.
        is_mended = len(going_on) < len(faults) and any(fault.is_active(now) for fault in going_on)
        if not news and not is_mended:
            return
        parts.sort(
            key=lambda it: (it.severity == "critical", it.width, it.servers_affected or 0, it.share_lost), reverse=True
        )
        alert = self._writer.open(name)  # a group's page becomes this switch's own
        event = AlertEvent(
            switch=name, seq=0, state="updated" if alert else "firing", at=time.time(), **parts[0].part_fields()
        )
        if len(parts) > 1:
            event.parts, event.servers_affected = parts, self._events.naming.servers_of(faults[0].node, parts)
        event = self._pages.numbered(event, alert, now, is_belied=any(map(self._watch.extents.is_belied, news)))
        if event.grew and name in self._writer.maintenance:
            return
        if self._writer.write(event, now):
            log.info(event.state, switch=name, kind=event.kind, severity=event.severity, peer=event.peer)

    def _is_over(self, fault: Fault, now: float) -> bool:
        """It may have changed its form. So a trial that is losing probes at its switch puts off the all-clear."""
        is_doubted = now - self._watch.trials.doubted_at[fault.node] < ACTIVE_S
        return fault.is_over and not (is_doubted and fault.clean_s + fault.spell.gaps_s < LONGEST_QUIET_S)

    def _is_far_ends(self, fault: Fault, now: float) -> bool:
        """A switch's fault may first show on one of its links, and be named from the sound end. A link that was alerted
        well before its far end has a fault of its own."""
        if fault.port == NONE or now - fault.found_at > ACTIVE_S or fault.finding.place.end != fault.gap:
            return False
        peer = int(self._site.graph.peer[fault.port])
        theirs = self._writer.open(self._site.name_of(peer))
        if not theirs or theirs.peer or theirs.is_of_group or theirs.kind == "congestion":
            return False
        is_as_grave = theirs.severity == "critical" or not fault.finding.is_critical
        is_there = theirs.chip in (None, self._site.graph.chip[self._site.graph.far_port[fault.port]])
        is_as_new = now - self._lossy_since[peer] < ACTIVE_S
        return is_as_grave and is_there and is_as_new and ALIKE_FACTOR * theirs.share_lost > fault.finding.rate

    def _news_of(self, name: str, fault: Fault, now: float) -> Part | None:
        """What its alert should say of it, if that is not what it does."""
        old, found, is_fresh = fault.said, fault.finding, now - fault.proved_at < FRESH_S
        if fault.may_be_wider:
            self._watch.trials.refine(fault, now)
        if old and not is_fresh:
            is_unproved = (
                fault.proved_at == -math.inf and fault.was_seen and (name not in self._stood or old.kind == "blackhole")
            )
            is_untold = found.is_critical > (old.severity == "critical") or self._has_moved(fault, old)
            if fault.is_active(now) and (is_unproved or is_untold) and name not in self._writer.maintenance:
                self._watch.trials.refine(fault, now)
            return self._amended(fault, old, now)
        if not is_fresh:
            if wait := self._held_for(name, fault, False, now):
                self.held[fault.node] = wait
            else:
                self._watch.trials.refine(fault, now)
            return None
        new = self._events.part_of(fault, now)
        if old and old.severity == "critical":
            new.severity = "critical"
        is_as_before = fault.is_black_hole is not False and (
            (old and old.kind == "blackhole") or found.rate > NEARLY_ALL
        )
        if old and new.kind in ("loss", "blackhole") and old.kind in ("blackhole", "down") and is_as_before:
            new.kind, new.either = old.kind, old.either
        if not old or old.severity != new.severity or (self._has_moved(fault, old) and fault.port != NONE):
            if wait := self._held_for(name, fault, True, now):
                self.held[fault.node] = wait
                return None
        else:
            is_rate_wrong = not 1 / RATE_CHANGE < new.share_lost / (old.share_lost or 1) < RATE_CHANGE
            is_rate_wrong &= new.place == old.place and found.events > LEAST_FOR_RATE
            if not (new.kind != old.kind or self._has_moved(fault, old) or is_rate_wrong):
                return self._amended(fault, old, now)
        new = self._events.with_evidence(new, fault)
        return new if len(new.evidence) >= LISTED else None

    def _has_moved(self, fault: Fault, old: Part) -> bool:
        told = self._events.naming.port_of(fault.node, old), NONE if old.chip is None else old.chip
        return (fault.port, fault.finding.place.chip) != told

    def _amended(self, fault: Fault, old: Part, now: float) -> Part | None:
        """With the kind and the details that have been shown since its verdict. Those need no new one. Details that
        are shown at about one time make one update."""
        extents, kind, changes = self._watch.extents, self._events.kind(fault, now), dict[str, Any]()
        is_shown = kind in ("blackhole", "down") or (old.kind, kind, fault.is_black_hole) == (
            "blackhole",
            "loss",
            False,
        )
        if is_shown and old.kind not in (kind, "down") and fault.is_active(now):
            changes = {"kind": kind, "either": self._events.either(fault, kind, now), "congestion_ruled_out": True}
        shown = extents.shown(fault) if old.signature == self._events.signature(fault) else {}
        if details := {field: value for field, value in shown.items() if getattr(old, field) != value}:
            is_urgent = changes or extents.is_belied(fault) or not fault.is_active(now)
            changes |= details if is_urgent or not extents.is_about_to_show_more(fault) else {}
        return old.model_copy(update=changes) if changes and not self._has_moved(fault, old) else None

    def _held_for(self, name: str, fault: Fault, is_fresh: bool, now: float) -> Wait | None:
        peer = self._site.name_of(self._site.graph.peer[fault.port]) if fault.port != NONE else ""
        since = fault.counted_from if is_fresh else now  # the losses that it would page for
        if max(self._worked_at.get(end, -math.inf) for end in (name, peer)) >= since:
            return Wait.maintenance
        if not fault.said and self._watch.stopped.may_be_sound(fault, now):
            self._dark_at[name] = now
        if not self._site.fabric.erspan[fault.node] or self._dark_at.get(name, -math.inf) >= since:
            return Wait.mirror
        theirs = self._writer.open(peer)
        if peer and (self._writer.is_writing(peer) or (theirs and any(it.peer == name for it in theirs.all_parts))):
            is_graver = bool(theirs and fault.finding.is_critical and theirs.severity == "warning")
            return None if is_graver and now - fault.found_at > WARNING_WAIT_S else Wait.far_end
        if fault.finding.sort is Sort.queue:
            return None if fault.gap == AFTER else Wait.far_end
        is_unsure = not (fault.finding.is_critical or fault.finding.is_settled)
        return Wait.severity if is_unsure and is_fresh and now - fault.found_at < WARNING_WAIT_S else None
