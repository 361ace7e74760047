"""Each prober's last report of round trips."""

import numpy as np

from hopsight.base.repairs import DelayReport, StandingQueue
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, get_under, put


def publish(etcd: Etcd, prober: str, report: DelayReport) -> None:
    times = np.array([report.p50_s, report.p99_s], "<f4")
    fields = {"topology": report.topology, "first_rack": report.first_rack, "shape": times.shape}
    value = codec.pack(**fields, times=times.tobytes(), queues=[queue.model_dump() for queue in report.queues])
    etcd.write(put(keys.named(keys.DELAY, prober), value), etcd.deadline())


def read(etcd: Etcd) -> dict[str, tuple[int, bytes]]:
    """For each prober, the revision of its record, and the record."""
    (stored,) = etcd.read(get_under(keys.DELAY))
    return {keys.name_in(keys.DELAY, entry.key): (entry.mod_revision, entry.value) for entry in stored}


def decode(record: bytes) -> DelayReport:
    fields = codec.unpack(record)
    p50_s, p99_s = np.frombuffer(fields["times"], "<f4").reshape(fields["shape"])
    queues = [*map(StandingQueue.model_validate, fields["queues"])]
    return DelayReport(fields["topology"], fields["first_rack"], p50_s, p99_s, queues)
