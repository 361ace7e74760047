"""Puts a localizer's views in the ledger, so that none is ever taken for newer than it is.

Each view names the last revision that its writer had seen, and the ledger refuses it if another view has come since.
So a view that a cut or a pause held up replaces no later one, and a reader can tell its age: see status/coverage.py.
"""

from dataclasses import replace

from hopsight.base.records import Coverage, Publication
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, LedgerClient, Peers

# Chosen: the first two cells have different owners. If every view had every node's counters, each reading of the views
# would cost the square of the fleet.
CELLS_WITH_COUNTERS = 2

Counters = dict[str, float]


class Publisher:
    def __init__(self, peers: Peers, ledger_client: LedgerClient, cell: int = 0) -> None:
        self._peers, self._ledger_client, self._has_counters = peers, ledger_client, cell < CELLS_WITH_COUNTERS
        self._counters: dict[str, Counters] = {}
        self._revision, self._seen_at = 0, 0.0
        self._answer: Publication | None = None  # it waits for a tick's `now`
        self.busy = False

    def hear(self, node: str, counters: Counters) -> None:
        """Keeps a node's counters, unless newer ones are known. Messages may be seconds old, and so older than what
        another localizer has already published."""
        known = self._counters.get(node, {})
        restarted = known.get("started_at") != counters.get("started_at")
        if restarted or counters.get("wakeups", 0) >= known.get("wakeups", 0):
            self._counters[node] = counters

    def nodes(self, own: Counters) -> dict[str, Counters]:
        """Each live node, with its counters if this cell's view is to have them."""
        live = {*self._peers.live(PROBER), *self._peers.live(ANALYZER)}
        nodes = {name: told if self._has_counters else {} for name, told in self._counters.items() if name in live}
        nodes |= {f"{LOCALIZER}/{name}": {} for name in self._peers.live(LOCALIZER)}  # a standby is only alive
        return nodes | {f"{LOCALIZER}/{self._peers.name}": own}

    def publish(self, view: Coverage, now: float) -> None:
        """Writes a view. Call it only when not `busy`."""
        self.busy = True
        dated = replace(view, after_revision=self._revision, after_s=now - self._seen_at)
        self._ledger_client.ask("publish_coverage", dated, then=self._answered)

    def refused_for(self, now: float) -> Coverage | None:
        """If the ledger refused the last view, returns the one that came first, once. Call it at every tick."""
        answer, self._answer = self._answer, None
        if answer is None:
            return None
        self.busy, self._revision, self._seen_at = False, answer.revision, now
        for node, counters in answer.view.nodes.items() if answer.view else ():
            if counters.get("started_at", 0) >= self._counters.get(node, {}).get("started_at", 0):
                self.hear(node, counters)
        return answer.view

    def _answered(self, answer: Publication | Exception) -> None:
        if isinstance(answer, Exception):
            self.busy = False
        else:
            self._answer = answer
