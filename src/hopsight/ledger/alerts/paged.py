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


def raise_paged(ledger: Ledger, alerts: AlertState, reached: Mapping[str, int]) -> dict[str, int]:
    """Returns the record, with no `seq` below those `reached`. Raises LedgerUnavailable, also if the generation in
    which the alerts were read is over."""
    generation = alerts.lineage.current.id
    while True:
        stored, current = ledger.etcd.read(get(keys.PAGED), get(keys.GENERATION))
        if keys.number_held(current) != generation:
            raise LedgerUnavailable("the ledger has just begun a generation")
        before = codec.decode_model(Paged, stored[0].value).seqs if stored else _at_first(ledger, alerts)
        after = before | {switch: seq for switch, seq in reached.items() if seq > before.get(switch, 0)}
        if stored and after == before:
            return after
        unchanged = [written(keys.PAGED, times_written(stored)), in_generation(generation)]
        if ledger.etcd.txn(unchanged, [put(keys.PAGED, codec.encode_model(Paged(seqs=after)))]).succeeded:
            return after


def _at_first(ledger: Ledger, alerts: AlertState) -> dict[str, int]:
    """Nothing is owed for the alerts that ended before there was a record."""
    ended = {switch: last.seq for switch, last in ledger.latest_alerts().items() if last.state == "resolved"}
    known = {switch: alert.last.seq for switch, alert in alerts.last.items()}
    return ended | known | {switch: alerts.last[switch].fired.seq - 1 for switch in alerts.open}
