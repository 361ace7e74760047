"""When a store may start while the cluster has no quorum. No I/O here.

A store that comes back cannot tell its disk from an old copy of it. It may have forgotten writes that it
confirmed, and with a store that merely lags it would form a majority that never heard of them. So without a
quorum, every store stops and says how far its log goes. Only a bare majority starts, those with the newest logs:
each of them is needed for a quorum, and Raft lets none vote for a log older than its own, so the newest wins.
The rest join afterwards as new members. The starters compare their contents before they serve, and if these
differ, another majority is tried. Where the newest log can have no majority around it, its store starts alone.
"""

from collections.abc import Mapping
from itertools import combinations
from typing import Literal

from pydantic import BaseModel

from hopsight.ledger.store.wal import LogEnd

Kind = Literal["found", "resume", "salvage", "restore"]  # a new ledger; the old one; from one disk; from a backup


class Round(BaseModel):
    """A decision, which holds only for the very stops on which it was made."""

    kind: Kind
    starters: list[str]
    stops: dict[str, str]
    generation: int = 0
    settles_dispute: bool = False  # the stores of an earlier round had different contents

    @property
    def is_alone(self) -> bool:
        return self.kind in ("salvage", "restore")

    def covers(self, name: str, report: "Report") -> bool:
        return self.stops.get(name) == report.stop


class Report(BaseModel):
    """What a guard tells the others."""

    state: Literal["waiting", "starting", "serving"]
    stop: str = ""  # random, and new each time that its etcd has stopped
    generation: int = 0  # of the ledger on its disk
    log_end: LogEnd | None = None
    damage: str | None = None  # why etcd cannot be started on its disk
    can_vote: bool = False  # its disk is that of a full member
    restored: bool = False  # its disk was just made from a backup
    first_start: int = 0  # the generation of a new ledger, if an operator has asked for one
    round: Round | None = None  # on which it started
    digest: str | None = None  # of its contents in that round
    recent_digest: str | None = None  # at the last comparison while it served
    differs_from: list[str] = []  # stores whose contents were not the same as its own
    elected_nobody: bool = False  # in its last round: one starter's disk may be too old to know the other
    gone: list[str] = []  # stores whose disks an operator has given up
    free_mb: int = 0


Reports = Mapping[str, Report | None]  # one for each configured store; None if its guard did not answer


def given_up(reports: Reports) -> set[str]:
    return {name for report in reports.values() if report for name in report.gone}


def unheard(reports: Reports) -> list[str]:
    """The stores whose silence holds everything up: any of them could have the newest log."""
    gone = given_up(reports)
    return [name for name, report in reports.items() if report is None and name not in gone]


def next_round(reports: Reports, me: str) -> Round | None:
    """The round that the waiting store `me` is part of, if there can be one yet."""
    heard = {name: report for name, report in reports.items() if report}
    for report in heard.values():
        if report.round and report.round.covers(me, heard[me]):
            return report.round
    if unheard(reports) or any(report.state != "waiting" for report in heard.values()):
        return None
    stops = {name: report.stop for name, report in heard.items()}
    generation, disks = _newest_ledger(heard)
    if not disks:
        generation = max(report.first_start for report in heard.values())
        founding = Round(kind="found", starters=sorted(heard), stops=stops, generation=generation)
        return founding if generation and len(heard) == len(reports) else None
    choice = _choose(reports, disks)
    if choice is None:
        return None
    disputed = any(disk.differs_from for disk in disks.values())
    return Round(kind=choice[0], starters=choice[1], stops=stops, generation=generation, settles_dispute=disputed)


def _newest_ledger(heard: Mapping[str, Report]) -> tuple[int, dict[str, Report]]:
    """Its generation, and the stores that have a copy of it, the newest log first."""
    used = {name: report for name, report in heard.items() if report.log_end or report.damage}
    generation = max((report.generation for report in used.values()), default=0)
    names = sorted(used, key=lambda name: (used[name].log_end or (0, 0), used[name].can_vote, name), reverse=True)
    return generation, {name: used[name] for name in names if used[name].generation == generation}


def _choose(reports: Reports, disks: Mapping[str, Report]) -> tuple[Kind, list[str]] | None:
    gone, majority = given_up(reports), len(reports) // 2 + 1
    sound = [name for name, disk in disks.items() if not disk.damage and (disk.can_vote or name not in gone)]
    if not sound or newer_but_damaged(reports):
        return None
    if disks[sound[0]].restored:
        return "restore", sound[:1]
    voters = [name for name in sound if disks[name].can_vote]
    agreeing = (
        list(group)
        for group in combinations(voters, majority)
        if not any(set(disks[name].differs_from) & set(group) for name in group)
    )
    if len(voters) < majority:
        trusted = [name for name in sound if name not in gone]
        return ("salvage", trusted[:1]) if trusted and set(reports) - set(sound) <= gone else None
    if (starters := next(agreeing, None)) is None:
        left = [name for name in sound if name not in gone]
        return ("salvage", left) if len(left) == 1 and set(reports) - set(left) <= gone else None
    if sound[0] not in voters or any(disk.elected_nobody for disk in disks.values()):
        return None if any(disk.differs_from for disk in disks.values()) else ("salvage", sound[:1])
    return "resume", starters


def newer_but_damaged(reports: Reports) -> list[str]:
    """The stores whose damaged disks hold writes that no sound disk has. Only the operator may give those up."""
    _, disks = _newest_ledger({name: report for name, report in reports.items() if report})
    newest_sound = max((disk.log_end or (0, 0) for disk in disks.values() if not disk.damage), default=(0, 0))
    newer = (name for name, disk in disks.items() if disk.damage and (disk.log_end or (0, 0)) > newest_sound)
    return [name for name in newer if name not in given_up(reports)]


def why_waiting(reports: Reports) -> str:
    advice = "if a store's disk is lost for good, say so with `hopsight give-up-store NAME`"
    restore = "or restore a backup with `hopsight restore-ledger`"
    if silent := unheard(reports):
        return f"no quorum: waiting for {', '.join(silent)}, which may hold the newest writes; {advice}"
    heard = {name: report for name, report in reports.items() if report}
    if any(report.state != "waiting" for report in heard.values()):
        return "no quorum: waiting for the other stores to elect a leader"
    _, disks = _newest_ledger(heard)
    if not disks:
        return f"no quorum: every disk is empty; on the very first start, run `hopsight found-ledger`, {restore}"
    troubles = [f"{name} has no copy of the ledger" for name in heard if name not in disks]
    troubles += [f"{name}: {disk.damage}" for name, disk in disks.items() if disk.damage]
    troubles += [f"{name} has the newest writes" for name in newer_but_damaged(reports)]
    troubles += [f"{name} differs from {other}" for name, disk in disks.items() for other in disk.differs_from]
    return f"no quorum: {'; '.join(troubles)}; {advice}, {restore}"


def digests(reports: Reports, started_on: Round) -> dict[str, str]:
    """Those that the round's starters have made so far."""
    in_round = {name: report for name, report in reports.items() if report and report.round == started_on}
    return {name: report.digest for name, report in in_round.items() if report.digest}


def is_outvoted(reports: Reports, me: str) -> bool:
    """Whether a majority of the stores agree on what the ledger held at some revision, and `me` does not."""
    made = {name: report.recent_digest for name, report in reports.items() if report and report.recent_digest}
    if me not in made:
        return False
    revision = made[me].partition(":")[0]
    others = [digest for digest in made.values() if digest != made[me] and digest.partition(":")[0] == revision]
    return any(others.count(digest) > len(reports) // 2 for digest in others)


def has_left(reports: Reports, started_on: Round | None) -> bool:
    """Whether a store has stopped since the round was decided, which voids it."""
    return any(
        report and report.state == "waiting" and not (started_on and started_on.covers(name, report))
        for name, report in reports.items()
    )


def must_stop(reports: Reports, started_on: Round | None) -> bool:
    """Whether a store that runs without a leader must stop, so that the logs can be compared."""
    if unheard(reports):
        return False
    heard = {name: report for name, report in reports.items() if report}
    is_the_last = len(heard) <= len(reports) // 2 and not (started_on and started_on.is_alone)
    return is_the_last or has_left(reports, started_on)
