"""Two groups of nodes that reach the ledger but not each other, as with two secrets or a cut between their machines.

Each would get a part of the copies, take the rest for lost, and write alerts. The views in the ledger name the nodes
that their writer reaches, so the smaller group learns of the other from them, and stands aside.
"""

import math
from collections.abc import Collection

from hopsight.base.config import Config
from hopsight.base.records import Publication
from hopsight.cluster.messages import ANALYZER, PROBER, LedgerClient, Peers

POLL_S, FRESH_S = 0.5, 3.0


class Split:
    def __init__(self, config: Config, peers: Peers, ledger_client: LedgerClient) -> None:
        self._config, self._peers, self._ledger_client = config, peers, ledger_client
        self._now = self._read_at = self._seen_at = -math.inf
        self._is_reading, self._theirs = False, set[str]()
        self._last: tuple[int, float] | None = None  # the date of the view that was last read

    def is_outnumbered(self, now: float) -> bool:
        """Whether a larger part of the cluster runs another topology. Call it at every tick. A node that reaches a
        prober and most of the analyzers has no need to look."""
        self._now, analyzers = now, self._peers.live(ANALYZER)
        if 2 * len(analyzers) > len(self._config.analyzers) and self._peers.live(PROBER):
            self._last = None
            return False
        if not self._is_reading and now >= self._read_at + POLL_S:
            self._is_reading = True
            self._ledger_client.ask("read_first_view", then=self._read)
        return now - self._seen_at < FRESH_S and self._outranks_us(self._theirs)

    def _read(self, answer: tuple[Publication, int] | Exception) -> None:
        """Takes the ledger's view. Only one that has come since the last reading shows that its writer is at work."""
        self._is_reading, self._read_at = False, self._now
        if not isinstance(answer, Exception) and (view := answer[0].view):
            is_new = self._last not in (None, (view.after_revision, view.after_s))
            self._last = view.after_revision, view.after_s
            if is_new and self._outranks_us(view.nodes):
                self._theirs, self._seen_at = set(view.nodes), self._now

    def _outranks_us(self, nodes: Collection[str]) -> bool:
        """Whether the group with those nodes ranks above ours. The probers may reach both groups."""
        analyzers, theirs = self._peers.live(ANALYZER), self._rank(nodes)
        ours = self._rank([*analyzers, *self._peers.live(PROBER)])
        return theirs[0] and not any(name in nodes for name in analyzers) and theirs > ours

    def _rank(self, nodes: Collection[str]) -> tuple[bool, int, int, list[str]]:
        analyzers = sorted(name for name in self._config.analyzers if name in nodes)
        probers = sum(name in nodes for name in self._config.probers)
        return bool(analyzers and probers), len(analyzers), probers, analyzers
