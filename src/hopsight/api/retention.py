"""Drops from the ledger the timeline, results of `verify`, loss curves and removed labels that are past their time."""

import threading
from contextlib import suppress

import structlog

from hopsight.base.config import Config
from hopsight.base.records import LONGEST_MAINTENANCE_S
from hopsight.ledger import ages
from hopsight.ledger.alerts.routed import expire_labels
from hopsight.ledger.archive.files import SECONDS_PER_DAY
from hopsight.ledger.etcd.calls import Etcd, LedgerUnavailable
from hopsight.ledger.repairs import verifications
from hopsight.ledger.repairs.labels import REMOVED_KEPT_S, LabelStore
from hopsight.ledger.repairs.timeline import LONGEST_OVERSTAY_S, TimelineStore
from hopsight.ledger.repairs.works import forget_old_works
from hopsight.status.tracker import Tracker

log = structlog.get_logger()


class Retention:
    """Sweeps the ledger from a thread. Any number may run at once. Ages are the ledger's own: see ledger/ages.py."""

    def __init__(self, config: Config, etcd: Etcd, tracker: Tracker, labels: LabelStore) -> None:
        self._etcd, self._tracker, self._labels = etcd, tracker, labels
        self._kept_s = config.archive.retention_days * SECONDS_PER_DAY
        self._stopped = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._run, name="retention", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def sweep(self) -> None:
        """Deletes the records that are past their retention. Raises LedgerUnavailable."""
        ages.leave_mark(self._etcd)
        TimelineStore(self._etcd).expire(self._kept_s)
        verifications.expire(self._etcd, self._kept_s)
        self._labels.expire(self._kept_s + LONGEST_OVERSTAY_S)
        self._tracker.curves.expire(self._etcd, self._tracker.confirmed_alerts().open, self._kept_s)
        forget_old_works(self._etcd)
        expire_labels(self._etcd, self._tracker.confirmed_alerts().open, self._kept_s)
        ages.drop_marks(self._etcd, max(self._kept_s + REMOVED_KEPT_S, LONGEST_MAINTENANCE_S))

    def _run(self) -> None:
        while not self._stopped.wait(ages.MARK_S):
            try:
                with suppress(LedgerUnavailable):  # the tracker reports that
                    self.sweep()
            except Exception:  # nothing is lost by waiting, and the next turn may go well
                log.exception("old records were not dropped")
