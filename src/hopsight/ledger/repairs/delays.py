"""Each prober's last report of round trips."""

from typing import Any

import numpy as np

from hopsight.base.repairs import DelayReport, Pause, RoundTrips, StandingQueue
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, get_under, put


def publish(etcd: Etcd, prober: str, report: DelayReport) -> None:
    etcd.write(put(keys.named(keys.DELAY, prober), encode(report)), etcd.deadline())


def encode(report: DelayReport) -> bytes:
    first, *more = map(_fields_of, report.stretches)
    queues, pauses = (
        [each.model_dump(exclude={"sentence"}) for each in found] for found in (report.queues, report.pauses)
    )
    return codec.pack(topology=report.topology, **first, queues=queues, pauses=pauses, more=more)


def _fields_of(trips: RoundTrips) -> dict[str, Any]:
    times = np.array([trips.p50_s, trips.p99_s], "<f4")
    return {"first_rack": trips.first_rack, "shape": times.shape, "times": times.tobytes()}


def _round_trips(fields: dict[str, Any]) -> RoundTrips:
    return RoundTrips(fields["first_rack"], *np.frombuffer(fields["times"], "<f4").reshape(fields["shape"]))


def read(etcd: Etcd) -> dict[str, tuple[int, bytes]]:
    """For each prober, the revision of its record, and the record."""
    (stored,) = etcd.read(get_under(keys.DELAY))
    return {keys.name_in(keys.DELAY, entry.key): (entry.mod_revision, entry.value) for entry in stored}


def decode(record: bytes) -> DelayReport:
    fields = codec.unpack(record)
    more = tuple(map(_round_trips, fields.get("more", ())))
    queues = [*map(StandingQueue.model_validate, fields["queues"])]
    pauses = tuple(map(Pause.model_validate, fields.get("pauses", ())))
    return DelayReport(fields["topology"], *_round_trips(fields), queues, pauses, more)
