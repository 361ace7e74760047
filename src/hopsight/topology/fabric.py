"""The topology as arrays. Switches, NICs and probers are numbered; names are only for people."""

import hashlib
import socket
from collections.abc import Iterable
from dataclasses import dataclass, field, fields
from functools import cached_property

import numpy as np

from hopsight.base.jit import kernel, step

EGRESS_NONE, EGRESS_EDGE, EGRESS_ALL = range(3)
TO_SWITCH, TO_NIC, TO_PROBER, TO_OWN_LEVEL = range(4)  # the last is for a side link: see `graph.py`


@dataclass
class Fabric:
    """Switches are numbered level by level from the probers down, and then come the ToRs, whatever their levels.
    NICs go rack by rack, and a rack may be empty. A server that is bonded to two ToRs has a NIC on each, both with its
    one address."""

    names: list[str]
    tiers: list[str]
    pods: list[str]
    level: np.ndarray  # int8; 0 is next to the probers
    address: np.ndarray  # uint32
    mac: np.ndarray  # int64
    erspan: np.ndarray  # int8; 0 without a mirror session
    egress: np.ndarray  # int8, EGRESS_*
    port_start: np.ndarray  # int32; switch s has rows port_start[s]:port_start[s + 1] of the four below
    port_kind: np.ndarray  # int8, TO_*
    port_peer: np.ndarray  # int32; the number of a switch, NIC or prober
    port_chip: np.ndarray  # int8
    port_name: list[str]  # empty where the file names no interface
    nic_address: np.ndarray  # uint32
    nic_switch: np.ndarray  # int32
    nic_host: list[str]
    prober_names: list[str]
    prober_address: np.ndarray  # uint32
    # What the file has besides, as in `watchable.py`.
    left_out: list[str]
    with_unprobed_hosts: list[str]
    untested: list[str]
    # For each NIC on a switch above the racks, switch by switch. They are in none of the tables above.
    upper_hosts: list[str] = field(default_factory=list)
    upper_addresses: list[str] = field(default_factory=list)
    upper_switches: list[str] = field(default_factory=list)
    # For each port that no probe crosses, switch by switch: see `unprobed.py`. A link has one at each end.
    unprobed_switches: list[str] = field(default_factory=list)
    unprobed_interfaces: list[str] = field(default_factory=list)
    unprobed_peers: list[str] = field(default_factory=list)
    # All the addresses above are keys: see `addresses.py`. These have IPv6, in rising order; and 16 bytes for each.
    ipv6_keys: np.ndarray = field(default_factory=lambda: np.zeros(0, np.uint32))
    ipv6: np.ndarray = field(default_factory=lambda: np.zeros(0, np.uint8))
    # For each switch, the copies a second that its mirror is said to pass, or 0. It is empty if all would be 0.
    mirror_limit: np.ndarray = field(default_factory=lambda: np.zeros(0, np.int32))

    def __len__(self) -> int:
        return len(self.names)

    @cached_property
    def fingerprint(self) -> int:
        """Numbers mean the same in two fabrics only if this is equal. It is never 0, and fits a JSON number."""
        values = (getattr(self, each.name) for each in fields(self))
        return fingerprint_of(it.tobytes() if isinstance(it, np.ndarray) else "\0".join(it).encode() for it in values)

    @cached_property
    def number(self) -> dict[str, int]:
        return {name: number for number, name in enumerate(self.names)}

    @property
    def stated_limits(self) -> np.ndarray:
        """`mirror_limit`, for each switch even if none has one."""
        return self.mirror_limit if len(self.mirror_limit) else np.zeros(len(self), np.int32)

    @cached_property
    def levels(self) -> int:
        """The number of levels, down to the deepest rack."""
        return int(self.level.max()) + 1

    @cached_property
    def first_tor(self) -> int:
        """The number of the first ToR. Only empty racks' ToRs come between it and the first NIC's."""
        first = int(self.nic_switch[0]) if len(self.nic_switch) else len(self)
        while first and (self.port_peer[at := self.ports(first - 1)][self.port_kind[at] == TO_SWITCH] < first).all():
            first -= 1
        return first

    @cached_property
    def leading_tops(self) -> int:
        """How many switches in a row, from the first, link to probers. Only bare rails do so and come later."""
        return int(np.append(self.level, 1).astype(bool).argmax())

    @cached_property
    def rank(self) -> np.ndarray:
        """Each switch's level if all pods were as deep as the deepest: the last for a ToR, and the one before for a
        leaf, which has nothing but ToRs below it."""
        owner, is_link = np.repeat(np.arange(len(self)), np.diff(self.port_start)), self.port_kind == TO_SWITCH
        is_leaf = self.level > 0
        is_leaf[owner[is_link & (owner < self.port_peer) & (self.port_peer < self.first_tor)]] = False
        rank = np.where(is_leaf, self.levels - 2, self.level)
        rank[self.first_tor :] = self.levels - 1
        return rank

    @cached_property
    def bond_mate(self) -> np.ndarray:
        """For each NIC, the other one of its bond; or itself."""
        mates, order = np.arange(len(self.nic_address), dtype=np.int32), np.argsort(self.nic_address, kind="stable")
        same = np.flatnonzero(np.diff(self.nic_address[order]) == 0)
        mates[order[same]], mates[order[same + 1]] = order[same + 1], order[same]
        return mates

    @cached_property
    def partner(self) -> np.ndarray:
        """For each switch, the other ToR that its servers are bonded to; or itself."""
        partners, others = np.arange(len(self), dtype=np.int32), self.nic_switch[self.bond_mate]
        partners[self.nic_switch[others != self.nic_switch]] = others[others != self.nic_switch]
        return partners

    @cached_property
    def has_bonds(self) -> bool:
        return bool((self.partner != np.arange(len(self))).any())

    @cached_property
    def rack_start(self) -> np.ndarray:
        """Rack r is under switch first_tor + r, and has NICs rack_start[r]:rack_start[r + 1]."""
        return np.searchsorted(self.nic_switch, np.arange(self.first_tor, len(self) + 1)).astype(np.int32)

    @cached_property
    def is_empty_rack(self) -> np.ndarray:
        """For each switch: whether it is a ToR with no NIC, which only loopbacks visit."""
        return np.append(np.zeros(self.first_tor, bool), np.diff(self.rack_start) == 0)

    @cached_property
    def target_address(self) -> np.ndarray:
        """The address of each NIC: the racks', and then those above the racks."""
        return np.append(self.nic_address, addresses_of(self.upper_addresses)) if self.upper_hosts else self.nic_address

    @cached_property
    def probed_address(self) -> np.ndarray:
        """The addresses of all that a plan can name as a probe's NIC: the hosts' NICs, and then the ToRs themselves."""
        return np.append(self.target_address, self.address[self.first_tor :])

    @cached_property
    def target_host(self) -> list[str]:
        return self.nic_host + self.upper_hosts if self.upper_hosts else self.nic_host

    @cached_property
    def target_switch(self) -> np.ndarray:
        return np.append(self.nic_switch, [self.number[name] for name in self.upper_switches]).astype(np.int32)

    @cached_property
    def above(self) -> list[list[int]]:
        """For each switch, its neighbours towards the probers."""
        return self._neighbours(-1)

    @cached_property
    def below(self) -> list[list[int]]:
        return self._neighbours(1)

    def _neighbours(self, step_down: int) -> list[list[int]]:
        numbers = list(range(len(self)))  # one int object for each switch, shared by all the lists
        found = []
        for switch in numbers:
            ports = self.ports(switch)
            peers = self.port_peer[ports][self.port_kind[ports] == TO_SWITCH]
            peers = np.unique(peers[self.level[peers] == self.level[switch] + step_down])
            found.append([numbers[peer] for peer in peers.tolist()])
        return found

    def ports(self, switch: int) -> slice:
        return slice(self.port_start[switch], self.port_start[switch + 1])

    @cached_property
    def chips(self) -> dict[int, dict[int, int]]:
        """For each multi-chip switch, the chip that faces each neighbouring switch."""
        found = {}
        for switch in np.flatnonzero(np.maximum.reduceat(self.port_chip, self.port_start[:-1])).tolist():
            ports = self.ports(switch)
            linked = self.port_kind[ports] == TO_SWITCH
            peers, chips = self.port_peer[ports][linked], self.port_chip[ports][linked]
            found[switch] = dict(zip(peers.tolist(), chips.tolist(), strict=True))
        return found


def unless_all_zero(column: np.ndarray) -> np.ndarray:
    """The column, or an empty one if it is all zeros. An empty column leaves the fingerprint as it was before there was
    such a column."""
    return column if column.any() else column[:0]


def fingerprint_of(tables: Iterable[bytes | memoryview]) -> int:
    """Takes a Fabric's fields in order: an array as its bytes, and names with a zero byte between them."""
    digest = hashlib.blake2b(digest_size=6)
    for table in tables:
        digest.update(table)
    return 1 + int.from_bytes(digest.digest())


def addresses_of(dotted: Iterable[str]) -> np.ndarray:
    return np.frombuffer(b"".join(map(socket.inet_aton, dotted)), ">u4").astype(np.uint32)


@step
def mirrors_egress(egress, hop, outward_hops, hops):
    """Whether a switch with that setting copies a probe, or its reply, as it leaves that hop."""
    return egress == EGRESS_ALL or (egress == EGRESS_EDGE and (hop == outward_hops - 1 or hop == hops - 1))


def address_table(addresses: np.ndarray) -> np.ndarray:
    """A hash table from address to its position in `addresses`, for `look_up`."""
    table = np.full(4 << len(addresses).bit_length(), -1, np.int64)
    _fill(table, addresses)
    return table


@step
def home_slot(table, address):
    return (address * 0x4F1BBCDD >> 20) & (len(table) - 1)


@kernel
def _fill(table, addresses):
    for position in range(len(addresses)):
        slot = home_slot(table, np.int64(addresses[position]))
        while table[slot] >= 0:
            slot = (slot + 1) & (len(table) - 1)
        table[slot] = position << 32 | np.int64(addresses[position])


@step
def look_up(table, address):
    """The position of an address, or -1."""
    slot = home_slot(table, address)
    while table[slot] >= 0 and table[slot] & 0xFFFFFFFF != address:
        slot = (slot + 1) & (len(table) - 1)
    return table[slot] >> 32
