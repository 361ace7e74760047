"""Back-pressure. Intents are refused long before etcd is full, so seals and alerts always have room."""

from dataclasses import dataclass

from hopsight.config import Archive
from hopsight.ledger import keys
from hopsight.ledger.etcd import Etcd, get, rpc, times_written


@dataclass(frozen=True)
class Room:
    used_bytes: int
    unarchived_seals: int
    refusal: str | None  # why probing is stopped, as a sentence for the operator


def measure_room(etcd: Etcd, limits: Archive) -> Room:
    counter, trimmed, disk_full = etcd.read(get(keys.SEAL_COUNTER), get(keys.TRIMMED), get(keys.DISK_FULL))
    unarchived = times_written(counter) - keys.number_held(trimmed)
    used_bytes = etcd.call("Maintenance/Status", rpc.StatusRequest()).dbSizeInUse
    refusal = None
    if disk_full:
        refusal = f"probing is stopped: {disk_full[0].value.decode()}"
    elif unarchived >= limits.backlog_seals or used_bytes >= limits.backlog_mb * 2**20:
        refusal = (
            f"probing is stopped: the ledger holds {used_bytes >> 20} MB, with {unarchived} batches not yet archived; "
            f"check that an api node is running and can write to {limits.url or limits.path}"
        )
    return Room(used_bytes, unarchived, refusal)
