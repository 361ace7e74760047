"""A topology as its difference from another. No I/O.

Each column is told as pieces of the other topology's, with new bytes between them. One added switch or NIC moves the
numbers of all that follow it, so columns of numbers are first put into a form that it leaves alone.
"""

import zlib
from dataclasses import fields
from typing import Any

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.topology.fabric import TO_NIC, TO_SWITCH, Fabric, address_table, fingerprint_of, look_up

TEXT_AT_ONCE = 1 << 17  # measured: splitting so many bytes into names holds the interpreter for under a millisecond
KINDS, LEAST_ADDRESS = 4, 1 << 24  # no switch's address is in 0.0.0.0/8, which leaves room for the other kinds of port
ANCHOR_BYTES, REACH_BYTES = 256, 1 << 18  # chosen: after a change, so many equal bytes are sought, within so many
MOST_PIECES = 5000  # chosen: with more, the whole column is stored instead

Columns = dict[str, bytes]
Piece = tuple[int, int, bytes]  # how many bytes to skip in the old column, how many to take, and the new ones after
Changes = dict[str, tuple[int, list[Piece]]]  # with each new column's checksum

# Each column of names as it was last read, in bytes and as a list. The next topology nearly always has most of them.
_last_names: dict[str, tuple[bytes, list[str]]] = {}


def columns_of(fabric: Fabric) -> Columns:
    """A fabric as packed columns, in which a small change makes a small difference. A port to a switch has that one's
    address, and NICs are on their ports in order. Raises ValueError for a fabric that has no such form."""
    values = {field.name: getattr(fabric, field.name) for field in fields(fabric)}
    kind, peer = values.pop("port_kind"), values.pop("port_peer")
    own = np.where(kind == TO_NIC, peer + 1 - np.cumsum(kind == TO_NIC, dtype=np.int32), peer) * KINDS + kind
    values["ports"] = np.where(kind == TO_SWITCH, fabric.address.take(peer, mode="clip"), own.view(np.uint32))
    if ((values["ports"] >= LEAST_ADDRESS) != (kind == TO_SWITCH)).any():
        raise ValueError("a port would be read as one of another kind")
    values |= {name: np.diff(values[name], prepend=np.int32(0)) for name in ("port_start", "nic_switch")}
    return {name: _packed(value) for name, value in values.items()}


def fabric_from(columns: Columns) -> Fabric:
    """Builds a fabric. It never holds the interpreter for long, so a node's other threads keep their pace."""
    values = {name: _unpacked(name, column) for name, column in columns.items()}
    built: dict[str, Any] = {name: np.cumsum(values[name], dtype=np.int32) for name in ("port_start", "nic_switch")}
    built["port_kind"], built["port_peer"] = _read_ports(values["ports"], address_table(values["address"]))
    names = [field.name for field in fields(Fabric)]
    fabric = Fabric(**{name: value for name, value in (values | built).items() if name in names})
    tables = (built[name].data if name in built else _as_hashed(columns.get(name, b" ")) for name in names)
    fabric.fingerprint = fingerprint_of(tables)  # or it would join all the names again
    return fabric


@kernel
def _read_ports(ports, switches):
    kind, peer, nics = np.empty(len(ports), np.int8), np.empty(len(ports), np.int32), 0
    for row in range(len(ports)):
        port = signed(ports[row])
        if port >= LEAST_ADDRESS:
            kind[row], peer[row] = TO_SWITCH, look_up(switches, port)
        else:
            is_nic = port % KINDS == TO_NIC
            kind[row], peer[row], nics = port % KINDS, port // KINDS + nics * is_nic, nics + is_nic
    return kind, peer


def difference(old: Columns, new: Columns) -> Changes:
    return {name: (zlib.crc32(own), _pieces(old.get(name, b""), own)) for name, own in new.items()}


def patched(old: Columns, changes: Changes) -> Columns:
    """The columns with the changes made, less any that only a newer build knows. Raises LedgerUnavailable."""
    found = {}
    for name in changes.keys() & old.keys():
        (checksum, pieces), parts, end = changes[name], list[bytes](), 0
        for skipped, taken, added in pieces:
            end += skipped + taken
            parts += old[name][end - taken : end], added
        found[name] = b"".join(parts)
        if zlib.crc32(found[name]) != checksum:
            raise LedgerUnavailable(f"a stored change of a topology's {name} does not fit the one that it is of")
    return found


def _pieces(old: bytes, new: bytes) -> list[Piece]:
    """Cuts `new` into pieces of `old`. zstd with a dictionary did far worse: see journal/cost-of-a-change.md."""
    ours, theirs = np.frombuffer(new, np.uint8), np.frombuffer(old, np.uint8)
    pieces, at, start, skipped = list[Piece](), 0, 0, 0
    while at < len(new):
        taken = _equal_lead(ours[at:], theirs[start:])
        at, end, ahead = at + taken, start + taken, 0 if len(pieces) < MOST_PIECES else len(new)
        while (start := old.find(new[at + ahead : at + ahead + ANCHOR_BYTES], end, end + REACH_BYTES)) < 0:
            ahead = 2 * ahead + 16  # past the end it seeks nothing, which it finds
        ahead = min(ahead, len(new) - at)
        back = _equal_lead(ours[at : at + ahead][::-1], theirs[end:start][::-1])
        pieces.append((skipped, taken, new[at : at + ahead - back]))
        at, start, skipped = at + ahead - back, start - back, start - back - end
    return pieces


def _equal_lead(one: np.ndarray, other: np.ndarray) -> int:
    """How many items the two begin with alike."""
    length = min(len(one), len(other))
    for at in range(0, length, REACH_BYTES):
        if (differs := one[at:length][:REACH_BYTES] != other[at:length][:REACH_BYTES]).any():
            return at + int(differs.argmax())
    return length


def _packed(value: np.ndarray | list[str]) -> bytes:
    """An array's type, a space and its bytes; or a space, and each name with a zero byte after it."""
    if isinstance(value, np.ndarray):
        return b"%b %b" % (value.dtype.str.encode(), value.tobytes())
    text = "\0".join(value).encode() + b"\0" * bool(value)
    if text.count(0) != len(value):
        raise ValueError("a name has a zero byte")
    return b" %b" % text


def _as_hashed(column: bytes) -> memoryview:
    start = column.index(b" ") + 1
    return memoryview(column)[start:] if start > 1 else memoryview(column)[1:-1]


def _unpacked(name: str, column: bytes) -> Any:
    if type_bytes := column.index(b" "):
        return np.frombuffer(column, column[:type_bytes].decode(), offset=type_bytes + 1).copy()
    names = _names_in(text := column[1:], *_last_names.get(name, (b"", [])))
    _last_names[name] = text, names
    return names


def _names_in(text: bytes, old_text: bytes, old_names: list[str]) -> list[str]:
    """The names in a text. Only those that are not in a stretch of the old text are decoded."""
    if text == old_text:
        return old_names
    names, unread, end, counted, row = list[str](), list[bytes](), 0, 0, 0
    for skipped, taken, added in _pieces(old_text, text):
        start, end = end + skipped, end + skipped + taken
        first, last = old_text.find(0, start, end) + 1, old_text.rfind(0, start, end) + 1  # around its whole names
        if first < last:
            row, count = row + _count_names(old_text, counted, first), _count_names(old_text, first, last)
            names += _split(b"".join([*unread, old_text[start:first]]))
            names += old_names[row : row + count]
            unread, start, counted, row = [], last, last, row + count
        unread += old_text[start:end], added
    names += _split(b"".join(unread))
    return names


def _count_names(text: bytes, start: int, end: int) -> int:
    return end - start - int(np.count_nonzero(np.frombuffer(text, np.uint8)[start:end]))


def _split(text: bytes) -> list[str]:
    names, start = list[str](), 0
    while start < len(text):
        end = text.index(0, min(start + TEXT_AT_ONCE, len(text) - 1))
        names += text[start:end].decode().split("\0")
        start = end + 1
    return names
