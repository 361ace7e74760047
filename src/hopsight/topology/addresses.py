"""The addresses of a fabric's switches, NICs and probers, in both families.

Every table knows one of those by a *key* of 32 bits. That is its IPv4 address. One that has only IPv6 gets a key in the
multicast range, which is no machine's, made from that address. `Fabric.ipv6` has the IPv6 address for each key that has
one. A family is probed if every prober has an address in it.
"""

import socket
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b
from weakref import finalize

import numpy as np

from hopsight.topology.dual_stack import FAMILIES, ipv6_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.schema import TopologyFile
from hopsight.wire.layout import LOW_32, ipv6_numbers

MULTICAST, FREE_BITS = 0xE, 28  # the first four bits of a key that is made up, and how many follow
NO_KEY = 0  # 0.0.0.0

_keys_by_ipv6: dict[int, dict[bytes, int]] = {}  # by the `id` of a fabric's `ipv6`, while that lasts


def families_of(fabric: Fabric) -> tuple[int, ...]:
    """The families that are probed."""
    return tuple(family for family in FAMILIES if has_family(fabric, fabric.prober_address, family).all())


def copy_families(fabric: Fabric) -> tuple[int, ...]:
    """The families in which mirror copies may come."""
    return tuple(family for family in FAMILIES if has_family(fabric, fabric.address, family).any())


def has_family(fabric: Fabric, keys: np.ndarray, family: int) -> np.ndarray:
    return np.asarray(keys >> FREE_BITS != MULTICAST if family == 4 else _rows_of(fabric, keys) >= 0)


def octets_of(fabric: Fabric, keys: np.ndarray, family: int) -> np.ndarray:
    """A row of 16 bytes for each, with an IPv4 address at its end; zeros for one that has no such address."""
    octets, has = np.zeros((len(keys), 16), np.uint8), has_family(fabric, keys, family)
    if family == 4:
        octets[has, -4:] = keys[has].astype(">u4").view(np.uint8).reshape(-1, 4)
    else:
        octets[has] = fabric.ipv6.reshape(-1, 16)[_rows_of(fabric, keys[has])]
    return octets


def words_of(fabric: Fabric, keys: np.ndarray, family: int) -> np.ndarray:
    """The same as two numbers of 64 bits, as the writers of packets take it."""
    return octets_of(fabric, keys, family).view(">i8").astype(np.int64)


def numbers_of(fabric: Fabric, keys: np.ndarray, family: int) -> np.ndarray:
    """The `layout.address_number` of each; 0 for one that has no such address."""
    if family == 6 and (has := has_family(fabric, keys, 6)).any():
        return np.asarray(ipv6_numbers(octets_of(fabric, keys, 6).ravel()) * has)
    return keys.astype(np.int64) * has_family(fabric, keys, family)


def checks_of(fabric: Fabric, keys: np.ndarray) -> np.ndarray:
    """The last 32 bits of each key's number, in a row for each family. Unless IPv6 is probed there is one row."""
    if 6 not in families_of(fabric):
        return keys[None]
    return np.array([numbers_of(fabric, keys, family) & LOW_32 for family in FAMILIES], np.uint32)


def address_text(fabric: Fabric, key: int | np.integer, family: int = 4) -> str:
    """A key's address in that family, or else in the other."""
    if (family == 6 or key >> FREE_BITS == MULTICAST) and (row := _rows_of(fabric, np.array([key], np.uint32))[0]) >= 0:
        return socket.inet_ntop(socket.AF_INET6, fabric.ipv6[16 * row :][:16].tobytes())
    return socket.inet_ntoa(int(key).to_bytes(4))


def keys_of(fabric: Fabric, texts: Iterable[str]) -> np.ndarray:
    """The keys of addresses of either family. What is none, or is an IPv6 address that the fabric lacks, gets
    NO_KEY."""
    return np.fromiter((_key_of(fabric, text) for text in texts), np.uint32)


def _key_of(fabric: Fabric, text: str) -> int:
    with suppress(OSError, ValueError):
        if ":" not in text:
            return int.from_bytes(socket.inet_pton(socket.AF_INET, text))
        if (known := _keys_by_ipv6.get(id(fabric.ipv6))) is None:
            known = dict(zip(fabric.ipv6.view("V16").tolist(), fabric.ipv6_keys.tolist(), strict=True))
            _keys_by_ipv6[id(fabric.ipv6)] = known
            finalize(fabric.ipv6, _keys_by_ipv6.pop, id(fabric.ipv6), None)
        return known.get(socket.inet_pton(socket.AF_INET6, text), NO_KEY)
    return NO_KEY


def _rows_of(fabric: Fabric, keys: np.ndarray) -> np.ndarray:
    """Each key's row in the table of IPv6 addresses, or -1."""
    if not len(fabric.ipv6_keys):
        return np.full(len(keys), -1)
    rows = np.searchsorted(fabric.ipv6_keys, keys).clip(max=len(fabric.ipv6_keys) - 1)
    return np.where(fabric.ipv6_keys[rows] == keys, rows, -1)


class Keys:
    """The keys of a valid topology file, written as IPv4 addresses."""

    def __init__(self, described: TopologyFile) -> None:
        every = (*described.probers.values(), *(switch.address for switch in described.switches))
        every += tuple(address for addresses in described.hosts.values() for address in addresses)
        packed = {own: socket.inet_pton(socket.AF_INET6, ipv6) for own in every if (ipv6 := ipv6_of(own))}
        self._made_up, keys, taken = dict[str, str](), list[int](), set[int]()
        for address in (in_order := sorted(packed, key=packed.__getitem__)):
            keys.append(
                _free_key(packed[address], taken) if ":" in address else int.from_bytes(socket.inet_aton(address))
            )
            if ":" in address:
                self._made_up[address] = socket.inet_ntoa(keys[-1].to_bytes(4))
        order = np.argsort(np.array(keys, np.uint32))
        self.ipv6_keys = np.array(keys, np.uint32)[order]
        self.ipv6 = np.frombuffer(b"".join(map(packed.__getitem__, in_order)), np.uint8).reshape(-1, 16)[order].ravel()

    def of(self, address: str) -> str:
        return self._made_up.get(address, address)

    def in_place_of_addresses(self, described: TopologyFile) -> TopologyFile:
        if not self._made_up:
            return described
        switches = [switch.model_copy(update={"address": self.of(switch.address)}) for switch in described.switches]
        hosts = {host: [*map(self.of, addresses)] for host, addresses in described.hosts.items()}
        probers = {name: self.of(address) for name, address in described.probers.items()}
        return described.model_copy(update={"switches": switches, "hosts": hosts, "probers": probers})


def _free_key(packed: bytes, taken: set[int]) -> int:
    """A key for an IPv6 address, which depends on the other addresses only if two would get the same. So nearly every
    key is the same in all versions of a topology, and what has another counts as having gone and come."""
    bits = int.from_bytes(blake2b(packed, digest_size=4).digest())
    while (key := MULTICAST << FREE_BITS | bits & (1 << FREE_BITS) - 1) in taken:
        bits += 1
    taken.add(key)
    return key
