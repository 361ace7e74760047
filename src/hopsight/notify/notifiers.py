"""The notifiers that a configuration asks for."""

from hopsight.base.config import Config
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.client import Ledger
from hopsight.ledger.history import History
from hopsight.notify.alertmanager import AlertmanagerNotifier
from hopsight.notify.all_clears import Lapse
from hopsight.notify.flights import Flights
from hopsight.notify.notices import NoticeNotifier
from hopsight.notify.notifier import Notifier
from hopsight.notify.owed import Owed
from hopsight.notify.relay import RelayedCaller
from hopsight.notify.webhooks import WebhookNotifier
from hopsight.repair.keeper import RepairKeeper
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.tracker import Tracker


def notifiers_for(
    config: Config,
    node: str,
    ledger: Ledger,
    history: History,
    tracker: Tracker,
    repairs: RepairKeeper,
    stand_in: StandIn,
) -> tuple[list[Notifier], list[Notifier]]:
    """The notifiers for alerts and those for notices, not yet started. Raises BadInput if a secret or a certificate
    cannot be read."""
    settings, for_alerts, for_notices = config.notify, list[Notifier](), list[Notifier]()
    shared = stand_in, Lapse(), repairs.gnmi
    for name, peer in settings.alertmanagers.items():
        owed, caller = Owed(ledger, history.alert_reader, repairs.is_held_back), RelayedCaller(config, node, name)
        for_alerts.append(AlertmanagerNotifier(name, peer, settings, history, tracker, repairs, owed, caller, *shared))
        for_notices.append(NoticeNotifier(name, peer, settings, tracker, repairs, caller, repairs.gnmi))
    for name, hook in settings.webhooks.items():
        deliveries = Deliveries(ledger.etcd)
        for_alerts.append(WebhookNotifier(name, hook, history, deliveries, tracker.lost_alerts, flights=Flights()))
    return for_alerts, for_notices


def troubles_with_notices(for_alerts: list[Notifier], for_notices: list[Notifier]) -> list[str]:
    """A sentence for each Alertmanager that takes alerts, and fails on notices."""
    failing = {(each.kind, each.name) for each in for_alerts if each.trouble}
    troubles = (each.trouble for each in for_notices if (each.kind, each.name) not in failing)
    return [trouble.replace("is not getting alerts", "is not getting notices") for trouble in troubles if trouble]
