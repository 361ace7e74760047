"""A scenario's `maintenance`, which is no event of the lab's: an operator tells the system of it."""

import time
from collections.abc import Callable
from contextlib import suppress

from hopsight.api.client import RETRY_PAUSE_S, ApiUnavailable, Client

PATIENCE_S = 60.0  # for an API that another event has taken away


def work_on(client: Client, switch: str, wait: Callable[[], None]) -> tuple[float, float]:
    """Keeps the switch in maintenance until `wait` returns. Says when the API confirmed its start and its end."""
    started_at = insist(lambda: client.start_maintenance(switch, by="drill"))
    wait()
    return started_at, insist(lambda: client.end_maintenance(switch))


def insist(call: Callable[[], object]) -> float:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with suppress(ApiUnavailable):
            call()
            return time.time()
        time.sleep(RETRY_PAUSE_S)
    call()
    return time.time()
