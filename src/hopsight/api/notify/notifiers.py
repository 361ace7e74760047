"""The notifiers that a configuration asks for."""

from hopsight.api.notify.alertmanager import AlertmanagerNotifier
from hopsight.api.notify.flights import Flights
from hopsight.api.notify.notifier import Notifier
from hopsight.api.notify.owed import Owed
from hopsight.api.notify.webhooks import WebhookNotifier
from hopsight.api.repair.keeper import RepairKeeper
from hopsight.api.tracker import Tracker
from hopsight.base.config import Notify
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.client import Ledger
from hopsight.ledger.history import History


def notifiers_for(
    settings: Notify, ledger: Ledger, history: History, tracker: Tracker, repairs: RepairKeeper
) -> list[Notifier]:
    """Not yet started. Raises BadInput if a secret or a certificate cannot be read."""
    deliveries = Deliveries(ledger.etcd)
    return [
        *(
            AlertmanagerNotifier(
                name,
                peer,
                settings,
                history,
                tracker,
                repairs,
                Owed(ledger, history.alert_reader, repairs.is_held_back),
            )
            for name, peer in settings.alertmanagers.items()
        ),
        *(
            WebhookNotifier(name, hook, history, deliveries, tracker.lost_alerts, flights=Flights())
            for name, hook in settings.webhooks.items()
        ),
    ]
