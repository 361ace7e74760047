"""The pages on which an Alertmanager and the ledger disagree, since the ledger lacks events.

After a restore the ledger holds alerts as open that may have ended long ago. One of those that the peer lacks is posted
only once the localizer stands by it, and then mostly with a new page: see `repair/restored.py`.
The ledger also lacks alerts whose faults may go on. The peer keeps each of those,
worded as in doubt, until it has fired again, or hopsight has watched its switch for as long as an all-clear takes.

The same time is given to a page that is ahead of the ledger for a reason that this node does not know: another node
has yet to hand it over, or nobody has noted a restore yet.
"""

import math

from hopsight.base.config import Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify.own_health import REPEAT_S
from hopsight.notify.pages import ALERT_SEQ, Pages
from hopsight.notify.posted import Key, Posted, as_firing, key_of, lasting, unix_s
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.wiring import Place
from hopsight.status.tracker import Tracker

KEPT_S = 30.0  # as long as an alert stays open without its loss
IN_DOUBT = "The ledger has lost this alert, and hopsight is checking whether its fault goes on. It said: "


class LostPages:
    """For one notifier's thread. `kept` and `ahead` may raise LedgerUnavailable."""

    def __init__(self, settings: Notify, history: History, tracker: Tracker, repairs: RepairKeeper | None) -> None:
        self._settings, self._history, self._tracker, self._repairs = settings, history, tracker, repairs
        self._borne_out: set[tuple[int, str]] = set()  # restored alerts, each with the ledger's generation
        self._watched_s: dict[str, float] = {}  # for how long each lost alert's switch has been in view
        self._stepped = 0, 0.0  # that loss, and the time, at the last step
        self._ahead_s, self._ahead_at = dict[Key, float](), 0.0  # the same, for the pages that are only ahead

    def kept(self, pages: Pages, now: float) -> set[str]:
        """The switches whose alert at the peer is newer than what the ledger has gone back to."""
        held = [*pages.held.values()]
        if not (loss := pages.alerts.lineage.last_loss or _begun_since(held, pages.alerts.lineage)):
            return set()
        pages, (known, stepped_at) = Pages(self._settings, self._with_past(pages), held), self._stepped
        lost = {alert["labels"].get("switch") for alert in held if _is_lost(pages, alert, loss)}
        if known != loss.id:
            self._watched_s, stepped_at = {}, now
        self._stepped, watched = (loss.id, now), self._watched(lost)
        if watched and self._repairs:
            parts = {Place(page["labels"].get("switch", ""), page["annotations"].get("peer")) for page in held}
            watched -= self._repairs.taken_out(parts, loss)
        is_news = self._tracker.loss or not loss.lost
        for switch in lost if is_news else lost - watched:  # an old loss counts only for what is out of view
            self._watched_s.setdefault(switch, 0.0)
        for switch in watched & self._watched_s.keys():
            self._watched_s[switch] += min(now - stepped_at, REPEAT_S)
        return {switch for switch in lost if self._watched_s.get(switch, math.inf) <= KEPT_S}

    def ahead(self, pages: Pages, now: float) -> set[Key]:
        """The pages whose events the ledger lacks, and which it therefore cannot say to be over yet."""
        alerts = pages.alerts
        found = {key: page for key, page in pages.held.items() if _is_ahead(page, alerts)}
        if loss := alerts.lineage.last_loss:  # `kept` judges those that it may have lost
            found = {key: page for key, page in found.items() if _is_since(page, loss)}
        switches = {key: page["labels"].get("switch", "") for key, page in found.items()}
        if {*switches.values()} - alerts.last.keys() and (alerts.cursor > PAGE or alerts.forgotten_to):
            seqs = self._history.alert_reader.last_seqs()  # also of the alerts that ended long ago
            switches = {key: name for key, name in switches.items() if _seq_of(found[key]) > seqs.get(name, 0)}
        watched, step_s = self._watched({*switches.values()}), min(now - self._ahead_at, REPEAT_S)
        before, self._ahead_at = self._ahead_s, now
        self._ahead_s = {
            key: before[key] + step_s * (switch in watched) if key in before else 0 for key, switch in switches.items()
        }
        return {key for key, watched_s in self._ahead_s.items() if watched_s <= KEPT_S}

    def doubted(self, pages: Pages, kept: set[str]) -> set[str]:
        """The switches of which the peer is told nothing yet. If it holds an alert, it never heard of its end."""
        generation, restored = pages.alerts.lineage.current.id, pages.alerts.restored()
        if not restored:
            return set()
        known = {switch for switch in restored if pages.held_for(pages.alerts.last[switch])}
        standing = restored.intersection(self._tracker.picture().standing) - kept  # that may be said of the lost alert
        known |= standing & self._repairs.restored.keep_their_page(pages.alerts) if self._repairs else standing
        self._borne_out |= {(generation, switch) for switch in known}
        return {switch for switch in restored if (generation, switch) not in self._borne_out}

    def _watched(self, switches: set[str]) -> set[str]:
        picture = self._tracker.picture()
        return set() if picture.blind or not switches else switches.difference(picture.out_of_view)

    def _with_past(self, pages: Pages) -> AlertState:
        """The alerts, with those of the peer's switches that had ended before this node started."""
        alerts = pages.alerts
        if alerts.cursor > PAGE:
            for switch in {alert["labels"].get("switch") for alert in pages.held.values()}.difference(alerts.last):
                alerts = self._history.alert_reader.with_past(alerts, switch)
        return alerts


def renewed(kept: list[Posted], peer_now: float) -> list[Posted]:
    """Renews the kept pages that are due, or do not yet say that they are in doubt. One that lapsed would read as an
    all-clear."""
    sound = {key_of(page["labels"]) for page in lasting(kept, peer_now) if _in_doubt(page) == page["annotations"]}
    due = (page for page in kept if key_of(page["labels"]) not in sound)
    return [as_firing(page, peer_now) | {"annotations": _in_doubt(page)} for page in due]


def _in_doubt(page: Posted) -> dict[str, str]:
    summary = page["annotations"].get("summary", "").removeprefix(IN_DOUBT)
    return {**page["annotations"], "summary": IN_DOUBT + summary}


def _begun_since(held: list[Posted], lineage: Lineage) -> Generation | None:
    """The present generation, if a page is older. It may follow a loss of which no node knows."""
    current = lineage.current
    return current if any(unix_s(page["startsAt"]) < current.id / 1000 for page in held) else None


def _seq_of(page: Posted) -> int:
    """The `seq` of the last event that the page tells of."""
    return int(page["annotations"].get("seq", 0))


def _is_since(page: Posted, loss: Generation) -> bool:
    """Whether the page's alert fired after that loss, or may have."""
    return "unconfirmed" in page["annotations"] or page["labels"].get("after_lost_writes") == str(loss.id)


def _is_ahead(page: Posted, alerts: AlertState) -> bool:
    """Whether the page tells of an event that the ledger does not have. After a restore it may have one under a lower
    `seq`, and that is known by its time."""
    if not (alert := alerts.last.get(page["labels"].get("switch", ""))):
        return _seq_of(page) > 0
    is_raised_since = alert.raised.at > unix_s(page["startsAt"]) - 0.002  # a timestamp has milliseconds
    return _seq_of(page) > alert.last.seq and not is_raised_since


def _is_lost(pages: Pages, held: Posted, loss: Generation) -> bool:
    """Whether the page is of events that the ledger no longer has."""
    alerts, labels = pages.alerts, held["labels"]
    if (switch := labels.get("switch")) not in alerts.last:
        return True
    alert = alerts.last[switch]
    is_claimed_since = alerts.claimed.get(switch, 0) > loss.restored_alerts
    if is_claimed_since or int(labels.get(ALERT_SEQ, alert.fired.seq)) < alert.fired.seq:
        return False
    ahead = _seq_of(held) - alert.last.seq
    if not loss.lost:
        return ahead > 0
    return ahead > 0 or not pages.is_open(labels) if switch in alerts.open else ahead >= 0
