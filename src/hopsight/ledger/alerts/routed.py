"""The routing labels with which each page or warning first went to any Alertmanager.

Clustered peers that hold one alert under different labels each take the other's notification for out of date, and
notify again without end. So every peer is given the first, whatever has become of the servers' labels since.
"""

import hashlib
import json
from collections.abc import Collection, Mapping, Sequence

from pydantic import BaseModel

from hopsight.ledger import ages, codec, keys
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, Etcd, Message, delete, found, get, get_under, put, rpc, written

AT_ONCE = MAX_TXN_OPS // 2 - 1  # derived: two operations for each, and room for a nested one


class Routed(BaseModel):
    labels: dict[str, str]


def first_labels(etcd: Etcd, offers: Sequence[tuple[Mapping[str, str], dict[str, str]]]) -> list[dict[str, str]]:
    """Each offer is an alert's own labels, and those to add if none are stored yet. Raises LedgerUnavailable."""
    standing = []
    for start in range(0, len(offers), AT_ONCE):
        some = [(_key(own), added) for own, added in offers[start : start + AT_ONCE]]
        writes = [_put_if_absent(key, codec.encode_plain(Routed(labels=added))) for key, added in dict(some).items()]
        stored = found(etcd.txn((), [*writes, *(get(key) for key, _ in some)]))[len(writes) :]
        standing += [codec.decode_plain(Routed, each[0].value).labels for each in stored]
    return standing


def stored_labels(etcd: Etcd) -> list[dict[str, str]]:
    """The routing labels of every stored page and warning. A warning's are among them until it has been resolved.
    Raises LedgerUnavailable."""
    return [codec.decode_plain(Routed, each.value).labels for each in etcd.read(get_under(keys.ROUTED))[0]]


def forget_labels(etcd: Etcd, ended: Sequence[Mapping[str, str]]) -> None:
    """Forgets the routing labels of warnings that have ended, since a warning's own labels are used again."""
    for start in range(0, len(ended), MAX_TXN_OPS):
        etcd.write(*(delete(_key(own)) for own in ended[start : start + MAX_TXN_OPS]))


def expire_labels(etcd: Etcd, alerting: Collection[str], kept_s: float) -> None:
    aged = ages.records_aged(etcd, keys.ROUTED, kept_s)
    switches = (keys.name_in(keys.ROUTED, each.key).partition("\0")[0] for each in aged)
    ages.drop_unchanged(etcd, (each for each, switch in zip(aged, switches, strict=True) if switch not in alerting))


def _put_if_absent(key: bytes, value: bytes) -> Message:
    return rpc.RequestOp(request_txn=rpc.TxnRequest(compare=[written(key, 0)], success=[put(key, value)]))


def _key(own: Mapping[str, str]) -> bytes:
    digest = hashlib.sha256(json.dumps(own, sort_keys=True).encode()).hexdigest()[:32]
    return keys.named(keys.ROUTED, f"{own.get('switch', '')}\0{digest}")
