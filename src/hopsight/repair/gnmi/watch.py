"""What an api node keeps of the switches' own state."""

import math
import time
from collections.abc import Callable, Collection

from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.repair.gnmi import report
from hopsight.repair.gnmi.feed import Feed, Health
from hopsight.repair.gnmi.power import PowerHolds, forwarding_s, maybe_off
from hopsight.repair.schema import CounterReport
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import Picture
from hopsight.topology.addresses import address_text
from hopsight.topology.fabric import Fabric

POWER_S, WORDS_S = 0.25, 2.0  # chosen: how often the alerts that may be off are reviewed, and the others' ports read
MOST_WORDED, MOST_NOTICES = 50, 200  # chosen: the worst alerts, whose counters are read unasked; and likewise
PATIENCE_S = 0.5


class SwitchWatch:
    """The switches' state at one api node. Thread-safe. Nothing on a page's way waits for the collector."""

    def __init__(self, settings: Gnmi, fabric: Fabric) -> None:
        """Raises BadInput."""
        self.feed, self.power = Feed(settings), PowerHolds(settings, time.monotonic())
        self.health = Health(0, len(fabric), None)
        self.clean_s: Callable[[str], float | None] = lambda switch: None  # see `StandIn.clean_s`
        self._follow(fabric)
        self._settled_at = time.monotonic() + 5 * settings.sample_s + len(fabric) / 200 * (not settings.gnmic)
        self._readings: tuple[float, dict[tuple[str, int], list[str]]] = -math.inf, {}

    def _follow(self, fabric: Fabric) -> None:
        self._fabric = fabric
        self.feed.follow(
            {name: address_text(fabric, key) for name, key in zip(fabric.names, fabric.address, strict=True)}
        )

    @property
    def trouble(self) -> str | None:
        (followed, switches, why), is_settled = self.health, time.monotonic() > self._settled_at
        return f"gNMI follows {followed:,} of {switches:,} switches; {why}" if why and is_settled else None

    def review_power(self, alerts: AlertState, wiring: Wiring, picture: Picture) -> None:
        """Judges the alerts whose switches may be off, and ends the holds that are due to, whether or not any
        Alertmanager can be reached."""
        if own := [alert for alert in map(alerts.last.__getitem__, alerts.open) if maybe_off(alert.claim)]:
            views = self.feed.read(self.power.ports(own, wiring))
            self.power.review(own, wiring, views, time.monotonic(), time.time())
            for alert in own:
                self.holds(alert, picture)

    def read_ahead(self, alerts: AlertState, wiring: Wiring) -> None:
        """Reads the counters of the worst alerts' ports. A rate takes two samples, so the counters are read before
        anybody asks."""
        if wiring.fabric is not self._fabric:
            self._follow(wiring.fabric)
        self.health, worst = self.feed.health(), alerts.worst_first()[:MOST_WORDED]
        ports = {port for alert in worst for some in report.ports_of(alert.claim, wiring) for port in some}
        views, now = self.feed.read(ports, counted=True), time.monotonic()
        reports = (report.report_on(it.claim, wiring, views, self.power.verdict(it, now)) for it in worst)
        self._readings = now, {_name(alert): each.readings for alert, each in zip(worst, reports, strict=True)}

    def holds(self, alert: Alert, picture: Picture) -> bool:
        """Whether the alert's switches are off, or may be about to be shown so."""
        forwards_s = forwarding_s(alert.claim, picture, self.clean_s(alert.claim.switch))
        return self.power.holds(alert, forwards_s, time.monotonic(), time.time())

    def for_page(self, alert: Alert) -> tuple[AlertEvent, list[str]]:
        """An alert's claim with the causes that are left, and what the counters last said."""
        now, (read_at, readings) = time.monotonic(), self._readings
        is_fresh = now - read_at < 3 * WORDS_S and alert.state != "resolved"
        return self.power.verdict(alert, now).narrowed(alert.claim), readings.get(_name(alert), []) * is_fresh

    def switched_off(self, alerts: AlertState, picture: Picture) -> dict[str, str]:
        """For each open alert that is held back because its switches are off, a sentence that says so."""
        own = (
            (alert, self.power.verdict(alert, time.monotonic())) for alert in map(alerts.last.get, alerts.open) if alert
        )
        return {
            it.fired.switch: "; ".join(said.readings) for it, said in own if said.is_off and self.holds(it, picture)
        }

    def report(self, alert: Alert, wiring: Wiring) -> CounterReport:
        views = self.feed.read(
            {port for some in report.ports_of(alert.claim, wiring) for port in some}, True, PATIENCE_S
        )
        return report.report_on(alert.claim, wiring, views, self.power.verdict(alert, time.monotonic()))

    def why_out(self, places: Collection[Place], wiring: Wiring) -> dict[Place, str]:
        some = [*places][:MOST_NOTICES]
        views = self.feed.read({port for it in some for port in report.ports_round(it, wiring)}, False, PATIENCE_S)
        return {place: why for place in some if (why := report.why_out(place, wiring, views))}


def _name(alert: Alert) -> tuple[str, int]:
    return alert.fired.switch, alert.claim.seq
