"""Promise 3: host overload never produces a switch alert."""

from collections.abc import Iterator

import numpy as np

from hopsight_lab.checks.downtime import Spans
from hopsight_lab.checks.either import sound_gear_behind
from hopsight_lab.checks.evidence import false_alerts
from hopsight_lab.checks.limits import AFTERMATH_S
from hopsight_lab.record.record import Fate, Record, find


def no_host_alerts(record: Record) -> Iterator[str]:
    for alert in false_alerts(record):
        if Spans.of(record.host_trouble).near(alert.seen_at, after_s=AFTERMATH_S):
            yield f"{alert} names a sound switch while hosts are overloaded or silent"
    for alert in record.claims:
        listed = np.array([int(item.probe_id) for item in alert.evidence], np.uint64)
        rows, on_wire = find(listed, record.wire.probe_id)
        on_wire &= ~np.isin(record.wire.event[rows], [episode.index for episode in sound_gear_behind(record, alert)])
        by_hosts = np.count_nonzero(np.isin(record.wire.fate[rows[on_wire]], (Fate.late, Fate.host_dropped)))
        if by_hosts > max(1, len(listed) / 10):
            yield f"{alert} rests on {by_hosts} probes that hosts delayed or dropped"
