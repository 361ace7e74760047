"""Whose ledger an etcd of the operator's own holds. Two clusters may be given the same etcd by mistake.

The ledger has a *mark* for each secret that its cluster has had, and a client with another secret makes no call on it.
After a change of secret, an api node whose folder knows the ledger adds the new mark. journal/cluster-mark.md has the
reasons.
"""

import hmac
import math
import time
from contextlib import closing, suppress
from pathlib import Path

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import (
    Etcd,
    LedgerUnavailable,
    Message,
    end_of,
    found,
    get,
    get_under,
    put,
    rpc,
    written,
)
from hopsight.ledger.etcd.channels import Credentials, credentials
from hopsight.ledger.kept_number import read_number

OWN_FOR_S = 5.0  # chosen: then it looks again, which takes no commit, since the etcd may be emptied or replaced
FOREIGN_FOR_S = 0.5  # chosen: how soon a node with a new secret gets in, once an api node has added that
AT_WORK_S = 3.0  # derived: each api node and each prober writes every second
FOREIGN = (
    "etcd holds the ledger of a cluster with another secret: give each cluster an etcd of its own. If only the secret "
    "is new, first start an api node that has its old state_dir; if none has, run `hopsight note-restore`"
)


class ForeignLedger(LedgerUnavailable):
    """It is another cluster's. Nothing was read or written."""


def mark_of(config: Config) -> bytes:
    """The key of this cluster's mark, which does not give the secret away. Raises BadInput."""
    return keys.named(keys.CLUSTER_MARK, hmac.new(config.secret(), b"ledger's mark", "sha256").hexdigest()[:32])


class MarkedEtcd(Etcd):
    """A client whose calls raise ForeignLedger on another cluster's ledger."""

    def __init__(self, config: Config, tls: Credentials, founding: Path | None = None) -> None:
        """Only an api node leaves a mark. It has its ledger's first generation in `founding`, by which it still gets in
        once a wrong secret has been corrected."""
        super().__init__(config.etcd_endpoints, tls)
        self._mark, self._founding = b"", founding
        with suppress(BadInput):  # a command may run on a machine that lacks the secret
            self._mark = mark_of(config)
        self._finding = True, -math.inf  # whether it is our own, and until when that holds

    def call(self, method: str, request: Message) -> Message:
        self.refuse_if_foreign()
        return super().call(method, request)

    def refuse_if_foreign(self) -> None:
        """Raises ForeignLedger, or another LedgerUnavailable if it cannot tell."""
        is_own, until = self._finding
        if self._mark and time.monotonic() >= until:
            seen = super().call("KV/Range", rpc.RangeRequest(key=self._mark, serializable=True)).kvs
            is_own = bool(seen) or self._may_mark()
            self._finding = is_own, time.monotonic() + (OWN_FOR_S if is_own else FOREIGN_FOR_S)
        if not is_own:
            raise ForeignLedger(FOREIGN)

    def _may_mark(self) -> bool:
        """Whether the ledger is ours, or nobody's. An api node then leaves our mark on it."""
        unmarked = written(keys.CLUSTER_MARK, 0)
        unmarked.range_end = end_of(keys.CLUSTER_MARK)
        marking = [put(self._mark)] * bool(self._founding)
        proofs = [get(self._mark), get(keys.numbered(keys.LINEAGE, read_number(self._founding)))]
        reply = super().call("KV/Txn", rpc.TxnRequest(compare=[unmarked], success=marking, failure=proofs))
        if reply.succeeded:
            return True
        has_mark, knows_ledger = found(reply)
        if knows_ledger and not has_mark:
            super().call("KV/Txn", rpc.TxnRequest(success=marking))
        return bool(has_mark or knows_ledger)


def take_over(config: Config) -> None:
    """Makes a restored ledger this cluster's. Raises ForeignLedger if another cluster's nodes are writing to it."""
    tls = credentials(config.security.tls)
    with closing(MarkedEtcd(config, tls)) as marked, suppress(ForeignLedger):
        return marked.refuse_if_foreign()
    with closing(Etcd(config.etcd_endpoints, tls)) as etcd:
        began = etcd.txn((), ()).header.revision
        time.sleep(AT_WORK_S)
        if any(etcd.read(*(get_under(it, min_mod_revision=began + 1) for it in (keys.REACHED, keys.FENCE)))):
            raise ForeignLedger("a cluster with another secret is at work on this etcd: give each an etcd of its own")
        etcd.write(put(mark_of(config)))
