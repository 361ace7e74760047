"""Finds a switch or a prober by an address of either family."""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import step
from hopsight.topology.addresses import numbers_of
from hopsight.topology.fabric import Fabric, address_table, look_up
from hopsight.wire.layout import LOW_32, number_table, position_of


class Senders(NamedTuple):
    by_ipv4: np.ndarray  # an `address_table`
    by_ipv6: np.ndarray  # a `number_table`

    @classmethod
    def of(cls, fabric: Fabric, keys: np.ndarray) -> "Senders":
        return cls(address_table(keys), number_table(numbers_of(fabric, keys, 6)))

    @classmethod
    def none(cls) -> "Senders":
        return cls(address_table(np.zeros(0, np.uint32)), number_table(np.zeros(0, np.int64)))


@step
def sender_at(senders, number):
    """The position of the one with that `address_number`, or -1."""
    return position_of(senders.by_ipv6, number) if number > LOW_32 else look_up(senders.by_ipv4, number)
