"""How people know a port or a NIC: by its interface, its address and its host."""

import re
import socket

import numpy as np

from hopsight.topology.fabric import TO_NIC, Fabric

BOND_NAME = re.compile(r" or |^(port-?channel|po|bond|ae|lag)[ -]?\d", re.IGNORECASE)


def dotted(address: int | np.uint32) -> str:
    return socket.inet_ntoa(int(address).to_bytes(4))


def interface_of(fabric: Fabric, switch: int, row: int) -> str:
    """The name of the port in that row of the fabric's tables, or else its number within its switch."""
    return fabric.port_name[row] or f"port {row - fabric.port_start[switch]}"


def interface_of_nic(fabric: Fabric, nic: int) -> str:
    """The ToR's port that a NIC is plugged into."""
    ports = fabric.ports(tor := int(fabric.nic_switch[nic]))
    is_its = (fabric.port_kind[ports] == TO_NIC) & (fabric.port_peer[ports] == nic)
    return interface_of(fabric, tor, ports.start + int(is_its.argmax()))


def is_bonded(fabric: Fabric, nic: int) -> bool:
    """A bond to one ToR is one port, so only its name shows it: that of a port channel, or those of its members."""
    return bool(fabric.bond_mate[nic] != nic or BOND_NAME.search(interface_of_nic(fabric, nic)))


def number_hosts(fabric: Fabric) -> tuple[dict[str, int], np.ndarray]:
    """A number for each host's name, and for each NIC the number of its host."""
    numbers = {host: number for number, host in enumerate(dict.fromkeys(fabric.nic_host))}
    return numbers, np.fromiter(map(numbers.__getitem__, fabric.nic_host), np.int32)
