"""A restore, and a store that compares its contents, run etcd on ports that they pick some time before."""

import socket

from hopsight.base.config import split_address
from hopsight.ledger.store.node import unused_port_beside


def test_a_port_that_was_picked_is_not_given_out_by_chance_and_can_still_be_listened_on():
    picked = {split_address(unused_port_beside("127.0.0.1:1"))[1] for _ in range(50)}
    for _ in range(5000):
        with socket.create_server(("127.0.0.1", 0)) as other:
            assert other.getsockname()[1] not in picked
    for port in picked:
        socket.create_server(("127.0.0.1", port)).close()
