"""One alert for a switch with several faults. A proof is of one part; the others stay as they were last told."""

import math
from typing import Any

from hopsight.base.records import AlertEvent, Part
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.search.followed import CHANGE, Followed
from hopsight.localizer.search.retest import is_out_of_use
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.tuning import ACTIVE_S
from hopsight.topology.graph import NONE


class Parts:
    def __init__(self, evidence: Evidence, events: Events) -> None:
        self._evidence, self._events = evidence, events

    def adopt(self, trial: Trial, said: AlertEvent | None, now: float, is_new: bool = False) -> None:
        """Adds the alert's faults to the trial's, whoever wrote that, and keeps apart the links that it lists. A link
        that is untold stays apart until the weighed fault has been told, and is then proved anew. The alert `is_new`
        to this localizer if it may be of an earlier fault than any that the trial has proved."""
        if len(trial.faults) == 1 and not (said and (said.parts or said.open_faults or is_new)):
            trial.adopted.clear()
            return
        told = {self._events.port_of(trial.node, part) for part in said.all_parts} if said else set()
        stored = [*(said.open_faults or said.all_parts), *said.parts] if said else []
        read = [self._events.to_follow(trial.node, part, now) for part in stored]
        for followed in read:
            is_missing = all(followed.key != it.key for it in trial.faults)
            if is_missing and (followed.key not in trial.adopted or NONE != followed.port in told):
                followed.next_row, followed.listed_at = trial.first_row, now
                trial.faults.append(followed)
        trial.adopted, (first, *others) = {followed.key for followed in read}, trial.faults
        for followed in trial.faults:
            followed.is_stored |= followed.key in trial.adopted
        for link in others:
            if NONE != link.port in told:
                link.is_part |= bool(trial.links or (said and said.parts))
                link.is_part |= is_out_of_use(self._evidence, link.fault, now)
            elif link.is_part and link.is_over(now):
                trial.faults.remove(link)
            elif link.is_part and now - link.listed_at >= 2 * ACTIVE_S:
                link.is_part = False
            elif link.is_part and NONE != first.port in told:
                link.has_changed = True
                trial.move(Stage.proved, now)

    def is_unstored(self, trial: Trial, now: float) -> bool:
        """Whether another localizer would not learn from the alert of a fault that has had time to be told. One of the
        whole switch it would soon find by itself."""
        if len(unended := _unended(trial, now)) == 1:
            return False
        lacking = (it for it in unended if now - it.proved_at > ACTIVE_S and not it.is_stored)
        read_back = (
            self._events.to_follow(trial.node, self._events.to_store(it), now)
            for it in lacking
            if it.fault["slot"] != BY_ALL
        )
        return any(it.key not in trial.adopted for it in read_back)

    def has_unlocated_loss(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether the alert must say that its parts are not all the loss there. No proof can name the rest, and it may
        be a neighbour's, so it does not page. A localizer that takes the alert over gives it time to show again."""
        if said.has_unlocated_loss and trial.unlocated[1] == -math.inf:
            trial.unlocated = now, now
        since, until = trial.unlocated
        return said.is_narrow and now - until < 2 * ACTIVE_S and (said.has_unlocated_loss or until - since > ACTIVE_S)

    def followed(self, trial: Trial, said: AlertEvent) -> AlertEvent:
        """What the alert says of the fault that the trial weighs, as if that were its only part."""
        own = [part for part in said.parts if self._events.port_of(trial.node, part) not in trial.links]
        return said.model_copy(update=own[0].part_fields()) if own else said

    def is_untold(self, trial: Trial, said: AlertEvent) -> bool:
        """Whether all that the alert names are the trial's other links, so that its own fault is a further one. A wide
        fault is not, while a link that is still to be told has its losses in the weighing."""
        told = {self._events.port_of(trial.node, part) for part in said.all_parts}
        is_mixed = trial.faults[0].port == NONE and any(trial.links[at].has_changed for at in trial.links.keys() - told)
        return trial.aside is None and told <= trial.links.keys() and not is_mixed

    def is_weighed(self, trial: Trial, part: Part) -> bool:
        return trial.fault is not None and self._events.port_of(trial.node, part) == trial.fault["port"]

    def has_mended(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether the alert lists a part that it should no longer."""
        return len(said.parts) > len(self._others(trial, said, now)) + 1

    def has_link_to_list(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether a link has just been proved beside the weighed fault, and its table lets the alert name it."""
        told = {self._events.port_of(trial.node, part) for part in said.all_parts}
        untold = (link for link in trial.links.values() if link.port not in told and now - link.proved_at < ACTIVE_S)
        return any(self._part_for(trial, link, now) for link in untold)

    def joined(self, trial: Trial, event: AlertEvent, said: AlertEvent | None, now: float) -> AlertEvent:
        """An event about the trial's fault, with the alert's other parts added, and all that is to be followed.
        Several lossy links, beside which none has been spared, are told as their switch."""
        event = event.model_copy(update=self.to_store(trial, now))
        if not event.peer:  # whether it names a chip is settled only now
            event = event.model_copy(update={"servers_affected": self._events.servers_of(trial.node, [event])})
        own = Part(**event.part_fields())
        parts = [own, *(part for part in (self._others(trial, said, now) if said else ()) if part.place != own.place)]
        for link in trial.faults:
            if all(self._events.port_of(trial.node, part) != link.port for part in parts):
                parts += filter(None, [self._part_for(trial, link, now)])
        if len(parts) > 1 and all(part.may_be_whole_switch for part in parts):
            return self._events.of_whole_switch(event, trial.node).model_copy(update={"parts": []})
        if len(parts) == 1:
            return event.model_copy(update={"parts": []})
        parts = sorted(parts, key=lambda part: self._gravity(trial, part, parts, said, now), reverse=True)
        whole = {"parts": parts, "servers_affected": self._events.servers_of(trial.node, parts)}
        return event.model_copy(update=parts[0].part_fields() | whole)

    def _gravity(self, trial: Trial, part: Part, parts: list[Part], said: AlertEvent | None, now: float) -> tuple:
        """Wider parts are graver. But a link that loses more than the rest comes first, since its far end may be at
        fault, and the event's own `peer` is all that names that. No traffic can go round a ToR, so there a link only
        stays first, and only if the copies leave the far end in doubt."""
        site, port = self._evidence.site, self._events.port_of(trial.node, part)
        is_loudest = all(part.share_lost >= other.share_lost for other in parts if not other.peer)
        is_open = any(it.port == port and is_on_link.py_func(site.graph, it.fault) for it in trial.faults)
        is_open &= bool(said and said.peer == part.peer)
        is_ahead = port != NONE and site.graph.peer[port] < len(site.fabric)
        is_ahead = is_ahead and (trial.node < site.fabric.first_tor or is_open)
        is_ahead = is_ahead and is_loudest and not self._evidence.is_drained(trial.node, port, now)
        width = 3 if is_ahead and not all(other.peer for other in parts) else part.width
        return part.severity == "critical", width, part.servers_affected or 0, part.share_lost

    def to_store(self, trial: Trial, now: float) -> dict[str, Any]:
        """The fields of an event from which another localizer learns what to follow, beside its signature."""
        unended = _unended(trial, now)
        stored = [self._events.to_store(followed) for followed in unended] if len(unended) > 1 else []
        return {"open_faults": stored, **self._events.likeness(trial.faults[0])}

    def _part_for(self, trial: Trial, link: Followed, now: float) -> Part | None:
        """The part for a bad link beside a quieter fault of the whole switch; None for any other."""
        if not (link.proof and link.widens_alert and self._events.cost_of_link(link.fault, trial.weighed_at)):
            return None
        if link.is_part and _is_explained(link, trial):
            return None  # it is just being dropped
        part = Part(**self._events.of(link.proof, link.aim, now).part_fields())
        return None if part.may_be_whole_switch else part

    def _others(self, trial: Trial, said: AlertEvent, now: float) -> list[Part]:
        ports = {port for port, link in trial.links.items() if not (link.is_over(now) or _is_explained(link, trial))}
        return [
            Part(**part.part_fields()) for part in said.all_parts if self._events.port_of(trial.node, part) in ports
        ]


def _unended(trial: Trial, now: float) -> list[Followed]:
    return [followed for followed in trial.faults if not (followed.is_apart and followed.is_over(now))]


def _is_explained(link: Followed, trial: Trial) -> bool:
    """Whether a link's loss is explained by a fault of the whole switch that loses about as much, or more. One that
    came while the link was out of use says nothing of it, and a new localizer takes some seconds to learn of that."""
    if trial.lost_at < link.unused_at + 2 * ACTIVE_S:
        return False
    fault, rate = trial.fault, link.counted_rate if link.has_changed and link.counted_rate else link.fault["rate"]
    is_wide = fault is not None and fault["port"] == NONE and trial.bad_chip is None
    return bool(is_wide and fault is not None and CHANGE * fault["rate"] > rate)
