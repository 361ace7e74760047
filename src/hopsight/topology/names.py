"""How people know a port or a NIC: by its interface, its address and its host."""

import re
import socket

import numpy as np

from hopsight.topology.fabric import TO_NIC, Fabric

# How switches name one port: by its slot, as in xe-0/0/1; or as Ethernet4, swp1s0, e1-1 or a bare number.
PORT_NAME = re.compile(r"[\w -]*\d/\d\S*|(port|p|e|et|eth|ethernet|en[ops]|swp|[cgx]e)?[ -]?\d\S*", re.IGNORECASE)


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


def may_be_bonded(fabric: Fabric, nic: int) -> bool:
    """Whether a NIC may be a bond. A bond to one ToR is one port, so only its name shows it. A bundle may have any name
    but a single port's."""
    return bool(fabric.bond_mate[nic] != nic or not PORT_NAME.fullmatch(interface_of_nic(fabric, nic)))


def number_hosts(fabric: Fabric) -> tuple[dict[str, int], np.ndarray]:
    """A number for each host's name, and for each NIC the number of its host."""
    numbers = {host: number for number, host in enumerate(dict.fromkeys(fabric.nic_host))}
    return numbers, np.fromiter(map(numbers.__getitem__, fabric.nic_host), np.int32)
