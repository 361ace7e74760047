"""A localizer as a process. One or more run beside each analyzer."""

import math
import sys
import time

from hopsight.base.config import Config
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.cluster.node import Node
from hopsight.localizer.machine import take_unlisted_port
from hopsight.localizer.node import LocalizerNode
from hopsight.localizer.tuning import PASS_S

SWITCH_INTERVAL_S = 0.0005


def run(config: Config, name: str) -> None:
    # An alert is written by another thread, which would wait 5 ms at each step while this one goes on weighing.
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    is_untried = take_unlisted_port(config, name)
    node = Node(config, LOCALIZER, name)
    cells = LocalizerNode(
        node.site,
        node.transport,
        node.ledger_client(),
        node.ledger_client(),
        stopwatch=time.monotonic,
        survives_errors=True,
        versions=node.versions,
    )

    def tick(received: list[tuple[str, tuple]]) -> float:
        """A localizer that is astray would take itself to be in charge, and replace the others' views with its blind
        ones. So would one on a port that nobody listed, and that a firewall closes to other machines."""
        nonlocal is_untried
        if is_untried:
            live = node.transport.live
            is_untried = not (live(PROBER) and 2 * len(live(ANALYZER)) > len(config.analyzers))
        is_aside = node.stands_aside() or is_untried
        node.transport.ledger.is_outnumbered |= is_untried
        now = time.monotonic()
        due = math.inf if is_aside else cells.tick(received, now)
        return min(due, now + PASS_S * node.site.batching) if cells.cells else due  # so a standby takes over in a pass

    node.serve(tick, cells.counters, cells.wakes_for_messages)
