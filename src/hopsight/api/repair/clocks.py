"""The timeline goes by this node's clock: how others' times are put on it, and whether it can be trusted. No I/O."""

import math
import statistics
from collections.abc import Iterator, Mapping

from hopsight.api.coverage import STALE_AFTER_S
from hopsight.api.wording import duration
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert
from hopsight.ledger.repairs.happening import EVERYWHERE, Happening

CLOCKS_DIFFER = "clocks_differ"
AGREE_S = 5.0  # chosen: more than a node's report or an alert's event takes to get here


def of_clock(own: str, nodes: Mapping[str, Mapping[str, float]], since: float, now: float) -> Iterator[Happening]:
    """Nothing while most probers and analyzers have this node's time. `nodes` has their counters, from a fresh view."""
    ahead_s = _ahead_s(nodes, now)
    apart_s = [abs(seconds) for seconds in ahead_s if not -AGREE_S <= seconds <= AGREE_S + STALE_AFTER_S]
    if apart_s and 2 * len(apart_s) >= len(ahead_s):
        text = (
            f"The clock of {own} differs by about {duration(statistics.median(apart_s))} from those of {len(apart_s)} "
            f"of the {len(ahead_s)} probers and analyzers, so past times may be wrong by as much."
        )
        yield Happening("clock", "", own, CLOCKS_DIFFER, text, [[since, now]], [(EVERYWHERE, None, None, None)])


def is_shared(nodes: Mapping[str, Mapping[str, float]], now: float) -> bool:
    """Whether most probers and analyzers are seen to have this node's time."""
    return bool(_ahead_s(nodes, now)) and not any(of_clock("", nodes, now, now))


def _ahead_s(nodes: Mapping[str, Mapping[str, float]], now: float) -> list[float]:
    told = (counters for name, counters in nodes.items() if not name.startswith("localizer/"))
    return [now - counters["clock_at"] / 1000 for counters in told if "clock_at" in counters]


class AlertTimes:
    """An event has the time of its writer's clock. Here it is kept within the time in which this node learnt of it."""

    def __init__(self) -> None:
        self._known: dict[str, dict[tuple[int, float], AlertEvent]] = {}  # by switch, and by `seq` and `at` as written

    def of(self, alert: Alert, since: float | None, now: float) -> Alert:
        """Its events that are new here came after `since`, if that is known."""
        known, earliest = self._known.get(alert.fired.switch, {}), -math.inf if since is None else since - AGREE_S
        self._known[alert.fired.switch] = events = {
            (it.seq, it.at): known.get((it.seq, it.at)) or _timed_here(it, earliest, now) for it in alert.events
        }
        return Alert(tuple(events.values()), alert.position)


def _timed_here(event: AlertEvent, earliest: float, now: float) -> AlertEvent:
    return event if earliest <= event.at <= now + AGREE_S else event.model_copy(update={"at": now})
