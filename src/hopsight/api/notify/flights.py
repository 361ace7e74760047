"""Requests to a webhook that go on in the background, so that one that hangs holds up no other switch's."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

from hopsight.api.notify.answers import Answer
from hopsight.api.notify.turns import Turn

PATIENCE_S = 0.5  # chosen: what a request that hangs costs the others. It also keeps those in flight to about ten


class Flights:
    """For one notifier's thread."""

    def __init__(self) -> None:
        self._flying: dict[Turn, Future[Answer]] = {}
        self._usual_s = 0.0  # a receiver that is slow for every event still gets one at a time

    @property
    def switches(self) -> set[str]:
        return {turn.switch for turn in self._flying}

    def ask(self, turn: Turn, request: Callable[[], Answer]) -> Answer | None:
        """None if the answer is to be had later, from `landed`."""
        flight = self._flying[turn] = Future[Answer]()
        threading.Thread(target=_fly, args=(flight, request), name="webhook-request", daemon=True).start()
        return self._take(turn) if wait([flight], max(PATIENCE_S, 2 * self._usual_s)).done else None

    def landed(self) -> tuple[Turn, Answer] | None:
        turn = next((turn for turn, flight in self._flying.items() if flight.done()), None)
        return (turn, self._take(turn)) if turn else None

    def _take(self, turn: Turn) -> Answer:
        if not (answer := self._flying.pop(turn).result()).error:
            self._usual_s = answer.took_s
        return answer


def _fly(flight: Future[Answer], request: Callable[[], Answer]) -> None:
    try:
        flight.set_result(request())
    except Exception as error:  # for the notifier's thread
        flight.set_exception(error)
