"""A localizer as a process. One runs beside each analyzer."""

import sys
import time

from hopsight.config import Config
from hopsight.localizer.localizer import Localizer
from hopsight.messages import LOCALIZER
from hopsight.runtime import Node

SWITCH_INTERVAL_S = 0.0005


def run(config: Config, name: str) -> None:
    # An alert is written by another thread, which would wait 5 ms at each step while this one goes on weighing.
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    node = Node(config, LOCALIZER, name)
    localizer = Localizer(node.site, node.mailbox, node.clerk(), node.clerk())
    node.serve(lambda letters: localizer.tick(letters, time.monotonic()), localizer.counters, localizer.is_active)
