"""Keeps each switch's alert in step with its faults. Only a fresh verdict can fire one or change what it names."""

import math
import time
from collections import defaultdict
from typing import Any

import structlog

from hopsight.base.records import AlertEvent, Part, Wait
from hopsight.cluster.experiments import AFTER
from hopsight.localizer.alerts import AlertWriter
from hopsight.localizer.experiments.events import Events
from hopsight.localizer.experiments.faults import Fault
from hopsight.localizer.experiments.trials import LISTED
from hopsight.localizer.experiments.verdict import Sort
from hopsight.localizer.experiments.watch import Watch
from hopsight.localizer.growth import Pages

FRESH_S = 1.0  # chosen: an older verdict changes no alert
WARNING_WAIT_S = 1.5  # chosen: a warning waits so long, in case it is about to page
RATE_CHANGE = 2.5  # chosen: an alert is updated when its loss has changed by this factor

log = structlog.get_logger()


class Alerting:
    def __init__(self, watch: Watch, writer: AlertWriter) -> None:
        self._watch, self._site, self._writer = watch, watch.site, writer
        self._events, self._pages = Events(watch), Pages()
        self._worked_at: dict[str, float] = {}  # when each switch was last in maintenance
        self.held: dict[int, Wait] = {}  # the switches whose faults have no alert

    def alerted(self) -> list[int]:
        number = self._site.fabric.number
        return [number[name] for name in self._writer.open_switches() if name in number]

    def write(self, now: float, in_charge: bool) -> None:
        writer, faults, by_node = self._writer, self._watch.faults, defaultdict[int, list[Fault]](list)
        self._worked_at |= dict.fromkeys(writer.maintenance, now)
        self.held = {}
        for fault in faults:
            by_node[fault.node].append(fault)
        for node in sorted({*by_node, *self.alerted()}):
            name = self._site.name_of(node)
            if writer.is_writing(name):
                continue
            if said := writer.open(name):
                self._pages.note(writer.latest[name], now)
                by_node[node] += self._adopted(node, by_node[node], said, now)
            else:
                self._pages.note_closed(name)
            for fault in by_node[node]:
                is_told = bool(said and fault.said)
                fault.said = fault.said if is_told else None
                if not is_told and not fault.is_active(now):
                    faults.remove(fault)
            if in_charge and self._site.scope.owned[node]:
                self._tell(name, faults.at(node), said, now)

    def _adopted(self, node: int, faults: list[Fault], said: AlertEvent, now: float) -> list[Fault]:
        """The parts that another localizer wrote are matched with this one's faults, or followed as new ones."""
        told, found = [fault.said.place for fault in faults if fault.said], []
        for part in said.all_parts if len(told) < len(said.all_parts) else ():
            if part.place not in told:
                adopted = self._events.fault_of(node, Part(**part.part_fields()), now)
                if own := next((it for it in faults if not it.said and (it.port == adopted.port or not told)), None):
                    own.said = adopted.said
                else:
                    self._watch.faults.add(adopted)
                    found.append(adopted)
        return found

    def _tell(self, name: str, faults: list[Fault], said: AlertEvent | None, now: float) -> None:
        over = [fault for fault in faults if fault.said and fault.is_over]
        if said and faults and len(over) == len(faults):
            self.resolve(name, now)
            return
        news = {
            fault: part for fault in faults if fault not in over and (part := self._news_of(name, fault, said, now))
        }
        parts = [part for fault in faults if fault not in over and (part := news.get(fault, fault.said))]
        is_mended = bool(said and parts and len(parts) < len(said.all_parts))
        is_unwritten = bool(said and parts and {*map(_claim, parts)} != {*map(_claim, said.all_parts)})
        if not (news or is_mended or (is_unwritten and any(now - it.proved_at < FRESH_S for it in faults))):
            for fault in over:
                self._watch.faults.remove(fault)
            return
        parts.sort(key=lambda it: (it.severity == "critical", it.width, it.share_lost), reverse=True)
        state = "updated" if said else "firing"
        event = AlertEvent(switch=name, seq=0, state=state, at=time.time(), **parts[0].part_fields())  # type: ignore[arg-type]
        event.parts = parts if len(parts) > 1 else []
        if self._writer.write(event := self._pages.numbered(event, said, now), now):
            log.info(state, switch=name, kind=event.kind, severity=event.severity, peer=event.peer)
            for fault, part in news.items():
                fault.said = part

    def _news_of(self, name: str, fault: Fault, said: AlertEvent | None, now: float) -> Part | None:
        """What its alert should say of it, if that is not what it does."""
        old, found = fault.said, fault.finding
        if old and (detailed := old.model_copy(update=self._details(fault))) != old:
            return detailed
        if now - fault.proved_at > FRESH_S:
            if not old and self._held_for(name, fault, None, now) is None:
                self._watch.trials.refine(fault, now)
            kind = self._events.kind(fault, now)
            is_renamed = old and old.kind != kind and kind in ("blackhole", "down") and old.kind != "down"
            return old.model_copy(update={"kind": kind}) if old and is_renamed and fault.is_active(now) else None
        new = self._events.part_of(fault, now)
        if old and old.severity == "critical":
            new.severity = "critical"
        if old and new.kind == "loss" and old.kind in ("blackhole", "down") and fault.is_black_hole is not False:
            new.kind = old.kind
        is_call = not old or old.severity != new.severity
        if is_call and (wait := self._held_for(name, fault, new, now)):
            self.held[fault.node] = wait
            return None
        if old and not is_call:
            is_rate_wrong = not 1 / RATE_CHANGE < new.share_lost / old.share_lost < RATE_CHANGE
            is_moved = new.place != old.place and (found.is_settled or new.width > old.width)
            if not (
                new.kind != old.kind or is_moved or (is_rate_wrong and new.place == old.place and found.events > 12)
            ):
                return None
        new = self._events.with_evidence(new, fault)
        return new if len(new.evidence) >= LISTED else None

    def _details(self, fault: Fault) -> dict[str, Any]:
        """They narrow what a verdict has shown, and so need no new one."""
        is_same_place = fault.said and fault.said.signature == self._events.signature(fault)
        return self._watch.extents.shown(fault) if is_same_place else {}

    def _held_for(self, name: str, fault: Fault, new: Part | None, now: float) -> Wait | None:
        peer = self._events.part_of(fault, now).peer if new is None else new.peer
        worked_at = max(self._worked_at.get(end or "", -math.inf) for end in (name, peer))
        if worked_at >= (now if new is None else fault.counted_from):
            return Wait.maintenance
        if not self._site.fabric.erspan[fault.node]:
            return Wait.mirror
        theirs = self._writer.open(peer) if peer else None
        if peer and (self._writer.is_writing(peer) or (theirs and any(it.peer == name for it in theirs.all_parts))):
            is_graver = bool(theirs and fault.finding.is_critical and theirs.severity == "warning")
            return None if is_graver and now - fault.found_at > WARNING_WAIT_S else Wait.far_end
        if fault.finding.sort is Sort.queue:
            return None if fault.gap == AFTER else Wait.far_end
        is_unsure = not (fault.finding.is_critical or fault.finding.is_settled)
        return Wait.severity if is_unsure and new and now - fault.found_at < WARNING_WAIT_S else None

    def resolve(self, name: str, now: float, note: str | None = None) -> None:
        cleared = {"state": "resolved", "at": time.time(), "by": None, "note": note}
        if self._writer.write(self._writer.latest[name].without_evidence().model_copy(update=cleared), now):
            log.info("resolved", switch=name)


def _claim(part: Part) -> tuple:
    return part.place, part.kind, part.severity
