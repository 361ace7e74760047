"""One alert for a switch with several faults. A proof is of one part; the others stay as they were last told."""

from hopsight.base.records import AlertEvent, Part
from hopsight.localizer.events import Events
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.other_links import CHANGE, OtherLink
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.tuning import ACTIVE_S
from hopsight.topology.graph import NONE


class Parts:
    def __init__(self, evidence: Evidence, events: Events) -> None:
        self._evidence, self._events = evidence, events

    def adopt(self, trial: Trial, said: AlertEvent | None, now: float) -> None:
        """Makes the trial's other links those of the alert, whoever wrote that. An untold one is kept out of the
        weighing until the trial's own fault has been told, and is then proved anew."""
        if not trial.links and not (said and said.parts):
            return
        told = {self._events.port_of(trial.node, part): part for part in said.all_parts} if said else {}
        weighed = NONE if trial.fault is None else int(trial.fault["port"])
        waiting = {at: link for at, link in trial.links.items() if at not in told and now - link.since < 2 * ACTIVE_S}
        if waiting and NONE != weighed in told:
            trial.move(Stage.proved, now)
            for link in waiting.values():
                link.has_changed = True
        trial.links = waiting | {
            port: trial.links.get(port)
            or OtherLink(*self._events.read_signature(trial.node, part), self._evidence.log.end, now, unused_at=now)
            for port, part in told.items()
            if port not in (NONE, weighed)
        }

    def followed(self, trial: Trial, said: AlertEvent) -> AlertEvent:
        """What the alert says of the fault that the trial weighs, as if that were its only part."""
        own = [part for part in said.parts if self._events.port_of(trial.node, part) not in trial.links]
        return said.model_copy(update=own[0].part_fields()) if own else said

    def is_untold(self, trial: Trial, said: AlertEvent) -> bool:
        """Whether all that the alert names are the trial's other links, so that its own fault is a further one."""
        return (
            bool(trial.links)
            and trial.aside is None
            and all(self._events.port_of(trial.node, p) in trial.links for p in said.all_parts)
        )

    def is_weighed(self, trial: Trial, part: Part) -> bool:
        return trial.fault is not None and self._events.port_of(trial.node, part) == trial.fault["port"]

    def has_mended(self, trial: Trial, said: AlertEvent) -> bool:
        """Whether the alert lists a part that it should no longer."""
        return len(said.parts) > len(self._others(trial, said)) + 1

    def joined(self, trial: Trial, event: AlertEvent, said: AlertEvent | None) -> AlertEvent:
        """An event about the trial's fault, with the alert's other parts added."""
        if not event.peer:  # whether it names a chip is settled only now
            event = event.model_copy(update={"servers_affected": self._events.servers_of(trial.node, [event])})
        own = Part(**event.part_fields())
        parts = [own, *(part for part in (self._others(trial, said) if said else ()) if part.place != own.place)]
        if proof := self._unlisted_link(trial):
            parts.append(Part(**self._events.of(proof, trial.aside_aim or trial.aim, proof.at).part_fields()))
        if len(parts) == 1:
            return event.model_copy(update={"parts": []})
        parts.sort(
            key=lambda p: (p.severity == "critical", p.width, p.servers_affected or 0, p.share_lost), reverse=True
        )
        whole = {"parts": parts, "servers_affected": self._events.servers_of(trial.node, parts)}
        return event.model_copy(update=parts[0].part_fields() | whole)

    def _unlisted_link(self, trial: Trial) -> Proof | None:
        """The proof of a bad link that has just been set aside for a quieter fault of the whole switch."""
        link, proof = trial.aside, trial.link_proof
        if link is None or not proof or proof.fault["port"] != link["port"] or link["port"] in trial.links:
            return None
        return proof if proof.extent.spares_other_links and self._events.cost_of_link(link, trial.weighed_at) else None

    def _others(self, trial: Trial, said: AlertEvent) -> list[Part]:
        ports = {port for port, link in trial.links.items() if not (link.is_over or _is_explained(link, trial))}
        return [
            Part(**part.part_fields()) for part in said.all_parts if self._events.port_of(trial.node, part) in ports
        ]


def _is_explained(link: OtherLink, trial: Trial) -> bool:
    """By a fault of the whole switch that loses about as much, or more. One that came while the link was out of use
    says nothing of it, and a new localizer takes some seconds to learn of that."""
    if trial.lost_at < link.unused_at + 2 * ACTIVE_S:
        return False
    fault = trial.fault
    is_wide = fault is not None and fault["port"] == NONE and trial.bad_chip is None
    return bool(is_wide and fault is not None and CHANGE * fault["rate"] > link.fault["rate"])
