"""Alert events that were archived, and that the ledger has forgotten since, as it was restored from an older backup."""

from collections.abc import Iterator
from contextlib import closing
from functools import partial

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent
from hopsight.ledger import codec, keys
from hopsight.ledger.archive import alert_files
from hopsight.ledger.archive.files import Archive
from hopsight.ledger.archive.timed_reads import TimedReads
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import get, get_under


def unlisted_events(config: Config, damaged: list[str]) -> Iterator[AlertEvent]:
    """Those in the files that the ledger does not list, by position. The feed may have some of them too.

    Adds the names of files that cannot be read to `damaged`. Raises ArchiveUnavailable.
    """
    if (listed := _listed(config)) is None:
        return
    archive = Archive(config.archive, lambda folder: damaged.append(f"{folder}/*"))
    names, read = (
        TimedReads(alert_files.names_in, 0)(archive),
        TimedReads(partial(alert_files.intact_lines, archive), 0),
    )
    for name in (name for name in names if name not in listed):
        if not (lines := read(name)):
            damaged.append(name)
        yield from map(codec.alert_from_json, lines)


def _listed(config: Config) -> set[str] | None:
    """None if the ledger has never lost a write. Empty if it is down, or this machine has no certificate for it."""
    try:
        with closing(Ledger(config)) as ledger:
            loss, listed = ledger.etcd.read(get(keys.LOST), get_under(keys.ALERTS_FILE))
            return {codec.unpack(entry.value)["name"] for entry in listed} if loss else None
    except (LedgerUnavailable, BadInput, OSError):
        return set()
