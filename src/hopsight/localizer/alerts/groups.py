"""One page for a group of switches that have stopped, where nothing shows which is at fault.

The ledger keeps alerts by switch, so the page is filed under the likeliest. No trial follows it, since nothing has been
proved of that switch. If a fault is later proved there, `Alerting` updates the page, and follows it from then on.
"""

import math
import time
from collections.abc import Iterator
from typing import Protocol

import numpy as np
import structlog

from hopsight.base.records import AlertEvent, Loss
from hopsight.base.records import Evidence as LostProbe
from hopsight.localizer.alerts.naming import Naming
from hopsight.localizer.alerts.writer import AlertWriter
from hopsight.localizer.inference.causes import Group
from hopsight.localizer.tuning import ACTIVE_S, QUIET_S, RECENT_S, SILENT_S
from hopsight.plan.site import Site

LASTING_S = 1.0  # chosen: a loud fault nearby, which could take the same probes, is proved in less
LEAST_LISTED = 3  # given: an alert rests on several probes
FOLLOWED = "signature", "signature_peer", "signature_missed", "signature_classes", "open_faults"

log = structlog.get_logger()


class Stops(Protocol):
    """What a decider knows of switches that have stopped."""

    def groups(self, now: float) -> Iterator[Group]: ...

    def is_forwarding(self, node: int, now: float) -> bool: ...

    def is_off(self, node: int, now: float) -> bool: ...


class Words(Protocol):
    naming: Naming

    def lost_probes(self, rows: np.ndarray) -> list[LostProbe]: ...


class GroupPages:
    def __init__(self, site: Site, stops: Stops, words: Words, writer: AlertWriter) -> None:
        self._site, self._stops, self._words, self._writer = site, stops, words, writer
        self._found_since: dict[int, float] = {}  # for each switch of a group that is due a page
        self._settled_since: dict[str, float] = {}  # for each open page whose switches are all accounted for
        self._worked_at: dict[str, float] = {}  # when each switch was last in maintenance
        self._reviewed_at = -math.inf
        self.standing: set[str] = set()  # the pages that this localizer's own evidence bears out

    def write(self, now: float, in_charge: bool) -> dict[str, str]:
        """Returns the pages that are to be resolved, each with a note. A standby only keeps the same times."""
        if now < self._reviewed_at + RECENT_S / 2:
            return {}
        self._reviewed_at, writer = now, self._writer
        self._worked_at |= dict.fromkeys(writer.maintenance, now)
        pages = [said for name in writer.open_switches() if (said := writer.open(name)) and said.is_of_group]
        found = [group for group in self._stops.groups(now) if self._site.scope.owned[group.suspects].any()]
        due = [group for group in found if not self._is_planned(group, now)]
        self._found_since = {node: self._found_since.get(node, now) for group in due for node in group.suspects}
        suspects = {self._site.name_of(node) for group in found for node in group.suspects}
        self.standing = {said.switch for said in pages if said.switch in suspects}
        notes = {said.switch: note for said in pages if said.switch not in suspects and (note := self._end(said, now))}
        self._settled_since = {name: self._settled_since.get(name, now) for name in notes}
        if not in_charge:
            return {}
        for group in due:
            if now - max(self._found_since[node] for node in group.suspects) >= LASTING_S:
                self._page(group, pages, now)
        return {name: text for name, (text, wait_s) in notes.items() if now - self._settled_since[name] > wait_s}

    def _is_planned(self, group: Group, now: float) -> bool:
        """Whether work on all of either side accounts for the group. Its last losses are told of after that ends."""
        return any(side and all(self._is_in_work(node, now) for node in side) for side in (group.stopped, group.above))

    def _is_in_work(self, node: int, now: float) -> bool:
        return now - self._worked_at.get(self._site.name_of(node), -math.inf) < SILENT_S

    def _page(self, group: Group, pages: list[AlertEvent], now: float) -> None:
        """Writes a group's page. A switch with an alert of its own keeps that, if another can carry the page."""
        writer, nodes = self._writer, {self._site.name_of(node): node for node in group.suspects}
        told = next((said for said in pages if said.switch in nodes), None)
        if any(map(writer.is_writing, nodes)) or any(nodes.keys() <= {*said.suspects} for said in pages):
            return
        if all((said := writer.open(name)) and said.kind == "down" and not told for name in nodes):
            return
        free = [name for name, node in nodes.items() if not self._is_in_work(node, now)]
        name = told.switch if told else min(free, key=lambda name: writer.open(name) is not None)
        lost = len(group.rows) + len(group.vanished)
        if lost < LEAST_LISTED or not self._site.scope.owned[nodes[name]]:
            return
        event = AlertEvent(switch=name, seq=0, state="firing", at=time.time(), page=1, kind="down", either=group.either)
        event.servers_affected = self._words.naming.servers_below((group.above or group.stopped)[0])
        event.loss = Loss.measured(lost, lost)  # of the probes that were sent the group's way
        unseen = [LostProbe(probe_id=str(probe), leg="probe", last_seen=None, next=name) for probe in group.vanished]
        event.evidence = unseen or self._words.lost_probes(group.rows)
        if said := writer.open(name):
            event.state, event.page, event.grew = "updated", max(said.page, 1) + (not told), None if told else "scope"
            if len(nodes) == 1:  # its earlier faults are still followed, and must be shown to be over
                event = event.model_copy(update={field: getattr(said, field) for field in FOLLOWED})
        if writer.write(event, now):
            log.info(event.state, switch=name, kind=event.kind, suspects=event.suspects)

    def _end(self, said: AlertEvent, now: float) -> tuple[str, float] | None:
        """Why the page is over, and how long that must have been so. A switch that is off shows nothing by itself."""
        number = self._site.fabric.number
        states: dict[str, list[str]] = {"paged for itself": [], "forwarding again": [], "out of service": []}
        paged, passing, off = states.values()
        for name in filter(number.__contains__, said.suspects):
            own, node = self._writer.open(name), number[name]
            if own and not own.is_of_group and own.share_lost > 1 / 2:
                paged.append(name)
            elif self._stops.is_forwarding(node, now):
                passing.append(name)
            elif self._stops.is_off(node, now):
                off.append(name)
            else:
                return None
        note = "; ".join(f"{state}: {', '.join(names)}" for state, names in states.items() if names)
        return (note, ACTIVE_S if paged else QUIET_S) if paged or passing else None
