"""The fence around a cell's alerts and views.

Each write records its owner's term, and is refused if a later one is on record. So taking a cell over costs no call of
its own, and no lease has to run out first.
"""

from collections.abc import Sequence

from hopsight.base.records import Fenced, Owner
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Choice, Etcd, Message, found, get, holds_more_than, put
from hopsight.ledger.etcd.damage import with_checksum


def write_as(
    owner: Owner | None, etcd: Etcd, choices: Sequence[Choice], otherwise: Sequence[Message]
) -> Message | Fenced:
    """Writes as `Etcd.first_of` does, unless the cell has a later owner. A write that is no owner's is never fenced."""
    if owner is None:
        return etcd.first_of(choices, otherwise)
    key = keys.numbered(keys.OWNER, owner.cell)
    claim = with_checksum(b"%b %b" % (keys.digits(owner.term), owner.localizer.encode().hex().encode()))
    writes = [(when, [put(key, claim), *then]) for when, then in choices]
    reply = etcd.first_of([([holds_more_than(key, claim)], [get(key)]), *writes], otherwise)
    on_record = [stored for stored in found(reply)[0] if stored.key == key]
    return Fenced(int(on_record[0].value.partition(b" ")[0])) if on_record else reply
