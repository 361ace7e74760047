"""An alert as Alertmanager's API has it. No I/O."""

import json
from datetime import UTC, datetime
from typing import Any

from hopsight.base.config import Notify

FAULT, BLIND, HEARTBEAT, LOST = "SwitchFault", "HopsightBlind", "HopsightHeartbeat", "HopsightLostWrites"
PAUSED, NOTICE = "HopsightPaused", "HopsightNotice"

FIRING_LIFE_S = 86_400.0  # long, or our being down would read as every switch being clean again
RENEWED_S = 3600.0
OVER_LONG_AGO = "This is over. It may have ended while Alertmanager was away."

Posted = dict[str, Any]
LabelSet = dict[str, str]
Key = frozenset[tuple[str, str]]


def labels_for(settings: Notify, alertname: str, **own: str) -> LabelSet:
    """An alert's labels without empty values, as the peer keeps them."""
    labels = settings.labels | own | {"alertname": alertname, "source": "hopsight"}
    return {name: value for name, value in labels.items() if value}


def key_of(labels: LabelSet) -> Key:
    return frozenset(labels.items())


def named(alertname: str, alerts: list[Posted]) -> list[Posted]:
    return [alert for alert in alerts if alert["labels"]["alertname"] == alertname]


def content(alert: Posted) -> str:
    """All of an alert but its times, as text that can be compared."""
    return json.dumps([alert.get(field) or None for field in ("labels", "annotations", "generatorURL")], sort_keys=True)


def as_resolved(alert: Posted, peer_now: float) -> Posted:
    kept = {field: alert[field] for field in ("labels", "annotations", "generatorURL") if field in alert}
    return kept | {"startsAt": timestamp(min(unix_s(alert["startsAt"]), peer_now)), "endsAt": timestamp(peer_now)}


def as_firing(alert: Posted, peer_now: float) -> Posted:
    """The alert with a whole life ahead of it."""
    return as_resolved(alert, peer_now) | {"endsAt": timestamp(peer_now + FIRING_LIFE_S)}


def lasting(alerts: list[Posted], peer_now: float) -> list[Posted]:
    """Those that need no renewal yet."""
    return [alert for alert in alerts if unix_s(alert["endsAt"]) > peer_now + FIRING_LIFE_S - RENEWED_S]


def timestamp(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def unix_s(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()
