"""The operators' controls on probing, and the log of their changes.

A prober commits each batch on condition that the controls are still those by which it planned. So it learns of a change
at its next commit, and one that is cut off has nothing left to send after SEND_WITHIN_S: see journal/controls.md.
"""

import secrets
from collections.abc import Sequence

from hopsight.base.controls import Change, Controls
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, Message, get, get_under, holds, put, written

CHANGES_SHOWN = 50


def unchanged(stamp: str) -> Message:
    return holds(keys.CONTROLS_STAMP, keys.with_checksum(stamp.encode())) if stamp else written(keys.CONTROLS_STAMP, 0)


def decode(stored: Sequence[Message]) -> Controls:
    return codec.decode_model(Controls, stored[0].value) if stored else Controls()


class ControlStore:
    """Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd, self._last = etcd, Controls()

    def read(self) -> Controls:
        """The same object for as long as nothing changes."""
        known = self._last
        if not (reply := self._etcd.txn([unchanged(known.stamp)], (), [get(keys.CONTROLS)])).succeeded:
            self._last = known = decode(reply.responses[0].response_range.kvs)
        return known

    def last_changes(self, controls: Controls) -> list[Change]:
        """Those that led to these controls, the newest first."""
        first, end = (keys.numbered(keys.CONTROLS_LOG, max(0, controls.changes + 1 - n)) for n in (CHANGES_SHOWN, 0))
        return [codec.decode_model(Change, entry.value) for entry in self._etcd.read(get(first, range_end=end))[0]][
            ::-1
        ]

    def change(self, change: Change, since: int) -> Controls | None:
        """None if one that bears on it was made after the revision `since`. That stands: this request may have waited
        at a paused node, while its client went on at another."""
        deadline = self._etcd.deadline()
        while True:
            stored, later = self._etcd.read(
                get(keys.CONTROLS), get_under(keys.CONTROLS_LOG, min_mod_revision=since + 1)
            )
            if (after := (before := decode(stored)).after(change)) == before:
                return before
            if any(change.bears_on(codec.decode_model(Change, entry.value)) for entry in later):
                return None
            after = after.model_copy(update={"changes": before.changes + 1, "stamp": secrets.token_hex(8)})
            writes = [
                put(keys.CONTROLS, codec.encode_model(after)),
                put(keys.CONTROLS_STAMP, keys.with_checksum(after.stamp.encode())),
                put(keys.numbered(keys.CONTROLS_LOG, after.changes), codec.encode_model(change)),
            ]
            if self._etcd.txn([unchanged(before.stamp)], [*writes, deadline]).succeeded:
                return after
