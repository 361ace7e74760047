"""Whether a mirror copy was made as its packet entered the switch, or as it left."""

from typing import NamedTuple

import numpy as np

from hopsight.analyzer.senders import Senders, sender_at
from hopsight.base.jit import step
from hopsight.topology.fabric import EGRESS_NONE, Fabric
from hopsight.wire.erspan import destination_mac, says_egress, source_mac

FACES_HOSTS, FACES_PROBERS = 1, 2


class Gear(NamedTuple):
    """What the topology says of the switches that bears on a copy's direction."""

    macs: np.ndarray  # for each switch
    sorted_macs: np.ndarray
    edges: np.ndarray  # for each switch: the FACES_* of the ports whose leaving packets it copies
    probers: Senders

    @classmethod
    def of(cls, fabric: Fabric) -> "Gear":
        edges = FACES_HOSTS * (np.arange(len(fabric)) >= fabric.first_tor) + FACES_PROBERS * (fabric.level == 0)
        edges = (edges * (fabric.egress != EGRESS_NONE)).astype(np.int8)
        return cls(fabric.mac, np.sort(fabric.mac), edges, Senders.of(fabric, fabric.prober_address))


@step
def is_leaving(gear, switch, data, gre, erspan, frame, layers, destination):
    """Whether the copy was made as its packet left the switch. The switch's own MAC comes first, since Open vSwitch
    gives a whole session one direction bit.

    On a VLAN a switch uses the VLAN's MAC, which the topology lacks. Type III then has the bit. In the other types, a
    frame that neither comes from a switch nor is addressed to this one is on the link to a host or a prober, so it
    is leaving if its packet is bound there.
    """
    sender = source_mac(data, frame)
    if sender == gear.macs[switch]:
        return True
    if destination_mac(data, frame) == gear.macs[switch]:
        return False
    if erspan == 3:
        return says_egress(data, gre)
    bound_for = FACES_PROBERS if sender_at(gear.probers, destination) >= 0 else FACES_HOSTS
    if layers or not gear.edges[switch] & bound_for:
        return False
    return gear.sorted_macs[min(np.searchsorted(gear.sorted_macs, sender), len(gear.macs) - 1)] != sender
