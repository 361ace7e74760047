"""The couriers that a configuration asks for."""

from hopsight.config import Notify
from hopsight.console.notify.alertmanager import AlertmanagerCourier
from hopsight.console.notify.courier import Courier
from hopsight.console.notify.webhooks import WebhookCourier
from hopsight.console.tracker import Tracker
from hopsight.ledger.client import Ledger
from hopsight.ledger.deliveries import Deliveries
from hopsight.ledger.history import History


def couriers_for(settings: Notify, ledger: Ledger, history: History, tracker: Tracker) -> list[Courier]:
    """Not yet started. Raises BadInput if a secret or a certificate cannot be read."""
    deliveries = Deliveries(ledger.etcd)
    return [
        *(AlertmanagerCourier(name, peer, settings, history, tracker) for name, peer in settings.alertmanagers.items()),
        *(
            WebhookCourier(name, hook, history, deliveries, tracker.lost_alerts)
            for name, hook in settings.webhooks.items()
        ),
    ]
