"""When the certificates of the other nodes end. Each tells of those that it started with."""

import threading
from collections.abc import Mapping
from contextlib import suppress

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger.store.advice import ask_about_certificates
from hopsight.security.expiry import ENDS_COUNTER
from hopsight.status.tracker import Tracker

LOOK_S = 2.0  # chosen: so that a renewed node soon drops out of the warning


class CertificateWatch:
    """Adds them to the tracker's `expiry_times`, as NODE:tls."""

    def __init__(self, config: Config, tracker: Tracker) -> None:
        self._config, self._tracker, self._stopped = config, tracker, threading.Event()
        self._own, self._of_nodes = dict(tracker.expiry_times), dict[str, float]()

    def start(self) -> None:
        if self._config.security.tls:
            threading.Thread(target=self._run, name="certificates", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def look(self, nodes: Mapping[str, Mapping[str, float]], of_stores: Mapping[str, float]) -> None:
        """A node that has stopped reporting keeps its last word while the configuration lists it, since the end of its
        certificate may be why."""
        listed = {*self._config.probers, *self._config.analyzers}
        self._of_nodes = {node: at for node, at in self._of_nodes.items() if node in listed}
        self._of_nodes |= {node: told[ENDS_COUNTER] for node, told in nodes.items() if told.get(ENDS_COUNTER)}
        others = {f"{node}:tls": at for node, at in (self._of_nodes | dict(of_stores)).items()}
        self._tracker.expiry_times = self._own | others

    def _run(self) -> None:
        while not self._stopped.wait(LOOK_S):
            with suppress(BadInput):  # our key and certificate may be half renewed
                self.look(self._tracker.picture().nodes, ask_about_certificates(self._config))
