"""Requests to a webhook that go on in the background, so that one that hangs holds up no other switch's."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import NamedTuple

from hopsight.ledger.alerts.deliveries import Progress
from hopsight.notify.notifier import Undelivered
from hopsight.notify.queues import Turn

PATIENCE_S = 0.5  # chosen: what a request that hangs costs the others. It also keeps those in flight to about thirty


class Answer(NamedTuple):
    turn: Turn
    generation: int  # the ledger's, when it was sent
    settle: Callable[[Progress, bool], Progress]  # changes the record, given whether it was accepted or else rejected
    error: Undelivered | None
    sent_at: float
    took_s: float


class Flights:
    """The requests that are under way, for use by one notifier's thread."""

    def __init__(self) -> None:
        self.flying: dict[Turn, Future[Answer]] = {}
        self.usual_s = 0.0  # a receiver that is slow for every event still gets one at a time

    def ask(self, turn: Turn, request: Callable[[], Answer]) -> Answer | None:
        """Starts a request and waits a moment. None if the answer is to be had later, from `landed`."""
        flight = self.flying[turn] = Future[Answer]()
        threading.Thread(target=_fly, args=(flight, request), name="webhook-request", daemon=True).start()
        return self._take(turn) if wait([flight], PATIENCE_S).done else None

    def landed(self) -> Answer | None:
        turn = next((turn for turn, flight in self.flying.items() if flight.done()), None)
        return self._take(turn) if turn else None

    def _take(self, turn: Turn) -> Answer:
        if not (answer := self.flying.pop(turn).result()).error:
            self.usual_s = answer.took_s
        return answer


def _fly(flight: Future[Answer], request: Callable[[], Answer]) -> None:
    try:
        flight.set_result(request())
    except Exception as error:  # for the notifier's thread
        flight.set_exception(error)
