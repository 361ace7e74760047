"""Looking after the disks of a cluster that is serving."""

from hopsight.ledger import keys
from hopsight.ledger.etcd import Member, Message, rpc
from hopsight.ledger.store.rules import Reports

CALL_S = 1.0
DEFRAGMENT_S = 30.0
WASTE_BYTES = 256 * 2**20
LIVE_BYTES = 128 * 2**20


def flag_full_disks(leader: Member, reports: Reports, min_free_mb: int) -> None:
    """Stops probing while a store is short of disk. One that is down does not count, so the flag cannot stick."""
    short = [name for name, report in reports.items() if report and report.free_mb < min_free_mb]
    sentence = f"less than {min_free_mb} MB of disk is free on {', '.join(short)}".encode() if short else None
    flag = leader.call("KV/Range", rpc.RangeRequest(key=keys.DISK_FULL), CALL_S).kvs
    if sentence and not (flag and flag[0].value == sentence):
        leader.call("KV/Put", rpc.PutRequest(key=keys.DISK_FULL, value=sentence), CALL_S)
    elif flag and not sentence:
        leader.call("KV/DeleteRange", rpc.DeleteRangeRequest(key=keys.DISK_FULL), CALL_S)


def shrink(member: Member, status: Message) -> None:
    """etcd reuses freed pages, so its file grows only with a backlog. Gives the space back once that has drained.

    A member answers nothing while it copies what is live, so this waits until that is little.
    """
    if status.dbSize - status.dbSizeInUse > WASTE_BYTES and status.dbSizeInUse < LIVE_BYTES:
        member.call("Maintenance/Defragment", rpc.DefragmentRequest(), DEFRAGMENT_S)
