"""The labels on which Alertmanager can route a page: its pod, tier and scope, and those of the servers behind it.

To Alertmanager other labels are another alert. So a page keeps those with which it first got to any peer. The
notifier never sees them: they are taken off what the peer holds, and put back on what is sent.

`routing` names them, since another hopsight that shares the peer may have the same names among its `notify.labels`.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

from hopsight.base.config import Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.notify.pages import ALERT_SEQ, raising
from hopsight.notify.posted import Key, LabelSet, Posted, key_of
from hopsight.repair.absences import exposed_places
from hopsight.repair.happenings import scope_of
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.labels import Labels
from hopsight.repair.wiring import Place
from hopsight.status.wording import listed

ROUTING, BEHIND = "routing", "behind"  # a label, and an annotation
MOST_VALUES, TOO_MANY = 8, "many"


def routing_of(
    known: Labels, settings: Notify, switch: str, scope: str, places: Sequence[Place]
) -> tuple[dict[str, str], dict[str, str]]:
    """A page's routing labels, and its annotations."""
    fabric = known.wiring.fabric
    labels = {"scope": scope}
    if (number := fabric.number.get(switch)) is not None:
        labels |= {"pod": fabric.pods[number], "tier": fabric.tiers[number]}
    behind = [*known.among(*known.wiring.hosts_behind(places))] if known.names else []
    for key in settings.host_labels:
        values = sorted(name.removeprefix(f"{key}=") for name in behind if name.startswith(f"{key}="))
        labels.setdefault(key, TOO_MANY if len(values) > MOST_VALUES else ",".join(values))
    return {name: value for name, value in labels.items() if value}, {
        BEHIND: listed(behind, MOST_VALUES)
    } if behind else {}


class Routing:
    """Adds the routing labels to pages, for one notifier's thread."""

    def __init__(self, settings: Notify, repairs: RepairKeeper | None) -> None:
        self._settings, self._repairs = settings, repairs
        self._held: dict[Key, list[tuple[LabelSet, dict[str, str]]]] = {}
        self._first: dict[Key, LabelSet] = {}  # of the pages that this node has posted, or seen at the peer
        self._stored: set[Key] = set()  # those of them whose labels the ledger is known to have

    def strip(self, held: list[Posted]) -> list[Posted]:
        self._held = defaultdict(list)
        for alert in held:
            labels, annotations = alert["labels"], alert.setdefault("annotations", {})
            added = {*labels.get(ROUTING, "").split(","), ROUTING} - {ALERT_SEQ}  # an earlier release named that too
            taken = {name: labels.pop(name) for name in added if name in labels}
            self._held[key_of(labels)].append(
                (taken, {BEHIND: annotations.pop(BEHIND)} if BEHIND in annotations else {})
            )
        return held

    def dress(self, faults: list[Posted], alerts: AlertState, has_ledger: bool = True) -> list[Posted]:
        """Adds each page's routing labels. If the peer has a page under two sets, both are kept up, and end
        together."""
        lacking = [fault for fault in faults if key_of(fault["labels"]) not in self._held]
        if self._repairs and has_ledger and any(key_of(fault["labels"]) not in self._first for fault in lacking):
            self._repairs.await_labels()
        new = {key_of(fault["labels"]): self._new(fault, alerts) for fault in lacking}
        new = {key: (self._first.get(key, labels), annotations) for key, (labels, annotations) in new.items()}
        with suppress(LedgerUnavailable):  # the page must go out all the same
            if self._repairs and new and has_ledger:
                firsts = self._repairs.first_labels([(dict(key), labels) for key, (labels, _) in new.items()])
                new = {key: (first, new[key][1]) for key, first in zip(new, firsts, strict=True)}
                self._stored |= new.keys()
        self._first |= {key: labels for key, (labels, _) in new.items()}
        return [
            fault | {"labels": labels | fault["labels"], "annotations": annotations | fault.get("annotations", {})}
            for fault in faults
            for labels, annotations in self._held.get(key_of(fault["labels"])) or [new[key_of(fault["labels"])]]
        ]

    def store(self, are_open: set[Key], alerts: AlertState) -> None:
        """Leaves in the ledger the labels of the open pages that went out without it, and forgets those of the alerts
        that this node has forgotten. Raises LedgerUnavailable."""
        self._first |= {key: self._held[key][0][0] for key in (are_open & self._held.keys()) - self._stored}
        if self._repairs and (unstored := [*(are_open & self._first.keys()) - self._stored]):
            firsts = self._repairs.first_labels([(dict(key), self._first[key]) for key in unstored])
            self._first |= zip(unstored, firsts, strict=True)
            self._stored.update(unstored)
        known = {key for key in self._first if key in self._held or raising(dict(key), alerts)}
        self._first, self._stored = {key: self._first[key] for key in known}, self._stored & known

    def _new(self, fault: Posted, alerts: AlertState) -> tuple[dict[str, str], dict[str, str]]:
        labels, annotations = dict[str, str](), dict[str, str]()
        if self._repairs and (claim := raising(fault["labels"], alerts)):
            known = self._repairs.last_labels
            scope, places = scope_of(claim, known.wiring.fabric), exposed_places(claim, known.wiring)
            labels, annotations = routing_of(known, self._settings, claim.switch, scope, places)
        labels = {name: value for name, value in labels.items() if name not in fault["labels"]}
        return labels | {ROUTING: ",".join(sorted(labels))}, annotations
