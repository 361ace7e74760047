"""When a store may start while the cluster has no quorum. No I/O here.

A store that comes back cannot tell its disk from an old copy of it. It may have forgotten writes that it
confirmed, and with a store that merely lags it would form a majority that never heard of them. So without a
quorum, every store stops and says how far its log goes. Only a bare majority starts, those with the newest logs:
each of them is needed for a quorum, and Raft lets none vote for a log older than its own, so the newest wins.
The rest join afterwards as new members.
"""

from collections.abc import Mapping
from typing import Literal

from pydantic import BaseModel

from hopsight.ledger.store.wal import LogEnd


class Round(BaseModel):
    """A decision, which holds only for the very stops on which it was made."""

    kind: Literal["found", "resume", "salvage"]  # a new cluster; the old one; one from the last disk that is left
    starters: list[str]
    stops: dict[str, str]

    def covers(self, name: str, report: "Report") -> bool:
        return self.stops.get(name) == report.stop


class Report(BaseModel):
    """What a guard tells the others."""

    state: Literal["waiting", "starting", "serving"]
    stop: str = ""  # random, and new each time that its etcd has stopped
    log_end: LogEnd | None = None
    can_vote: bool = False  # its disk is that of a full member, and etcd starts on it
    round: Round | None = None  # on which it started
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
    if len(heard) == len(reports) and not any(report.log_end for report in heard.values()):
        return Round(kind="found", starters=sorted(heard), stops=stops)
    logs = [(report.log_end, name) for name, report in heard.items() if report.log_end and report.can_vote]
    newest_first, majority = [name for _, name in sorted(logs, reverse=True)], len(reports) // 2 + 1
    if len(newest_first) >= majority:
        return Round(kind="resume", starters=newest_first[:majority], stops=stops)
    if newest_first and set(reports) - set(newest_first) <= given_up(reports):
        return Round(kind="salvage", starters=newest_first[:1], stops=stops)
    return None


def must_stop(reports: Reports, started_on: Round | None) -> bool:
    """Whether a store that runs without a leader must stop, so that the logs can be compared."""
    if unheard(reports):
        return False
    heard = {name: report for name, report in reports.items() if report}
    is_the_last = len(heard) <= len(reports) // 2 and not (started_on and started_on.kind == "salvage")
    return is_the_last or any(
        report.state == "waiting" and not (started_on and started_on.covers(name, report))
        for name, report in heard.items()
    )
