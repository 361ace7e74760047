"""When a store may start while the cluster has no quorum, and when it must stop. No I/O here.

The members of the Raft cluster never change, so every confirmed write is on a majority of the configured disks.
But a store that comes back cannot tell its disk from an old copy of it. It may have forgotten writes that it
confirmed, and with a store that merely lags it would form a majority that never heard of them. So without a
quorum, every store stops and says how far its log goes. Only a bare majority starts, the newest log among them:
each is needed for a quorum, and Raft lets none vote for a log older than its own, so the newest wins.
The starters compare their contents before they serve, and if these differ, another majority is tried.

`hopsight_lab.stores.model` searches these rules over every order of failures.
"""

from collections.abc import Mapping
from itertools import combinations, pairwise
from typing import Literal

from pydantic import BaseModel

from hopsight.base.records import LostWrites
from hopsight.ledger.store.wal import LogEnd


class Round(BaseModel):
    """A decision to start, made by its first starter. It holds only for the very stops on which it was made."""

    stops: dict[str, str]  # of the starters, in the order in which they start
    generation: int
    empty: list[str] = []  # starters that begin with an empty copy. If all do, the ledger is a new one
    settles_dispute: bool = False  # the stores of an earlier round had different contents
    loss: LostWrites | None = None

    @property
    def starters(self) -> list[str]:
        return list(self.stops)


class Report(BaseModel):
    """What a guard tells the others."""

    state: Literal["waiting", "starting", "serving"]
    stop: str = ""  # random, and new each time that its etcd has stopped
    stopped_at: int = 0  # when that was drawn, in milliseconds of Unix time
    generation: int = 0  # of the ledger on its disk; 0 if it has no copy
    log_end: LogEnd | None = None
    damage: str | None = None  # why etcd cannot be started on its disk
    unserved: bool = False  # no client has written to this generation, so its copy lacks nothing
    served_at: int = 0  # when its copy last had a quorum and clients, in milliseconds of Unix time
    made_for: list[str] = []  # the stores' peer addresses in its copy, if they are not those of the configuration
    first_start: int = 0  # the generation of a new ledger, if an operator has asked for one
    committed: tuple[int, int] = (0, 0)  # the highest generation and log index that it has seen or heard to be
    round: Round | None = None  # on which it started
    lacks_leader: bool = False  # it is serving, but its etcd has had none for longer than an election takes
    is_loading: bool = False  # in that round, its etcd has not yet read its disk
    digest: str | None = None  # of its contents in that round
    differs_from: list[str] = []  # stores whose contents were not the same as its own
    is_uncompared: bool = False  # it serves a leader's snapshot, so that it agrees with the leader shows nothing
    has_bad_record: bool = False  # one fails its checksum, which is looked for once it has differed
    gone: list[str] = []  # stores whose disks an operator has given up
    found_gone: list[str] = []  # those of them that it has only its disk's word for, which may be an old one
    # Stops of damaged stores whose last entries it could not take. None if it does not say.
    tried_in_vain: list[str] | None = None
    free_mb: int = 0
    lacks_room: bool = False  # for a copy, so it stays out while the others have a quorum
    sync_ms: float = 0  # how long its etcd has lately waited for an fsync of its log, on average; 0 if unknown
    refuses_writes: bool = False  # its disk does, so it would be a poor choice to take a new copy
    certificate_ends_at: int = 0  # of those that it started with, in Unix time; 0 without TLS

    @property
    def is_up(self) -> bool:
        return self.state == "serving" and not self.lacks_leader


Reports = Mapping[str, Report | None]  # one for each configured store; None if its guard did not answer


def majority(reports: Reports) -> int:
    return len(reports) // 2 + 1


def given_up(reports: Reports) -> set[str]:
    """The stores that the operator has given up, and that have not returned since. A store's return begins a new term,
    so a disk that has missed a term may have missed that."""
    stores = heard(reports).values()
    newest = max((_term_of(report) for report in stores if not report.unserved), default=(0, 0))
    return {name for r in stores for name in r.gone if name not in r.found_gone or _term_of(r) >= newest}


def _term_of(report: Report) -> tuple[int, int]:
    return report.generation, report.log_end[0] if report.log_end else 0


def is_held_gone(reports: Reports, me: str) -> bool:
    """Whether a running store holds `me` to be gone. If `me` joined, it would confirm writes and not be waited for."""
    return any(me in report.gone for report in heard(reports).values() if report.state != "waiting")


def unheard(reports: Reports) -> list[str]:
    """The stores whose silence holds everything up: any of them could have the newest log."""
    gone = given_up(reports)
    return [name for name, report in reports.items() if report is None and name not in gone]


def heard(reports: Reports) -> dict[str, Report]:
    return {name: report for name, report in reports.items() if report}


def copies(reports: Reports) -> dict[str, Report]:
    """The stores that have a copy of the newest generation, the newest log first."""
    used = {name: disk for name, disk in heard(reports).items() if disk.generation or disk.log_end or disk.damage}
    generation = max((disk.generation for disk in used.values()), default=0)
    names = sorted(used, key=lambda name: (used[name].log_end or (0, 0), name), reverse=True)
    return {name: used[name] for name in names if used[name].generation == generation}


def newer_but_damaged(reports: Reports) -> list[str]:
    """The stores whose damaged disks hold writes that no sound disk has. Only the operator may give those up."""
    disks = copies(reports)
    newest_sound = max((disk.log_end or (0, 0) for disk in disks.values() if not disk.damage), default=(0, 0))
    return [name for name, disk in disks.items() if disk.damage and (disk.log_end or (0, 0)) > newest_sound]


def served_since(reports: Reports, restored_at: int, generation: int) -> list[str]:
    """The stores that have overtaken a restore. Its generation is the later one, and would undo what they confirmed."""
    others = {name: report for name, report in heard(reports).items() if report.generation != generation}
    return [name for name, report in others.items() if 0 < restored_at < report.served_at]


def logs_to_take(reports: Reports, me: str) -> list[str]:
    """The damaged stores whose last entries the waiting store `me` should add to its own log: see `rescue`."""
    own = copies(reports).get(me)
    if not own or own.damage or not own.log_end or unheard(reports):
        return []
    return newer_but_damaged(reports) if all(r.state == "waiting" for r in heard(reports).values()) else []


def being_rescued(reports: Reports) -> list[str]:
    """The damaged stores whose last entries a sound one has yet to try to take."""
    stores = heard(reports)
    tried = {me: own.tried_in_vain for me, own in stores.items() if own.tried_in_vain is not None}
    return sorted({name for me in tried for name in logs_to_take(reports, me) if stores[name].stop not in tried[me]})


def round_to_start(reports: Reports, me: str) -> Round | None:
    """The round on which the waiting store `me` may start now. Each starter follows the one before, whose etcd it may
    need to ask for members."""
    stores = heard(reports)
    for name, report in stores.items():
        decided = report.round
        if decided and decided.stops.get(me) == stores[me].stop and (name, me) in pairwise(decided.starters):
            return decided
    decided = next_round(reports)
    return decided if decided and decided.starters[0] == me else None


def next_round(reports: Reports) -> Round | None:
    """The round to start on; None while any store may still be running, or until an operator has acted."""
    stores, disks, gone = heard(reports), copies(reports), given_up(reports)
    if unheard(reports) or len(stores) < majority(reports) or any(r.state != "waiting" for r in stores.values()):
        return None
    if not disks:
        founder = max(stores, key=lambda name: (stores[name].first_start, name))
        generation = stores[founder].first_start
        return _with_empty(reports, [founder], generation, founds=True) if generation and stores == reports else None
    sound = [name for name, disk in disks.items() if not disk.damage]
    if not sound or not disks[sound[0]].log_end or set(newer_but_damaged(reports)) - gone:
        return None
    newest, disputed = disks[sound[0]], any(disk.differs_from for disk in disks.values())
    committed, loss = max(report.committed for report in stores.values()), _known_loss(reports, newest)
    # Terms may be used again after a log is left out, so that log must never be compared with the later ones.
    # One that is left out may have gone on to later generations. But some store here has stopped since they began.
    next_generation = max(newest.generation + 1, committed[0] + 1, *(report.stopped_at for report in stores.values()))
    generation = next_generation if loss or gone - set(sound) else newest.generation
    # A difference from a store with a bad record casts no doubt on the other, which may then be copied.
    to_blame = {name for name, disk in disks.items() if disk.has_bad_record}
    in_doubt = any(set(disk.differs_from) - to_blame for name, disk in disks.items() if name not in to_blame)
    for group in combinations([name for name in sound if name not in to_blame], majority(reports)):
        if not any(set(disks[name].differs_from) & set(group) for name in group):
            stops = {name: disks[name].stop for name in group}
            return Round(stops=stops, generation=generation, settles_dispute=in_doubt, loss=loss)
    if newest.unserved and not disputed:
        return _with_empty(reports, sound[:1], generation, loss=loss)
    # A store that was given up can have come to hold the only copy before its mark was taken back.
    trusted = [name for name in sound if name not in gone] or sound
    if set(reports) - set(trusted) <= gone and (len(trusted) == 1 or not disputed):
        text = f"{' and '.join(sorted(gone - set(trusted)))} were given up, with any writes that only they held"
        return _with_empty(reports, trusted, next_generation, loss=loss or LostWrites(text=text, by_operator=True))
    return None


def _with_empty(
    reports: Reports, first: list[str], generation: int, founds: bool = False, loss: LostWrites | None = None
) -> Round:
    stores = heard(reports)
    rest = sorted((name for name in stores if name not in first), key=lambda name: stores[name].refuses_writes)
    starters = [*first, *rest][: majority(reports)]
    empty = starters if founds else starters[len(first) :]
    return Round(stops={name: stores[name].stop for name in starters}, generation=generation, empty=empty, loss=loss)


def _known_loss(reports: Reports, newest: Report) -> LostWrites | None:
    if damaged := newer_but_damaged(reports):
        return LostWrites(text=f"{', '.join(damaged)} was given up, and its log went furthest", by_operator=True)
    generation, index = max(report.committed for report in heard(reports).values())
    end = newest.log_end[1] if newest.log_end else 0
    if (newest.generation, end) >= (generation, index):
        return None
    how_many = f"at least {index - end} committed log entries" if generation == newest.generation else "a newer ledger"
    return LostWrites(text=f"the stores have lost {how_many}: every disk that held a copy is empty or old")


def is_void(reports: Reports, started_on: Round) -> bool:
    """Whether a starter has stopped since the round was decided, has started on another, or has been given up."""
    return any(
        report.stop != stop or report.round not in (None, started_on)
        if (report := reports[name])
        else name in given_up(reports)
        for name, stop in started_on.stops.items()
    )


def digests(reports: Reports, started_on: Round) -> dict[str, str]:
    """The digests that the round's starters have made so far."""
    return {name: r.digest for name, r in heard(reports).items() if r.round == started_on and r.digest}


def loading(reports: Reports, started_on: Round) -> dict[str, bool]:
    """Whether each starter that has begun on the round is still loading."""
    return {name: r.is_loading for name, r in heard(reports).items() if r.round == started_on}


def is_needed(reports: Reports, me: str) -> bool:
    """Whether too few others have a sound copy to start without `me`."""
    others = [name for name, disk in copies(reports).items() if name != me and disk.log_end and not disk.damage]
    return len(others) < majority(reports)


def must_stop(reports: Reports, is_overdue: bool = False) -> bool:
    """Whether a store with no leader must stop, since too few are running to elect one, counting the silent.

    If they are enough and have long failed to, it stops for any store that waits. To stop is always safe.
    """
    running = [name for name, report in heard(reports).items() if report.state != "waiting"]
    if is_overdue and not unheard(reports) and len(running) < len(heard(reports)):
        return True
    return len(running) + len(unheard(reports)) < majority(reports)


def is_left_behind(reports: Reports, me: str) -> bool:
    """Whether the others have become another cluster, which will never give this leaderless store a leader."""
    stores = heard(reports)
    return any(r.state == "serving" and r.generation > stores[me].generation for r in stores.values())


def is_outvoted(reports: Reports, me: str) -> bool:
    """Whether a majority of the stores serve a later generation than `me`."""
    stores = heard(reports)
    later = [r for r in stores.values() if r.state == "serving" and r.generation > stores[me].generation]
    return len(later) >= majority(reports)
