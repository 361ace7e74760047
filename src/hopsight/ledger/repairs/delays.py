"""Each prober's last report of round trips."""

import numpy as np

from hopsight.base.repairs import DelayReport, Pause, StandingQueue
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, get_under, put


def publish(etcd: Etcd, prober: str, report: DelayReport) -> None:
    etcd.write(put(keys.named(keys.DELAY, prober), encode(report)), etcd.deadline())


def encode(report: DelayReport) -> bytes:
    times = np.array([report.p50_s, report.p99_s], "<f4")
    fields = {"topology": report.topology, "first_rack": report.first_rack, "shape": times.shape}
    queues, pauses = (
        [each.model_dump(exclude={"sentence"}) for each in found] for found in (report.queues, report.pauses)
    )
    return codec.pack(**fields, times=times.tobytes(), queues=queues, pauses=pauses)


def read(etcd: Etcd) -> dict[str, tuple[int, bytes]]:
    """For each prober, the revision of its record, and the record."""
    (stored,) = etcd.read(get_under(keys.DELAY))
    return {keys.name_in(keys.DELAY, entry.key): (entry.mod_revision, entry.value) for entry in stored}


def decode(record: bytes) -> DelayReport:
    fields = codec.unpack(record)
    p50_s, p99_s = np.frombuffer(fields["times"], "<f4").reshape(fields["shape"])
    queues = [*map(StandingQueue.model_validate, fields["queues"])]
    pauses = tuple(map(Pause.model_validate, fields.get("pauses", ())))
    return DelayReport(fields["topology"], fields["first_rack"], p50_s, p99_s, queues, pauses)
