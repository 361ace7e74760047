"""Which of a scenario's events an alert is about."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.either import is_total
from hopsight_lab.checks.limits import CRITICAL_RATE, QUIET_RATE
from hopsight_lab.record.record import Alert, Episode, Fault, Record


def names(alert: Alert, episode: Episode[Any]) -> bool:
    """Whether the alert names this fault. A bad link may be named from its sound end, with the faulty end as the peer.
    Congestion and a fault may not be taken for each other."""
    if episode.spec.kind == "congestion":
        return alert.kind == "congestion" and alert.switch in episode.switches and episode.spec.rate > QUIET_RATE
    if alert.is_of_group:
        return episode.spec.switch in alert.suspects and is_total(episode)
    named = alert.peer if alert.switch == episode.peer else alert.switch
    return alert.kind != "congestion" and named == episode.spec.switch


def must_page(episode: Episode[Any]) -> bool:
    return episode.spec.kind != "congestion" and episode.spec.rate >= CRITICAL_RATE and not episode.on_host_port


def tells(alert: Alert | None, episode: Episode[Any]) -> bool:
    """Whether it names the event, at the severity that is due."""
    return alert is not None and names(alert, episode) and (alert.severity == "critical" or not must_page(episode))


def steps(record: Record, fault: Fault) -> Iterator[tuple[Alert, Alert]]:
    """Each alert event at either end of the fault, after the one that it follows, while that end is in the topology."""
    pairs = (pair for end in sorted(fault.ends) for pair in pairwise(record.history_of(end)))
    return ((before, after) for before, after in pairs if not record.has_left_topology(after))


def causes_of(record: Record, alert: Alert) -> list[Episode[Any]]:
    """The events that make an alert true. One that is long over accounts only for an update that is no news."""
    begun = [episode for episode in record.alertable if episode.start <= alert.seen_at and names(alert, episode)]
    if not _is_news(record, alert):
        return begun
    downtime = Downtime(record)
    return [episode for episode in begun if alert.seen_at <= downtime.news_until(episode.end)]


def _is_news(record: Record, alert: Alert) -> bool:
    """Whether it could send somebody to a switch: it fires, begins to page, or names something else."""
    before = next((a for a in reversed(record.history_of(alert.switch)) if a.is_claim and a.seq < alert.seq), None)
    if alert.state == "firing" or before is None:
        return True
    return alert.part != before.part or (alert.severity == "critical" and before.severity != "critical")
