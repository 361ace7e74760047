"""A localizer as a process. One runs beside each analyzer."""

import math
import sys
import time

import structlog

from hopsight.config import Config
from hopsight.localizer.localizer import Localizer
from hopsight.messages import LOCALIZER
from hopsight.runtime import Node, ThreadClerk

SWITCH_INTERVAL_S = 0.0005
FIRST_REST_S, LONGEST_REST_S = 0.05, 5.0  # from the sixth error in a row, long enough for a standby to take over
SOUND_AFTER_S = 30.0

log = structlog.get_logger()


def run(config: Config, name: str) -> None:
    """Localizers hear the same evidence, so what makes one raise an exception would end them all at once.
    Instead each drops its evidence and starts afresh from the ledger, as a standby would."""
    # An alert is written by another thread, which would wait 5 ms at each step while this one goes on weighing.
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    node = Node(config, LOCALIZER, name)
    clerks, errors, rest_s = (node.clerk(), node.clerk()), 0, FIRST_REST_S
    while node.running:
        started_at = time.monotonic()
        try:
            _serve(node, clerks, errors)
        except Exception:
            errors += 1
            log.exception("the localizer met an error, and starts afresh", errors=errors)
            for clerk in clerks:
                clerk.disown()
            rest_s = FIRST_REST_S if time.monotonic() - started_at > SOUND_AFTER_S else rest_s
            time.sleep(rest_s)
            rest_s = min(2 * rest_s, LONGEST_REST_S)


def _serve(node: Node, clerks: tuple[ThreadClerk, ThreadClerk], errors: int) -> None:
    localizer = Localizer(node.site, node.mailbox, clerks[0], clerks[1])
    localizer.counters["inference_errors"] = errors

    def tick(letters: list[tuple[str, tuple]]) -> float:
        """One that is astray would take itself to be in charge, and replace the others' views with its blind ones."""
        return math.inf if node.stands_aside() else localizer.tick(letters, time.monotonic())

    node.serve(tick, localizer.counters, localizer.is_active)
