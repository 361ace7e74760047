"""A ledger that has gone back: it was restored, or every disk that held its last writes was lost.

That can happen only while the stores have no quorum, and they put a new value in `keys.RECOVERED` before they serve
again. If that put has a revision which a client had already seen, the writes from there on are gone.
"""

import time

import structlog

from hopsight.ledger import keys
from hopsight.ledger.etcd import Etcd, delete, delete_under, found, get, put, times_written, written
from hopsight.records import LostWrites

LOSS_SKIPS_EPOCHS = 256  # lost writes may have included some; each prober takes one when it starts

log = structlog.get_logger()


def note_loss(etcd: Etcd, loss: LostWrites, skip_epochs: int = LOSS_SKIPS_EPOCHS, last_epoch_at_least: int = 0) -> int:
    """Returns the last epoch that will never be given. Raises LedgerUnavailable.

    The ledger may have forgotten epochs, and so probe IDs. It cannot know how far each prober had got in its epoch,
    so all must take a new one. Its view of coverage is old, and must not pass for the present.
    """
    counter, skipped, noted = etcd.read(get(keys.EPOCH_COUNTER), get(keys.EPOCHS_SKIPPED), get(keys.LOST))
    last = max(times_written(counter) + keys.number_held(skipped), last_epoch_at_least) + skip_epochs
    changes = [
        put(keys.EPOCHS_SKIPPED, keys.digits(last - times_written(counter))),
        delete_under(keys.FENCE),
        delete(keys.COVERAGE),
        put(keys.LOST, loss.model_copy(update={"at": time.time()}).model_dump_json().encode()),
    ]
    etcd.txn([written(keys.LOST, times_written(noted))], changes)
    return last


class Rollbacks:
    """Watches for them. For one thread."""

    def __init__(self, etcd: Etcd) -> None:
        self.loss: LostWrites | None = None  # the last that anyone has noted in the ledger
        self._etcd = etcd
        self._recovery, self._revision = b"", 0

    def check(self) -> bool:
        """Whether the stores have recovered since the last check, so that what was read before may no longer be true.

        Notes a loss that the stores could not know of. Raises LedgerUnavailable.
        """
        reply = self._etcd.txn((), [get(keys.RECOVERED), get(keys.LOST)])
        recovered, noted = found(reply)
        loss = LostWrites.model_validate_json(noted[0].value) if noted else None
        recovery, revision = (recovered[0].value, recovered[0].mod_revision) if recovered else (b"", 0)
        is_new = self._revision > 0 and recovery != self._recovery
        if is_new and revision <= self._revision and (loss == self.loss or not loss):
            lost = self._revision + 1 - revision
            text = f"the stores have lost at least {lost} confirmed writes: every disk that held them is empty or old"
            log.error(text)
            note_loss(self._etcd, LostWrites(text=text))
            return self.check()
        self.loss, self._recovery, self._revision = loss, recovery, reply.header.revision
        return is_new
