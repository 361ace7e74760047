"""A localizer as a process. One or more run beside each analyzer."""

import math
import sys
import time

from hopsight.base.config import Config
from hopsight.cluster.messages import LOCALIZER
from hopsight.cluster.node import Node
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.node import LocalizerNode

SWITCH_INTERVAL_S = 0.0005


def run(config: Config, name: str) -> None:
    # An alert is written by another thread, which would wait 5 ms at each step while this one goes on weighing.
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    node = Node(config, LOCALIZER, name)
    cells = LocalizerNode(
        node.site,
        node.transport,
        node.ledger_client(),
        node.ledger_client(),
        Localizer,
        time.monotonic,
        survives_errors=True,
    )

    def tick(received: list[tuple[str, tuple]]) -> float:
        """One that is astray would take itself to be in charge, and replace the others' views with its blind ones."""
        return math.inf if node.stands_aside() else cells.tick(received, time.monotonic())

    node.serve(tick, cells.counters, cells.wakes_for_messages)
