"""A localizer as a process. One runs beside each analyzer."""

import time

from hopsight.config import Config
from hopsight.localizer.localizer import Localizer
from hopsight.messages import LOCALIZER
from hopsight.runtime import Node


def run(config: Config, name: str) -> None:
    node = Node(config, LOCALIZER, name)
    localizer = Localizer(node.site, node.mailbox, node.clerk(), node.clerk())
    node.serve(lambda letters: localizer.tick(letters, time.monotonic()), localizer.counters, localizer.is_active)
