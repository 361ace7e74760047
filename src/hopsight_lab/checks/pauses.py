"""Lossless queues: each storm's port is named in time, and no other port is."""

import re
from collections import defaultdict
from collections.abc import Iterator

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.record.record import Episode, Record
from hopsight_lab.scenario.conditions import PfcStorm

LINK = re.compile(r"[\w.-]+:[\w.-]*\w")


def pauses_true(record: Record) -> Iterator[str]:
    """A warning lists a storm's own port. It lists others only if round trips cannot tell them from that one."""
    downtime, false_at = Downtime(record), defaultdict[str, list[float]](list)
    for reading in record.coverage:
        storms = [
            storm
            for storm in record.of_kind("pfc_storm")
            if storm.start <= reading.seen_at and reading.asked_at <= downtime.news_until(storm.end)
        ]
        own = {link for storm in storms for link in _links_of(record, storm)}
        for listed in (LINK.findall(text) for text in reading.pauses):
            if own.isdisjoint(listed) or not (own.issuperset(listed) or any(it.spec.hosts for it in storms)):
                false_at[" or ".join(listed)].append(reading.seen_at)
    for links, times in false_at.items():
        yield f"a pause is said to begin at {links}, from {times[0]:.0f} s to {times[-1]:.0f} s"


def pauses_in_time(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    for storm in record.of_kind("pfc_storm") if record.scenario.lossless else ():
        due, seconds = downtime.deadline(storm.start, storm.spec.within), time_to_name(record, storm)
        if due <= min(storm.end, record.cut_at) and (seconds is None or storm.start + seconds > due):
            yield f"{storm} was {'never named' if seconds is None else f'named after {seconds:.0f} s'}"


def time_to_name(record: Record, storm: Episode[PfcStorm]) -> float | None:
    links, readings = _links_of(record, storm), (it for it in record.coverage if it.seen_at >= storm.start)
    naming = (it for it in readings if any(LINK.findall(text)[0] in links for text in it.pauses))
    return next((reading.seen_at - storm.start for reading in naming), None)


def _links_of(record: Record, storm: Episode[PfcStorm]) -> set[str]:
    """With the other leg of a bond, since a probe may take either."""
    switch, peer = storm.spec.switch, storm.spec.peer
    return {f"{end}:{peer}" for end in (switch, *record.layout.partners_of(switch) * storm.on_host_port)}
