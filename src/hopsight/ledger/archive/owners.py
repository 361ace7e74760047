"""Which of the archive's files are this ledger's. Two clusters may have been given one archive by mistake.

Each file's name holds the ID of the ledger that wrote it, and a ledger reads and deletes only its own. It also owns the
files of the ledgers that it replaced: each api node keeps their IDs in its folder, since the stores may lose them.
"""

import re
import secrets
from collections.abc import Collection
from contextlib import suppress

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Etcd, get, get_under, put, written
from hopsight.security.files import PRIVATE, write_whole

ID_BYTES = 6
ID_PATTERN = rf"[0-9a-f]{{{2 * ID_BYTES}}}"
UNSIGNED = ""  # stands for the ID of the files that were written before names had one
_FILE = "archive-owners"


def signature(owner: str) -> str:
    """What stands before a file's extension."""
    return f".{owner}" if owner else ""


def own_id(etcd: Etcd) -> str:
    """The ID for new files, which is drawn at the first call. Raises LedgerUnavailable."""
    while True:
        own, *history = etcd.read(*map(get, (keys.LEDGER_ID, keys.ARCHIVE, keys.LAST_SEGMENT, keys.LOST)))
        if own:
            return keys.without_checksum(own[0].value).decode()
        drawn = secrets.token_hex(ID_BYTES)
        owned = (put(keys.named(keys.OWNED_ID, each)) for each in [drawn, *[UNSIGNED] * any(history)])
        etcd.txn([written(keys.LEDGER_ID, 0)], [put(keys.LEDGER_ID, keys.with_checksum(drawn.encode())), *owned])


def owned_ids(etcd: Etcd) -> set[str]:
    """Raises LedgerUnavailable."""
    (stored,) = etcd.read(get_under(keys.OWNED_ID, keys_only=True))
    return {keys.name_in(keys.OWNED_ID, entry.key) for entry in stored} or {UNSIGNED}


def adopt(etcd: Etcd, owners: Collection[str]) -> set[str]:
    """Makes those ledgers' files this one's, and returns the IDs that it did not own yet. Raises LedgerUnavailable."""
    own_id(etcd)
    for owner in (others := {*owners} - owned_ids(etcd)):
        etcd.write(put(keys.named(keys.OWNED_ID, owner)))
    return others


def has_adopted(etcd: Etcd) -> bool:
    """Whether the ledger has taken over files since it drew its own ID. Raises LedgerUnavailable."""
    own, owned = etcd.read(get(keys.LEDGER_ID), get_under(keys.OWNED_ID, keys_only=True))
    return any(entry.create_revision > drawn.create_revision for drawn in own for entry in owned)


def reconcile(config: Config, etcd: Etcd, api: str) -> set[str]:
    """The owned IDs, once the ledger and that node's folder both have them all. Raises LedgerUnavailable."""
    own_id(etcd)
    owned, kept = owned_ids(etcd), _kept_by(config, api)
    if kept - owned:
        adopt(etcd, kept - owned)
    if owned - kept:
        with suppress(OSError):  # a disk that refuses it stops no node
            lines = "".join(f"id={owner}\n" for owner in sorted(owned | kept))
            write_whole(config.state_dir / api / _FILE, lines.encode(), PRIVATE)
    return owned | kept


def for_reading(config: Config, etcd: Etcd) -> set[str]:
    """The owned IDs, with any that this machine's api node has yet to put back after a restore."""
    return owned_ids(etcd) | _kept_here(config)


def without_ledger(config: Config, present: Collection[str]) -> set[str]:
    """The owned IDs, by this machine's api node, or by the files that are `present`. Raises BadInput."""
    kept = _kept_here(config)
    if not kept and len(set(present) - {UNSIGNED}) > 1:
        raise BadInput(
            "the archive has the files of several ledgers, and ours cannot be reached to say which are its own: "
            "ask on an api node's machine"
        )
    return kept or set(present)


def _kept_here(config: Config) -> set[str]:
    return {owner for api in config.apis for owner in _kept_by(config, api)}


def _kept_by(config: Config, api: str) -> set[str]:
    with suppress(OSError):
        text = (config.state_dir / api / _FILE).read_text(errors="replace")
        return set(re.findall(rf"^id=({ID_PATTERN}|)$", text, re.MULTILINE))
    return set()
