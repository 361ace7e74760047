"""The timeline goes by this node's clock: how others' times are put on it, and whether it can be trusted. No I/O."""

import statistics
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert
from hopsight.ledger.repairs.happening import EVERYWHERE, Happening
from hopsight.ledger.repairs.stretch import Filed, Stretch
from hopsight.repair.happenings import MITIGATED
from hopsight.status.coverage import STALE_AFTER_S
from hopsight.status.wording import duration

CLOCKS_DIFFER = "clocks_differ"
AGREE_S = 5.0  # chosen: more than a node's report or an alert's event takes to get here


def of_clock(own: str, nodes: Mapping[str, Mapping[str, float]], since: float, now: float) -> Iterator[Happening]:
    """A happening if this node's clock differs from that of half the probers and analyzers. `nodes` has their counters,
    from a fresh view."""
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


class Before(NamedTuple):
    """What the timeline had of the alerts when they were last noted, by any node."""

    filed: Filed
    began: Mapping[tuple[str, str], float]  # its last span: of each that was open, by its switch and `seq`
    mitigated: frozenset[str] = frozenset()  # the switches of those that were

    @classmethod
    def of(cls, stretch: Stretch) -> "Before":
        rows = stretch.packed.unpacked(range(len(stretch.packed.rows))) if stretch.packed else ()
        were_open = [it for it in rows if it.source == "alert" and it.spans[-1][1] >= stretch.filed.at]
        began = {(it.switch, it.tag.partition("/")[0]): it.spans[-1][it.kind == MITIGATED] for it in were_open}
        return cls(stretch.filed, began, frozenset(it.switch for it in were_open if it.kind == MITIGATED))

    def start_of(self, alert: Alert) -> float | None:
        return self.began.get((alert.fired.switch, str(alert.fired.seq)))

    def has_all_of(self, ended: Alert) -> bool:
        return ended.position <= self.filed.cursor and self.start_of(ended) is None


class AlertTimes:
    """An event has the time of its writer's clock. Here it is kept within the time in which it became known."""

    def __init__(self) -> None:
        self._known: dict[str, dict[tuple[int, float], AlertEvent]] = {}  # by switch, and by `seq` and `at` as written

    def of(self, alert: Alert, before: Before, now: float) -> Alert:
        """The alert with its times on this node's clock. New events came after `before`, or within the alert if that
        was open then."""
        known, began = self._known.get(alert.fired.switch, {}), before.start_of(alert)

        def timed(event: AlertEvent) -> AlertEvent:
            if began is None or event.state == "resolved":
                return _timed_here(event, before.filed.at - AGREE_S, now)
            return event.model_copy(update={"at": began}) if event is alert.fired else _timed_here(event, began, now)

        self._known[alert.fired.switch] = events = {
            (it.seq, it.at): known.get((it.seq, it.at)) or timed(it) for it in alert.events
        }
        return Alert(tuple(events.values()), alert.position)


def _timed_here(event: AlertEvent, earliest: float, now: float) -> AlertEvent:
    return event if earliest <= event.at <= now + AGREE_S else event.model_copy(update={"at": now})
