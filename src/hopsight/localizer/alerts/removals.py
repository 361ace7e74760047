"""Which open alerts are of switches that have surely left the topology.

A switch that this node's topology lacks may only be newer than it. A prober that is not live here may be at work on
such a topology, with other localizers. So while one is missing, the ledger must name the topology that this node runs.
"""

from functools import partial

from hopsight.base.controls import Applied
from hopsight.cluster.messages import PROBER, LedgerClient, Peers
from hopsight.topology.fabric import Fabric


class Removals:
    def __init__(self, fabric: Fabric, peers: Peers, ledger_client: LedgerClient) -> None:
        """`ledger_client` is a seat's, which gives the applied topology only if the node runs it."""
        self._fabric, self._peers, self._ledger_client = fabric, peers, ledger_client
        self._is_asking, self._confirmed = False, set[str]()

    def sure_of(self, open_switches: list[str]) -> list[str]:
        """Those of the switches that have been removed. The ledger is asked after their alerts were read, so its answer
        is no older than they are. Each answer counts once."""
        lacking = set(open_switches) - self._fabric.number.keys() - set(self._fabric.left_out)
        confirmed, self._confirmed = lacking & self._confirmed, set()
        if self._peers.live(PROBER) == sorted(self._fabric.prober_names):
            return sorted(lacking)
        if lacking - confirmed and not self._is_asking:
            self._is_asking = True
            self._ledger_client.ask("read_applied", then=partial(self._note_applied, lacking))
        return sorted(confirmed)

    def _note_applied(self, lacking: set[str], applied: Applied | Exception | None) -> None:
        self._is_asking, self._confirmed = False, lacking if isinstance(applied, Applied) else set()
