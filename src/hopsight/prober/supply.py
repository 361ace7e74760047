"""Whether a prober is getting the batches that it asks for, which its heartbeats tell the other nodes. No I/O.

It can send nothing without them, whatever holds them up: a hung disk, rules that it has not read, or no probe IDs left.
"""

import math
from collections.abc import Callable
from typing import Any

import structlog

from hopsight.base.controls import Controls
from hopsight.cluster.liveness import IN_TOUCH_S, STEADY_S, STRANDED_S, Supply
from hopsight.cluster.messages import LedgerClient

log = structlog.get_logger()


class WatchedSupply:
    """The ledger client for a prober's batches. It passes each call on, and notes what came of it."""

    def __init__(self, ledger_client: LedgerClient, clock: Callable[[], float]) -> None:
        self._ledger_client, self._clock = ledger_client, clock
        self._wanted_at = math.inf  # when it first asked, since it last got what it asked for
        self._got_at = self._unbroken_since = -math.inf
        self._is_stalled = False

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        def note(answer: object) -> None:
            if isinstance(answer, list) or (method == "commit_intent" and answer is True):
                now = self._clock()
                self._unbroken_since = self._unbroken_since if now - self._got_at < IN_TOUCH_S else now
                self._got_at, self._wanted_at = now, math.inf
            elif method == "read_controls" and isinstance(answer, Controls):  # by the present rules it has no work
                self._wanted_at = math.inf
            then(answer)

        self._wanted_at = min(self._wanted_at, self._clock())
        self._ledger_client.ask(method, *args, then=note, by=by)

    def state(self) -> Supply:
        now, was_stalled = self._clock(), self._is_stalled
        self._is_stalled = now - self._wanted_at > STRANDED_S
        if self._is_stalled and not was_stalled:
            log.warning("this prober gets no probe IDs: check its disk, and its way to the stores and the api nodes")
        if self._is_stalled:
            return Supply.STALLED
        is_steady = now - self._got_at < IN_TOUCH_S and now - self._unbroken_since > STEADY_S
        return Supply.STEADY if is_steady else Supply.UNKNOWN
