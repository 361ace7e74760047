"""A prober as a process."""

import time

from hopsight import config as settings
from hopsight.inputs import BadInput
from hopsight.messages import PROBER
from hopsight.prober.prober import Prober
from hopsight.runtime import Node
from hopsight.site import Site
from hopsight.wire.trains import TrainReceiver, TrainSender


class UdpWire:
    """IP packets to and from the fabric, each inside a UDP datagram."""

    now = staticmethod(time.monotonic)

    def __init__(self, prober: settings.Prober) -> None:
        receiver = TrainReceiver(str(prober.replies))
        self.send, self.receive, self.overflows = (
            TrainSender(str(prober.gateway)).send,
            receiver.receive,
            receiver.overflows,
        )


def run(config: settings.Config, name: str) -> None:
    site = Site.load(config)
    if name not in site.fabric.prober_names:
        raise BadInput(f"{config.topology}: probers: has no {name}")
    node = Node(config, PROBER, name)
    prober = Prober(
        site, site.fabric.prober_names.index(name), UdpWire(config.probers[name]), node.mailbox, node.clerk()
    )
    node.serve(prober.tick, prober.counters)
