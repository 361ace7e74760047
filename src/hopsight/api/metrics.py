"""Every role's metrics for Prometheus, gathered when an api node is scraped, so that they cost nothing otherwise.

Those of the fabric are in api/series.py. What cannot be known just now is left out, never guessed.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import chain, product
from typing import Any, get_args

from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from hopsight.api.counters import COUNTERS, GAUGES, NOT_COUNTS
from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.records import Notice, Severity
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.store.reports import ask
from hopsight.notify.notifier import Notifier
from hopsight.security import tls
from hopsight.status.coverage import LEFT_OUT, Picture
from hopsight.status.schema import Status

MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@dataclass(frozen=True, eq=False)
class Scrape:
    config: Config
    ledger: Ledger
    status: Status
    picture: Picture
    alerts: AlertState
    notifiers: Sequence[Notifier]
    archiver: Archiver
    warners: Sequence[Notifier] = ()  # which send the notices

    def collect(self) -> Iterable[Metric]:
        own = ProcessCollector(registry=None).collect()
        return chain(self._findings(), self._nodes(), self._stores(), self._ledger(), self._deliveries(), own)

    def _findings(self) -> Iterator[Metric]:
        is_blind = self.status.blind and (self.status.stale or not self.status.paused)
        yield _gauge(
            "ready", "Whether every prober and analyzer reports and every switch is probed.", self.status.ready
        )
        yield _gauge("blind", "Whether this api node is stale, or no probe, reply or copy is seen.", is_blind)
        yield _gauge("paused", "Whether an operator has stopped all probing.", self.status.paused is not None)
        yield _gauge("stale", "Whether this api node has no quorum or no fresh analysis.", self.status.stale)
        yield _gauge("cells", "The cells into which the fabric is divided.", self.picture.cell_count)
        unwatched = self.picture.unwatched_cells if is_blind or not self.status.paused else 0
        yield _gauge("unwatched_cells", "Cells with no fresh analysis, or a blind one, but for a pause.", unwatched)
        reasons = {(reason.coverage, reason.name): count for reason, count in self.picture.reason_counts().items()}
        reasons["unobserved", LEFT_OUT] = self.picture.left_out_count
        yield gauges("switches", "Switches by coverage and its reason.", ("coverage", "reason"), reasons)
        if self.status.stale:
            return
        found = Counter((alert.state, alert.claim.severity) for alert in self.alerts.worst_first())
        alerts = {key: found[key] for key in product(("firing", "acknowledged"), get_args(Severity))}
        yield gauges("open_alerts", "Open switch alerts.", ("state", "severity"), alerts)
        yield _counters("alert_events", "Events in the alert feed.", (), {(): self.alerts.cursor})
        suspects = Counter((suspect.waiting_for,) for suspect in self.picture.suspects)
        yield gauges("suspects", "Switches near lost probes, by why they have no alert.", ("waiting_for",), suspects)
        kinds = Counter(notice.kind for notice in self.picture.notices)
        notices = {(kind,): kinds[kind] for kind in get_args(Notice.model_fields["kind"].annotation)}
        yield gauges("notices", "Trouble that is not a switch alert.", ("kind",), notices)

    def _nodes(self) -> Iterator[Metric]:
        if self.status.stale:
            return
        reported = self.status.nodes
        running = (node.removeprefix("localizer/") for node in reported if node.startswith("localizer/"))
        localizers = [*self.config.localizers, *running]  # a large fabric has some that the file does not list
        nodes = {
            **{("prober", name): reported.get(name) for name in self.config.probers},
            **{("analyzer", name): reported.get(name) for name in self.config.analyzers},
            **{("localizer", name): reported.get(f"localizer/{name}") for name in localizers},
        }
        up = {node: counters is not None for node, counters in nodes.items()}
        yield gauges("node_up", "Whether the owner of some cell hears from it.", ("role", "node"), up)
        counting = {node: counters for node, counters in nodes.items() if counters}
        started = {node: counters.get("started_at", 0) / 1000 for node, counters in counting.items()}
        yield gauges("node_start_time_seconds", "When it started, by its own clock.", ("role", "node"), started)
        for role, meanings in COUNTERS.items():
            of_role = {name: counters for (its_role, name), counters in counting.items() if its_role == role}
            # Known counters start at 0, or Prometheus would miss their first increase.
            for counter in sorted(set(meanings).union(*of_role.values()) - NOT_COUNTS):
                values = {(name,): counters.get(counter, 0) for name, counters in of_role.items()}
                family = gauges if counter in GAUGES else _counters
                yield family(f"{role}_{counter}", (meanings | GAUGES).get(counter, counter), ("node",), values)

    def _stores(self) -> Iterator[Metric]:
        try:
            stores, context = self.config.stores, tls.calling(self.config.security.tls)
        except BadInput:  # our key and certificate may be half renewed
            return
        with ThreadPoolExecutor() as pool:
            answers = pool.map(lambda store: ask(store.guard.reach, context), stores.values())
            reports = dict(zip(stores, answers, strict=True))
        up = {(name,): bool(report and report.is_up) for name, report in reports.items()}
        yield gauges(
            "store_up", "Whether its guard answers and says that etcd is serving under a leader.", ("node",), up
        )
        free = {(name,): report.free_mb << 20 for name, report in reports.items() if report}
        yield gauges("store_free_bytes", "Free space on its disk.", ("node",), free)
        syncs = {(name,): report.sync_ms / 1000 for name, report in reports.items() if report and report.sync_ms}
        yield gauges("store_fsync_seconds", "How long an fsync of its log has lately taken.", ("node",), syncs)

    def _ledger(self) -> Iterator[Metric]:
        yield _gauge("archive_up", "Whether this api node's archiver is working.", self.archiver.trouble is None)
        yield _gauge("archive_holes", "Files of the archive that are missing or damaged.", len(self.archiver.holes))
        try:
            room, backlogs = self.ledger.room(), Deliveries(self.ledger.etcd).backlogs()
        except LedgerUnavailable:
            room, backlogs = None, {}
        yield _gauge("ledger_up", "Whether this api node reaches a quorum of the ledger.", room is not None)
        if room is None:
            return
        fullness = room.fullness(self.config.archive)
        yield _gauge("ledger_used_bytes", "What the ledger holds.", room.used_bytes)
        yield _gauge("ledger_unarchived_batches", "Sealed batches not yet in the archive.", room.unarchived_seals)
        yield _gauge("ledger_fullness_ratio", "How full the ledger is; probing stops at 1.", fullness)
        yield _gauge("probing_stopped", "Whether the ledger refuses new probes for want of room.", bool(room.refusal))
        hooks = {(name,): backlogs[name] for name in self.config.notify.webhooks if name in backlogs}
        for name, meaning, counts in (
            ("backlog", "that it has yet to be sent", {key: backlog.unsent for key, backlog in hooks.items()}),
            ("rejected", "that it rejected", {key: backlog.rejected for key, backlog in hooks.items()}),
        ):
            yield gauges(f"webhook_{name}_events", f"Alert events {meaning}.", ("receiver",), counts)

    def _deliveries(self) -> Iterator[Metric]:
        labels, notifiers = (
            ("kind", "receiver"),
            {(notifier.kind, notifier.name): notifier for notifier in self.notifiers},
        )
        up = {key: is_up for key, notifier in notifiers.items() if (is_up := notifier.is_up) is not None}
        yield gauges("receiver_up", "Whether this api node's last attempt to reach it went well.", labels, up)
        attempts = {
            (*key, result): count for key, notifier in notifiers.items() for result, count in notifier.counters.items()
        }
        attempts |= {(it.kind, it.name, "notices_failed"): it.counters["failed"] for it in self.warners}
        yield _counters("notifications", "This api node's attempts to notify.", (*labels, "result"), attempts)


@dataclass(frozen=True, eq=False)
class Expiries:
    times: Mapping[str, float]

    def collect(self) -> Iterator[Metric]:
        times = {(file,): at for file, at in self.times.items()}
        yield gauges("certificate_expiry_time_seconds", "When one that a node runs with ends.", ("file",), times)


def render(*collectors: Any) -> bytes:
    return b"".join(map(generate_latest, collectors))


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return gauges(name, meaning, (), {(): value})


def gauges(name: str, meaning: str, labels: Sequence[str], samples: Mapping) -> Metric:
    return _filled(GaugeMetricFamily(f"hopsight_{name}", meaning, labels=labels), samples)


def _counters(name: str, meaning: str, labels: Sequence[str], samples: Mapping) -> Metric:
    return _filled(CounterMetricFamily(f"hopsight_{name}", meaning, labels=labels), samples)


def _filled(family: GaugeMetricFamily | CounterMetricFamily, samples: Mapping) -> Metric:
    for values, number in samples.items():
        family.add_metric(values, float(number))
    return family
