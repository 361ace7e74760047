"""Taking the lead from a store that stutters.

One that is paused or cut off for most of the time, but never for a whole election timeout, would lead for ever.
Every call to the ledger would then wait for it. As a follower it holds up nobody.
"""

import contextlib
import random
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import structlog

from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.etcd.channels import CallFailed

LOOK_S, TIMING_S, PING_S = 0.5, 1.0, 0.02
CALL_S = 1.0  # the longest election timeout: a leader that is silent for longer is replaced without us
SLOW_S = 0.05
STALLED_SHARE = 1 / 3  # of the time, from which on a store stutters
CONTRAST = 3  # how much less the others must stall. If we stutter ourselves, or all are starved, they seem alike

log = structlog.get_logger()


@dataclass(frozen=True)
class Timing:
    member_id: int
    stalled: float  # the share of the time that went in slow answers


def watch(own: Member, others: Mapping[str, Member]) -> None:
    """Watches the leader for ever, and takes the lead if it stutters."""
    while True:
        time.sleep(LOOK_S * random.uniform(0.5, 1.5))  # so as not to keep step with a stutter
        with contextlib.suppress(CallFailed):
            began_at = time.monotonic()
            own.call("KV/Range", rpc.RangeRequest(key=keys.NOTHING), CALL_S)  # for which it asks the leader
            if time.monotonic() - began_at > SLOW_S:
                _take_lead_if_better(own, others)


def _take_lead_if_better(own: Member, others: Mapping[str, Member]) -> None:
    status = own.call("Maintenance/Status", rpc.StatusRequest(), CALL_S)
    if status.leader == status.header.member_id:
        return
    with ThreadPoolExecutor(len(others) + 1) as pool:
        own_timing, *timings = pool.map(_time, [own, *others.values()])
    if own_timing and (leader := stuttering_leader(status.leader, own_timing, dict(zip(others, timings, strict=True)))):
        log.warning("the leader stutters, so this store takes the lead", leader=leader)
        others[leader].call("Maintenance/MoveLeader", rpc.MoveLeaderRequest(targetID=own_timing.member_id), CALL_S)


def stuttering_leader(leader_id: int, own: Timing, others: Mapping[str, Timing | None]) -> str | None:
    """The leader's name, if we and a majority with us stall far less than it does."""
    answered = {name: timing for name, timing in others.items() if timing}
    for name, leader in answered.items():
        if leader.member_id == leader_id and leader.stalled > max(STALLED_SHARE, CONTRAST * own.stalled):
            prompt = 1 + sum(CONTRAST * other.stalled < leader.stalled for other in answered.values())
            return name if prompt > (1 + len(others)) // 2 else None
    return None


def _time(member: Member) -> Timing | None:
    """Measures how much a member stalls; None if it did not always answer."""
    began_at = answered_at = time.monotonic()
    stalled_s = 0.0
    while answered_at < began_at + TIMING_S:
        time.sleep(PING_S)
        try:
            status = member.call("Maintenance/Status", rpc.StatusRequest(), CALL_S)
        except CallFailed:
            return None
        waited_s = time.monotonic() - answered_at  # with the sleep, so that a pause of our own counts against all
        stalled_s += waited_s if waited_s > PING_S + SLOW_S else 0
        answered_at += waited_s
    return Timing(status.header.member_id, stalled_s / (answered_at - began_at))
