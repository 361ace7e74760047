"""Moves old pages of the alert feed from etcd to the archive, oldest first. Any number of movers may run at once.

1. Write the whole page as a file, and read it back.
2. Keep a compressed copy in the ledger, for its backups, and list the file there.
3. Delete the events of the alerts that had ended by the page's end, from this page and from earlier ones.

So an open alert never leaves etcd, and neither a page nor a node's start ever waits for the archive.
"""

import random
import time
from collections.abc import Iterator
from itertools import chain, groupby

import structlog

from hopsight.ledger import codec, keys
from hopsight.ledger.alerts import packed
from hopsight.ledger.alerts.summaries import PAGE, between, decode_open
from hopsight.ledger.archive.alert_files import AlertFiles, AlertHole
from hopsight.ledger.etcd.calls import (
    MAX_TXN_OPS,
    Etcd,
    Message,
    delete_range,
    get,
    get_under,
    holds,
    put,
    times_written,
    written,
)
from hopsight.ledger.rollback import in_generation

KEPT_S = 86_400.0  # chosen: far longer than any receiver is reminded of an alert that has ended
KEPT_PAGES = 2  # derived: a node that starts reads the last full page, and the open alerts at its start
LOOK_S = 60.0  # chosen: between two looks for pages of which the ledger has no copy
WORK_S = 2.0  # chosen: at a time, so that outcomes are archived in between


log = structlog.get_logger()


class AlertMover:
    def __init__(self, etcd: Etcd, files: AlertFiles) -> None:
        self._etcd, self._files, self._look_at = etcd, files, 0.0
        self.holes: dict[int, str] = {}  # by a page's end, a sentence for each that has no copy left; replaced whole

    def step(self) -> None:
        """Compacts an etcd that has only hopsight's keys, when that is due. Raises LedgerUnavailable."""
        stop_at = time.monotonic() + WORK_S
        while self._move_page() and time.monotonic() < stop_at:
            pass
        if time.monotonic() >= self._look_at:
            self._pack_filed_pages(time.monotonic() + WORK_S)
        while self._mend_a_file() and time.monotonic() < stop_at:
            pass

    def _mend_a_file(self) -> bool:
        """Reads one at random, and if it is missing or damaged, writes it again from the ledger's copy."""
        pages = keys.number_held(*self._etcd.read(get(keys.ALERTS_MOVED))) // PAGE
        end = PAGE * random.randint(1, max(pages, 1))
        (listed,) = self._etcd.read(get(keys.numbered(keys.ALERTS_FILE, end)))
        if not listed or self._files.is_intact(name := codec.unpack(listed[0].value)["name"]):
            return False
        if len(lines := packed.lines_in(*self._etcd.read(packed.read_of(end - PAGE + 1, end)))) < PAGE:
            return False
        self._files.write(end - PAGE + 1, list(lines.values()), name)
        log.warning("a file of old alerts was missing or damaged, and has been written again", file=name)
        return True

    def _pack_filed_pages(self, stop_at: float) -> None:
        """Copies archived pages of alerts back into the ledger. Release 0.2.0 kept no copy of the pages that it
        moved."""
        generation, listed, packs = self._etcd.read(
            get(keys.GENERATION), get_under(keys.ALERTS_FILE), get_under(keys.ALERTS_PACK, keys_only=True)
        )
        listings = {keys.number_in(entry.key): entry for entry in listed}
        ends = packed.pages_without_packs(entry.key for entry in (*listed, *packs))
        self.holes = {end: hole for end, hole in self.holes.items() if end in ends}
        for end in random.sample(ends, len(ends)):  # or lost files could take all the time at every step
            if time.monotonic() > stop_at:
                return
            try:
                lines = self._files.read(codec.unpack(listings[end].value)["name"])
            except AlertHole as hole:
                self.holes = self.holes | {end: str(hole)}
                continue
            unchanged = [in_generation(keys.number_held(generation)), holds(listings[end].key, listings[end].value)]
            self._write_each(unchanged, packed.writes_of(end - PAGE, lines))
        self._look_at = time.monotonic() + (0 if ends else LOOK_S)

    def _write_each(self, unchanged: list[Message], writes: list[Message]) -> bool:
        return all(self._etcd.txn(unchanged, [write]).succeeded for write in writes)

    def _move_page(self) -> bool:
        """Moves the oldest page. False if none is due, or another mover was first."""
        moved, counter = self._etcd.read(get(keys.ALERTS_MOVED), get(keys.ALERT_COUNTER))
        end = (start := keys.number_held(moved)) + PAGE
        if end + KEPT_PAGES * PAGE > times_written(counter):
            return False
        later_key = keys.numbered(keys.ALERT, end + 1)
        (later,) = self._etcd.read(get(later_key))
        if not later or time.time() - codec.decode_alert(later[0].value).at < KEPT_S:
            return False
        prefixes = keys.ALERTS_OPEN, keys.ALERTS_INDEX, keys.ALERTS_FILE
        events, open_before, open_after, index, listed, generation, floor = self._etcd.read(
            between(keys.ALERT, start, end),
            get(keys.numbered(keys.ALERTS_OPEN, start)),
            *(get(keys.numbered(prefix, end)) for prefix in prefixes),
            *map(get, (keys.GENERATION, keys.ALERTS_MOVED)),
        )
        if not (open_after and index and keys.number_held(floor) == start):  # its summary is still to be written
            return False
        # The event after the page fences a late write: it goes with the next page, and changes if the ledger goes back.
        unchanged = [in_generation(keys.number_held(generation)), holds(later_key, later[0].value)]
        if len(events) == PAGE:
            name = self._files.write(start + 1, lines := [codec.json_of(event.value) for event in events])
            listing = put(keys.numbered(keys.ALERTS_FILE, end), codec.pack(name=name))
            if not self._write_each(unchanged, [*packed.writes_of(start, lines), listing]):
                return False
        elif not listed:
            return False
        ended = {*range(start + 1, end + 1), *_positions(open_before)}.difference(_positions(open_after))
        writes = [*_deletions(sorted(ended)), put(keys.ALERTS_MOVED, keys.checked_digits(end))]
        unchanged.append(holds(keys.ALERTS_MOVED, floor[0].value) if floor else written(keys.ALERTS_MOVED, 0))
        parts = (writes[at : at + MAX_TXN_OPS] for at in range(0, len(writes), MAX_TXN_OPS))
        return all(self._etcd.txn(unchanged, part).succeeded for part in parts)


def _positions(summary: Message) -> Iterator[int]:
    return chain.from_iterable(decode_open(summary[0].value).values() if summary else ())


def _deletions(positions: list[int]) -> Iterator[Message]:
    """A deletion for each stretch of those positions."""
    for _, stretch in groupby(enumerate(positions), lambda pair: pair[1] - pair[0]):
        within = [position for _, position in stretch]
        yield delete_range(keys.numbered(keys.ALERT, within[0]), keys.numbered(keys.ALERT, within[-1] + 1))
