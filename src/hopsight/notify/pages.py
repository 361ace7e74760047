"""Which of an Alertmanager's alerts stand for which of the ledger's. No I/O.

To Alertmanager an alert is its labels, and it tells the pager only of labels that are new. So each page has its own:
`alert_seq` is the `seq` of the alert's firing, `page` counts its growths, and `after_lost_writes` tells apart a `seq`
that the ledger has used again. Whatever the peer has missed, it then cannot take one page for another.
"""

from collections.abc import Iterator, Sequence

from hopsight.base.config import Notify
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.notify.posted import FAULT, LabelSet, Posted, key_of, labels_for, named
from hopsight.status.wording import describe_congestion, describe_event, describe_fault, describe_growth

ALERT_SEQ = "alert_seq"
OWN_LABELS = "severity", "switch", ALERT_SEQ, "page", "after_lost_writes"
PROBES_LISTED = 10
UNCONFIRMED = "Unconfirmed, since the ledger is away"
SENT_LATE = "Sent late, and over since: "


class Pages:
    """The ledger's alerts beside what one reading found at the peer."""

    def __init__(self, settings: Notify, alerts: AlertState, held: list[Posted]) -> None:
        self._settings, self.alerts = settings, alerts
        self.held = {key_of(page["labels"]): page for page in named(FAULT, held)}
        self.unreplaced: set[str] = set()  # switches whose last page is held back, so that the one before it stands

    def last_of(self, alert: Alert) -> LabelSet:
        """The labels of an alert's last page."""
        return self._labels(alert, alert.claim)

    def held_for(self, alert: Alert) -> Posted | None:
        """An alert's last page, if the peer has that."""
        return self.held.get(key_of(self.last_of(alert)))

    def is_open(self, labels: LabelSet, *ignored: str) -> bool:
        """Whether the labels are of an open alert's last page, or of an earlier page that nothing has replaced.
        A page replaces those of another severity."""
        if (switch := labels.get("switch")) not in self.alerts.open:
            return False
        alert, ignored = self.alerts.last[switch], ("page", *ignored)
        ignored += ("severity",) * (switch in self.unreplaced)
        pages = ["", *map(str, range(1, alert.claim.page + 1))]
        is_same_alert = _without(labels, *ignored) == _without(self._labels(alert, alert.claim), *ignored)
        return is_same_alert and labels.get("page", "") in pages

    def forgotten(self) -> Iterator[tuple[str, int]]:
        """The switch and `alert_seq` of each page that is older than all of its switch's alerts in memory."""
        for labels in map(dict, self.held):
            known, seq = self.alerts.alerts_of(switch := labels.get("switch", "")), labels.get(ALERT_SEQ, "")
            if seq.isdecimal() and not (known and known[-1].fired.seq <= int(seq)):
                yield switch, int(seq)

    def has_open_twin(self, labels: LabelSet) -> bool:
        """Whether a route that does not group by `alert_seq` puts it in one incident with an open page."""
        return self.is_open(labels, ALERT_SEQ)

    def ended(self, alert: Alert) -> Iterator[LabelSet]:
        """Each of the alert's pages that is over, whether or not the peer holds it."""
        claims = {(event.page, event.severity): event for event in alert.events if event.state in CLAIMS}
        return (labels for claim in claims.values() if not self.is_open(labels := self._labels(alert, claim)))

    def _labels(self, alert: Alert, claim: AlertEvent) -> LabelSet:
        own = claim.severity, claim.switch, alert.fired.seq, claim.page, self.alerts.loss_before(claim.switch)
        values = {name: str(value or "") for name, value in zip(OWN_LABELS, own, strict=True)}
        return labels_for(self._settings, FAULT, **values)


def raising(labels: LabelSet, alerts: AlertState) -> AlertEvent | None:
    """The event with which that page began."""
    for alert in alerts.alerts_of(labels.get("switch", "")):
        if str(alert.fired.seq) == labels.get(ALERT_SEQ):
            page = labels.get("page", "0"), labels["severity"]
            return next((event for event in alert.events if (str(event.page), event.severity) == page), None)
    return None


def annotations_of(
    alert: Alert, mitigated: str | None, narrowed: AlertEvent | None = None, readings: Sequence[str] = ()
) -> dict[str, str]:
    """The last two are by the switches' own state: its claim with fewer causes, and what their ports show."""
    claim, acknowledgement = narrowed or alert.claim, alert.acknowledgement
    values = {
        "summary": describe_fault(claim),
        **claim.model_dump(
            include={"kind", "direction", "chip", "peer", "interface", "servers_affected", "traffic_class"}
        ),
        "causes": claim.either and " ".join(dict.fromkeys(cause.kind for cause in claim.either.causes)),
        "suspects": " ".join(alert.claim.suspects) if claim.is_of_group else None,
        "grew": describe_growth(alert.raised),
        "congestion": describe_congestion(claim),
        "mitigated": mitigated,
        "switches_say": "; ".join(readings),
        "seq": alert.last.seq,
        "probes": " ".join(evidence.probe_id for evidence in alert.evidenced.evidence[:PROBES_LISTED]),
        "acknowledged": describe_event(acknowledgement) if acknowledgement else None,
    }
    return {name: str(value) for name, value in values.items() if value not in (None, "")}


def as_late(page: Posted) -> Posted:
    """Marks the page of an alert that ended before any peer had it as sent late."""
    return page | {"annotations": page["annotations"] | {"summary": SENT_LATE + page["annotations"]["summary"]}}


def as_unconfirmed(page: Posted, alert: Alert) -> Posted:
    summary = f"{UNCONFIRMED}{', and over since' * (alert.state == 'resolved')}: {page['annotations']['summary']}"
    return page | {"annotations": page["annotations"] | {"summary": summary, "unconfirmed": "true"}}


def _without(labels: LabelSet, *names: str) -> LabelSet:
    return {name: value for name, value in labels.items() if name not in names}
