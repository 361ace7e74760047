"""Who runs first on a full machine. A prober that is short of CPU sends less, but an analyzer can only fall behind."""

import os
import threading
import time
from pathlib import Path

ANALYZERS_LEAD, NODES_LEAD = 10, 5  # measured: in nice values, over all other work (journal/analyzers-first.md)
SESSION_TURN_S, MOST_TURNS = 0.1, 300  # given: without root, Linux changes one session's nice value in so long


def set_nice(leader: int, nice: int) -> bool:
    """For the group and session that a process leads. Returns whether that is allowed: only root may lower it."""
    try:
        os.setpriority(os.PRIO_PGRP, leader, nice)
    except OSError:
        return False
    threading.Thread(target=_set_for_session, args=(leader, nice), daemon=True).start()
    return True


def _set_for_session(leader: int, nice: int) -> None:
    """Linux may share the CPU among sessions first."""
    for _ in range(MOST_TURNS):
        try:
            Path(f"/proc/{leader}/autogroup").write_text(str(nice))
            return
        except BlockingIOError:
            time.sleep(SESSION_TURN_S)
        except OSError:
            return
