"""A topology as its difference from another. No I/O.

Each column is compressed with the other topology's as the dictionary. One added switch or NIC moves the numbers of all
that follow it, so the columns that hold numbers are first put into a form that it leaves alone.
"""

from dataclasses import fields
from typing import Any

import numpy as np
import zstandard

from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.topology.fabric import TO_NIC, TO_SWITCH, Fabric

TEXT_AT_ONCE = 1 << 17  # measured: splitting so many bytes into names holds the interpreter for under a millisecond
KINDS, LEAST_ADDRESS = 4, 1 << 24  # no switch's address is in 0.0.0.0/8, which leaves room for the other kinds of port

Columns = dict[str, bytes]


def columns_of(fabric: Fabric) -> Columns:
    """A port to a switch has that one's address, and NICs are on their ports in order. Raises ValueError for a fabric
    that has no such form."""
    values = {field.name: getattr(fabric, field.name) for field in fields(fabric)}
    kind, peer = values.pop("port_kind"), values.pop("port_peer")
    own = np.where(kind == TO_NIC, peer + 1 - np.cumsum(kind == TO_NIC, dtype=np.int32), peer) * KINDS + kind
    values["ports"] = np.where(kind == TO_SWITCH, fabric.address.take(peer, mode="clip"), own.view(np.uint32))
    if ((values["ports"] >= LEAST_ADDRESS) != (kind == TO_SWITCH)).any():
        raise ValueError("a port would be read as one of another kind")
    values |= {name: np.diff(values[name], prepend=np.int32(0)) for name in ("port_start", "nic_switch")}
    return {name: _packed(value) for name, value in values.items()}


def fabric_from(columns: Columns) -> Fabric:
    """It never holds the interpreter for long, so a node's other threads keep their pace."""
    values = {name: _unpacked(column) for name, column in columns.items()}
    values |= {name: np.cumsum(values[name], dtype=np.int32) for name in ("port_start", "nic_switch")}
    to_switch, order = values["ports"] >= LEAST_ADDRESS, np.argsort(values["address"])
    peer, kind = (values["ports"] // KINDS).view(np.int32), (values["ports"].astype(np.uint8) % KINDS).view(np.int8)
    peer[to_switch], kind[to_switch] = (
        order[values["address"][order].searchsorted(values["ports"][to_switch])],
        TO_SWITCH,
    )
    peer[kind == TO_NIC] += np.arange(len(values["nic_switch"]), dtype=np.int32)
    values |= {"port_kind": kind, "port_peer": peer}
    return Fabric(**{field.name: values[field.name] for field in fields(Fabric) if field.name in values})


def difference(old: Columns, new: Columns) -> Columns:
    """It is empty for each column that is the same in both."""
    return {name: b"" if own == old.get(name) else _compressed(own, old.get(name, b"")) for name, own in new.items()}


def patched(old: Columns, changes: Columns) -> Columns:
    """Without any column that only a newer build knows. Raises LedgerUnavailable."""
    try:
        return {
            name: zstandard.ZstdDecompressor(_dictionary(old[name])).decompress(change) if change else old[name]
            for name, change in changes.items()
            if name in old
        }
    except zstandard.ZstdError as error:
        raise LedgerUnavailable(f"a stored change does not fit the topology that it is of: {error}") from error


def _dictionary(column: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(column, zstandard.DICT_TYPE_RAWCONTENT)


def _compressed(new: bytes, old: bytes) -> bytes:
    reach = max((len(old) + len(new)).bit_length(), zstandard.WINDOWLOG_MIN)
    settings = zstandard.ZstdCompressionParameters(
        window_log=reach,
        hash_log=reach - 2,
        chain_log=reach - 2,
        search_log=1,
        min_match=7,
        strategy=zstandard.STRATEGY_LAZY,
        write_checksum=True,
    )
    return zstandard.ZstdCompressor(dict_data=_dictionary(old), compression_params=settings).compress(new)


def _packed(value: np.ndarray | list[str]) -> bytes:
    """An array's type, a space and its bytes; or a space, and each name with a zero byte after it."""
    if isinstance(value, np.ndarray):
        return b"%b %b" % (value.dtype.str.encode(), value.tobytes())
    text = "\0".join(value).encode() + b"\0" * bool(value)
    if text.count(0) != len(value):
        raise ValueError("a name has a zero byte")
    return b" %b" % text


def _unpacked(column: bytes) -> Any:
    dtype, _, items = column.partition(b" ")
    if dtype:
        return np.frombuffer(bytearray(items), dtype.decode())
    names, start = list[str](), 0
    while start < len(items):
        end = items.index(0, min(start + TEXT_AT_ONCE, len(items) - 1))
        names += items[start:end].decode().split("\0")
        start = end + 1
    return names
