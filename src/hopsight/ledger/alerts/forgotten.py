"""Alert events that were archived, and that the ledger has forgotten since, as it was restored from an older backup."""

from collections.abc import Iterator
from contextlib import closing
from functools import partial

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent
from hopsight.ledger import codec, keys
from hopsight.ledger.archive import alert_files, owners
from hopsight.ledger.archive.files import Archive
from hopsight.ledger.archive.timed_reads import TimedReads
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import get, get_under


def unlisted_events(config: Config, damaged: list[str]) -> Iterator[AlertEvent]:
    """The events in the ledger's own files that it does not list, by position. The feed may have some of them too.

    Adds the names of files that cannot be read to `damaged`. Raises ArchiveUnavailable.
    """
    try:
        with closing(Ledger(config)) as ledger:
            loss, stored = ledger.etcd.read(get(keys.LOST), get_under(keys.ALERTS_FILE))
            listed, owned = (
                {codec.unpack(entry.value)["name"] for entry in stored},
                owners.for_reading(config, ledger.etcd),
            )
            replaces_another = len(owned - {owners.UNSIGNED}) > 1 or owners.has_adopted(ledger.etcd)
        if not (loss or replaces_another):
            return
    except (LedgerUnavailable, BadInput, OSError):  # it is down, or this machine has no certificate for it
        listed, owned = set(), set()
    archive = Archive(config.archive, lambda folder: damaged.append(f"{folder}/*"))
    names, read = (
        TimedReads(alert_files.owners_by_name, 0)(archive),
        TimedReads(partial(alert_files.intact_lines, archive), 0),
    )
    owned = owned or owners.without_ledger(config, names.values())
    for name in (name for name, owner in names.items() if owner in owned and name not in listed):
        if not (lines := read(name)):
            damaged.append(name)
        yield from map(codec.alert_from_json, lines)
