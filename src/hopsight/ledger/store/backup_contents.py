"""What an operator should know of a backup: the rules and topology that it would bring back, and what it lacks."""

from pathlib import Path
from typing import NamedTuple

from hopsight.base.controls import Applied, Controls
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts import packed
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.store import database


class BackupContents(NamedTuple):
    controls: Controls
    applied: Applied | None
    missing_events: int  # of old alerts, which release 0.2.0 left in the archive alone


def contents_of(file: Path) -> BackupContents:
    """Raises database.Unreadable, or LedgerUnavailable for a damaged record."""
    wanted, live = (keys.CONTROLS, keys.APPLIED), dict[bytes, bytes]()
    for _, entry, is_deleted in database.changes(file):
        if is_deleted:
            live.pop(entry.key, None)
        elif entry.key in wanted or entry.key.startswith((keys.ALERTS_FILE, keys.ALERTS_PACK)):
            live[entry.key] = entry.value if entry.key in wanted else b""
    return BackupContents(
        codec.decode_model(Controls, live[keys.CONTROLS]) if keys.CONTROLS in live else Controls(),
        codec.decode_model(Applied, live[keys.APPLIED]) if keys.APPLIED in live else None,
        PAGE * len(packed.pages_without_packs(live)),
    )
