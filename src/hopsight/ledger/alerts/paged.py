"""For each switch, the `seq` up to which no page is owed to Alertmanager any longer. One record serves all peers."""

from collections.abc import Mapping

from pydantic import BaseModel

from hopsight.ledger import codec, keys
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import get, put, times_written, written
from hopsight.ledger.rollback import in_generation


class Paged(BaseModel):
    seqs: dict[str, int]
    owed: dict[str, int] = {}  # the `seq` of the last page after that which a node has found ended, and not sent


def raise_paged(ledger: Ledger, alerts: AlertState, reached: Mapping[str, int], owed: Mapping[str, int]) -> Paged:
    """Returns the record, with no `seq` below those given. Raises LedgerUnavailable, also if the generation in
    which the alerts were read is over."""
    generation = alerts.lineage.current.id
    while True:
        stored, current = ledger.etcd.read(get(keys.PAGED), get(keys.GENERATION))
        if keys.number_held(current) != generation:
            raise LedgerUnavailable("the ledger has just begun a generation")
        before = codec.decode_model(Paged, stored[0].value) if stored else Paged(seqs=_at_first(ledger, alerts))
        seqs = before.seqs | _above(reached, before.seqs)
        after = Paged(seqs=seqs, owed=_above(before.owed | _above(owed, before.owed), seqs))
        if stored and after == before:
            return after
        unchanged = [written(keys.PAGED, times_written(stored)), in_generation(generation)]
        if ledger.etcd.txn(unchanged, [put(keys.PAGED, codec.encode_model(after))]).succeeded:
            return after


def _above(seqs: Mapping[str, int], others: Mapping[str, int]) -> dict[str, int]:
    return {switch: seq for switch, seq in seqs.items() if seq > others.get(switch, 0)}


def _at_first(ledger: Ledger, alerts: AlertState) -> dict[str, int]:
    """The first record, in which nothing is owed for the alerts that have already ended."""
    ended = {switch: last.seq for switch, last in ledger.latest_alerts().items() if last.state == "resolved"}
    known = {switch: alert.last.seq for switch, alert in alerts.last.items()}
    return ended | known | {switch: alerts.last[switch].fired.seq - 1 for switch in alerts.open}
