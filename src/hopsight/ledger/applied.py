"""The record of which topology the cluster runs. Nothing else decides that: see journal/held-topology.md."""

import time
from collections.abc import Sequence

from hopsight.base.controls import Applied, Signed
from hopsight.ledger import codec, keys, topologies
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import Etcd, get, holds, put, unchanged_since
from hopsight.topology.fabric import Fabric

MOST_SUPERSEDED = 1000  # chosen: no copy of a file takes so many changes to reach the machines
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
    """Makes this the cluster's topology; None if another was applied after the revision `since`. A repeat is only
    counted. Raises LedgerUnavailable. `after` is the fingerprint of the topology before it, if this one is a small step
    from it."""
    fingerprint = fabric.fingerprint
    while True:
        topologies.store_step(etcd, fabric, after)
        (stored,) = etcd.read(get(keys.APPLIED))
        last = codec.decode_model(Applied, stored[0].value) if stored else None
        older = [*(last.supersedes if last else ()), *([last.fingerprint] if last else ()), *replaced]
        supersedes = tuple(dict.fromkeys(each for each in reversed(older) if each != fingerprint))[:MOST_SUPERSEDED][
            ::-1
        ]
        if last and (last.fingerprint, last.from_files, last.is_binding) == (fingerprint, from_files, True):
            again = last.model_copy(update={"repeats": last.repeats + 1})  # it too overtakes earlier requests and files
            if from_files or _write(etcd, again, stored[0].mod_revision):
                return last if from_files else again
            continue
        if last and last.number and stored[0].mod_revision > since:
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
            is_binding=True,
            **dict(signed),
        )
        if _write(etcd, applied, stored[0].mod_revision if stored else 0):
            return applied


def settle(ledger: Ledger, by: str, own: Fabric | None, outdated: int = 0) -> Applied | None:
    """The record, made binding if it was not. Where there is none, or 0.2.0 left it behind, it comes to name the
    topology that was last watched, unless that is the `outdated` one; failing that, the node's `own`. None if there is
    neither. Raises LedgerUnavailable."""
    while True:
        since, last = ledger.revision_at(ledger.revision()), ledger.read_applied()
        if last and last.is_binding:
            return last
        view = ledger.read_first_view()[0].view
        watched = view.topology if view and view.topology != outdated and ledger.has_topology(view.topology) else 0
        if last and watched in (0, last.fingerprint, *last.supersedes):
            if not ledger.has_topology(last.fingerprint):
                return last
            record = last.model_copy(update={"is_binding": True})
        else:
            if own and not watched:
                topologies.store(ledger.etcd, watched := own.fingerprint, topologies.encode(own))
            if not watched:
                return None
            record = Applied(
                by=by,
                note="the machines' files had it",
                at=time.time(),
                number=last.number + 1 if last else 0,
                fingerprint=watched,
                supersedes=(*last.supersedes, last.fingerprint) if last else (outdated,) * bool(outdated),
                from_files=True,
                is_binding=True,
            )
        if _write(ledger.etcd, record, since):
            return record


def _write(etcd: Etcd, record: Applied, since: int) -> bool:
    """Writes the record, and lists its topology again so that no archiver that took it for old can drop it."""
    key = keys.numbered(keys.TOPOLOGY, record.fingerprint)
    if not (listed := etcd.read(get(key))[0]):
        return False
    unchanged = [unchanged_since(keys.APPLIED, since), holds(key, listed[0].value)]
    writes = [put(key, listed[0].value), put(keys.APPLIED, codec.encode_model(record))]
    return bool(etcd.once(unchanged, writes, etcd.deadline()).succeeded)


def _descent(last: Applied | None, after: int, in_use: Sequence[int]) -> tuple[int, tuple[int, ...]]:
    """The base and the steps of a topology that is applied `after` another. Those `in_use` stay among the steps,
    however many are applied before the probers change."""
    if not last or after != last.fingerprint:
        return after, ()
    steps = sorted(dict.fromkeys((*last.steps, after)), key=lambda each: each in (after, *in_use))
    return last.base_of(after), tuple(steps[-STEPS_KEPT:])
