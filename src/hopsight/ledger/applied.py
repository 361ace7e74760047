"""Applying a topology to the cluster: storing it, and noting which of the machines' own files it stands in for."""

from collections.abc import Sequence

from hopsight.base.controls import Applied, Signed
from hopsight.ledger import codec, keys, topologies
from hopsight.ledger.etcd.calls import Etcd, get, holds, put, unchanged_since
from hopsight.topology.fabric import Fabric

MOST_SUPERSEDED = 1000  # chosen: the file of the api node that applies is always among the newest
STEPS_KEPT = 64  # chosen: the probers may be half a minute behind, with two changes a second


def apply(
    etcd: Etcd,
    fabric: Fabric,
    signed: Signed,
    replaced: Sequence[int],
    since: int,
    after: int = 0,
    from_files: bool = False,
) -> Applied | None:
    """None if another was applied after the revision `since`. A repeat returns the first. Raises LedgerUnavailable.
    `after` is the fingerprint of the topology before it, if this one is a small step from it."""
    fingerprint = fabric.fingerprint
    while True:
        topologies.store_step(etcd, fabric, after)
        (stored,) = etcd.read(get(keys.APPLIED))
        last = codec.decode_model(Applied, stored[0].value) if stored else None
        older = [*(last.supersedes if last else ()), *([last.fingerprint] if last else ()), *replaced]
        supersedes = tuple(dict.fromkeys(each for each in reversed(older) if each != fingerprint))[:MOST_SUPERSEDED][
            ::-1
        ]
        if last and (last.fingerprint, {*last.supersedes}, last.from_files) == (fingerprint, {*supersedes}, from_files):
            return last
        if stored and stored[0].mod_revision > since:
            return None
        number = last.number + 1 if last else 1
        base, steps = _descent(last, after, replaced)
        applied = Applied(
            number=number,
            fingerprint=fingerprint,
            supersedes=supersedes,
            base=base,
            steps=steps,
            from_files=from_files,
            **dict(signed),
        )
        # It is listed again, or an archiver that has just taken it for old could still drop it.
        key = keys.numbered(keys.TOPOLOGY, fingerprint)
        if listed := etcd.read(get(key))[0]:
            unchanged = [unchanged_since(keys.APPLIED, since), holds(key, listed[0].value)]
            writes = [put(key, listed[0].value), put(keys.APPLIED, codec.encode_model(applied)), etcd.deadline()]
            if etcd.txn(unchanged, writes).succeeded:
                return applied


def _descent(last: Applied | None, after: int, in_use: Sequence[int]) -> tuple[int, tuple[int, ...]]:
    """Its base and steps. Those `in_use` stay among the steps, however many are applied before the probers change."""
    if not last or after != last.fingerprint:
        return after, ()
    steps = sorted(dict.fromkeys((*last.steps, after)), key=lambda each: each in (after, *in_use))
    return last.base_of(after), tuple(steps[-STEPS_KEPT:])
