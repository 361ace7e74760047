"""Saving the last entries of a log whose store is damaged, and which goes further than any sound one.

They were confirmed if one of the other disks is an old copy, and nothing shows whether it is. No etcd can start
there to send them, so the guards do as Raft would: a sound store is given all that follows the last entry that the
two logs share. Logs that share an entry are the same up to it, so its log is then the damaged store's.
"""

from collections.abc import Sequence
from typing import Any

from hopsight.ledger.store import wal
from hopsight.ledger.store.disks import Copy
from hopsight.ledger.store.wal import Entry, LogEnd

MOST_TERMS = 200  # which fit in a question. Logs part only in entries that were never committed


def ends_of_terms(copy: Copy) -> list[LogEnd]:
    """The last entry of each. One leader wrote a term, so whoever has that one has those before it."""
    return list({entry.term: entry.position for entry in wal.last_entries(copy.path)}.items())[-MOST_TERMS:]


def entries_lacking(copy: Copy, end: LogEnd, ends_of_theirs: Sequence[LogEnd]) -> list[Entry]:
    """Our entries up to `end` that they lack; none if one is damaged, or the log no longer reaches back to theirs."""
    theirs, entries = dict(ends_of_theirs), [entry for entry in wal.last_entries(copy.path) if entry.position <= end[1]]
    shared = [at for at, entry in enumerate(entries) if entry.position <= theirs.get(entry.term, -1)]
    lacking = entries[shared[-1] + 1 :] if shared and entries[-1][:2] == end else []
    return lacking if all(entry.record for entry in lacking) else []


def take(copy: Copy, answer: Sequence[Sequence[Any]]) -> bool:
    """Appends the entries. False if there are none, or they would overrule what this store knows to be committed."""
    entries = [Entry(*entry) for entry in answer]
    if not entries or entries[0].position <= copy.log.committed:
        return False
    wal.append(copy.path, entries)
    return True
