"""What a full or slow disk means for its store and for probing, from the guards' reports. No I/O.

The ledger needs only a majority, so one sick store costs nothing: it gives up the lead, or leaves the quorum.
"""

from collections.abc import Iterable

from hopsight.ledger.store.rules import Report, Reports, heard, majority
from hopsight.ledger.store.wal import LOG_BYTES

FULL_MB = LOG_BYTES // 2 >> 20  # derived: with less, etcd cannot reserve its next log file, and exits
WARNED_TIMES = 4  # chosen: times `archive.min_free_mb`, under which a disk is called low
SLOW_SYNC_MS = 50  # chosen: five times what etcd's makers ask for
CONTRAST = 3  # how much faster a disk must be, for its store to be given the lead


def must_leave(reports: Reports, me: str) -> bool:
    """Whether the serving store `me` is out of room, and a majority that has room can go on without it."""
    stores = heard(reports)
    with_room = sum(report.is_up and report.free_mb >= FULL_MB for report in stores.values())
    return stores[me].free_mb < FULL_MB and with_room >= majority(reports)


def has_room_to_join(free_bytes: int, database_bytes: int) -> bool:
    """`free_bytes` includes what the store's old copy takes. The margin keeps it from leaving again at once."""
    return free_bytes >= database_bytes + LOG_BYTES + (2 * FULL_MB << 20)


def why_probing_stops(reports: Reports, min_free_mb: int) -> str | None:
    """The reason to stop probing, if every majority has a store that is short of disk. One that is down is not known to
    be."""
    short = [name for name, report in heard(reports).items() if report.free_mb < min_free_mb]
    if len(reports) - len(short) >= majority(reports):
        return None
    return f"less than {min_free_mb} MB of disk is free on {', '.join(short)}"


def better_leader(reports: Reports, me: str) -> str | None:
    """A store that is up and has a far faster disk than the leader `me`, if the leader's is slow."""
    stores = heard(reports)
    others = {name: report.sync_ms for name, report in stores.items() if report.is_up and report.sync_ms}
    best = min(others, key=others.__getitem__, default=me)
    return best if stores[me].sync_ms >= max(SLOW_SYNC_MS, CONTRAST * stores[best].sync_ms) else None


def disk_troubles(reports: Reports, min_free_mb: int, hung: Iterable[str] = ()) -> list[str]:
    """A sentence for each store whose disk needs a person, now or soon."""
    sentences = (_disk_trouble(name, report, min_free_mb) for name, report in heard(reports).items())
    hanging = (f"{name} is running, but its disk hangs, so it counts as down; repair or replace that" for name in hung)
    return [*hanging, *filter(None, sentences)]


def _disk_trouble(name: str, report: Report, min_free_mb: int) -> str | None:
    if report.lacks_room:
        return f"{name} has left the quorum, since its disk is full; make room, and it rejoins by itself"
    if report.free_mb < max(WARNED_TIMES * min_free_mb, FULL_MB):
        return f"{name} has only {report.free_mb} MB of disk free; make room"
    if report.sync_ms >= SLOW_SYNC_MS:
        return f"{name} has a slow disk: an fsync takes {round(report.sync_ms, -1):.0f} ms"
    return None
