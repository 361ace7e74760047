"""Which event a webhook is sent next. No I/O.

Each switch is a lane with its own retries. Lanes whose last request did not fail go first, in the ledger's order.

401, 429 and 503 usually mean that the receiver can take nothing. So the oldest event that got one is the *gate*: it is
tried just before any other, and if the receiver takes it, all go on in the ledger's order. If the receiver takes the
other instead, it has singled that event out, which then holds back only its own lane.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from hopsight.api.notify import set_aside
from hopsight.api.notify.answers import BUSY, TOO_MANY, WAITS
from hopsight.api.notify.notifier import FIRST_RETRY_S
from hopsight.api.notify.patience import Patience
from hopsight.ledger.alerts.deliveries import Progress, Rejected

RETRY_S = 10.0  # chosen: the slowest pace of one lane
RETRY_UNREACHED_S = 60.0  # chosen: for events with little hope, at a node that could not connect
RETRIES_APART_S = 2.0  # chosen: at that pace, over all lanes, so that a receiver that is down is not flooded
LIMITED_S = 1.1  # given: 429 and 503 may be a limit on its rate, commonly of one a second
GATE_ALONE_S = 2.0  # chosen: three retries, and longer than such a limit
NEAREST_LEADS = 3


class Turn(NamedTuple):
    switch: str
    position: int
    leads: bool = False  # it is tried only because a later event is about to be
    is_repeat: bool = False  # of the event that was accepted last, whichever switch's
    is_fresh: bool = False


@dataclass
class Lane:
    first: int = 0  # the position of its first event that is not set aside, once that has failed
    is_failing: bool = False
    due_at: float = -math.inf
    retry_s: float = 0.0
    status: int | None = None  # of the last answer to that event
    put_off_at: float = math.inf  # since when that has been 401, 429 or 503
    is_singled_out: bool = False
    patience: Patience = field(default_factory=Patience)
    led: dict[int, bool] = field(default_factory=dict)  # the events just tried before its next, and if each had its say
    seldom_at: float = -math.inf  # when it last failed with one that has had its last tries


class Turns:
    def __init__(self) -> None:
        self.lanes = defaultdict[str, Lane](Lane)
        self.unreached_at = -math.inf
        self._refused_at: dict[int, float] = {}  # each event that is set aside, by position
        self._slow_at = self._history_at = -math.inf  # the last failure at the slowest pace, and of history
        self._gate_tried: str | None = None  # by the last request
        self._is_resuming = False  # the gate was accepted, and nothing has been put off since

    def next(
        self, progress: Progress, firsts: Mapping[str, int], flying: Collection[str], now: float
    ) -> tuple[float, Turn | None]:
        """With when it is due. `firsts` has each switch's first event that is neither delivered nor set aside."""
        self._forget(progress, firsts)
        barred = set_aside.held_back(progress).union(flying)
        ready = sorted((position, switch) for switch, position in firsts.items() if switch not in barred)
        if fresh := next((Turn(switch, at, is_fresh=True) for at, switch in ready if self._is_fresh(switch)), None):
            due_at, turn = now, fresh
        elif due := [*self._firsts_again(ready), *self._aside_again(progress, flying)]:
            due_at, _, turn = min(due, key=lambda each: (max(each[0], now), each[1], each[2].position))
        else:
            return math.inf, None
        self._gate_tried = self._gate_tried if due_at <= now else None
        gate = next((Turn(switch, at) for at, switch in ready if self._is_put_off(switch)), None)
        if gate and gate.position < turn.position and self._gate_tried != gate.switch:
            lane, is_picky = self.lanes[gate.switch], any(each.is_singled_out for each in self.lanes.values())
            opens_at = max(due_at, -math.inf if is_picky else lane.put_off_at + GATE_ALONE_S)
            return (opens_at, gate._replace(leads=True)) if opens_at <= max(now, lane.due_at) else (lane.due_at, gate)
        return due_at, self._with_leads(turn, progress, now)

    def _forget(self, progress: Progress, firsts: Mapping[str, int]) -> None:
        """Another node may have got an event through, or set it aside."""
        self._refused_at = {old.position: self._refused_at.get(old.position, -math.inf) for old in progress.rejected}
        in_use = {*firsts, *(old.switch for old in progress.rejected)}
        for switch, lane in [*self.lanes.items()]:
            if switch not in in_use:
                del self.lanes[switch]
            elif lane.first not in (0, firsts.get(switch)):
                is_aside = lane.first in self._refused_at
                self.lanes[switch] = Lane(is_failing=is_aside, is_singled_out=is_aside and lane.is_singled_out)

    def _is_fresh(self, switch: str) -> bool:
        return not self.lanes[switch].is_failing or (self._is_resuming and self._is_put_off(switch))

    def _is_put_off(self, switch: str) -> bool:
        return self.lanes[switch].status in WAITS and not self.lanes[switch].is_singled_out

    def _firsts_again(self, ready: list[tuple[int, str]]) -> Iterator[tuple[float, float, Turn]]:
        """Each with when it may be tried, and when it could have been if it were alone."""
        for position, switch in ready:
            lane = self.lanes[switch]
            apart_at = self._slow_at + RETRIES_APART_S if lane.retry_s >= RETRY_S else -math.inf
            yield max(lane.due_at, apart_at), lane.due_at, Turn(switch, position)

    def _aside_again(self, progress: Progress, flying: Collection[str]) -> Iterator[tuple[float, float, Turn]]:
        """Those that have had their last tries take turns, since they may be many and stay for good."""
        for old in (old for old in progress.rejected if old.switch not in flying):
            own_at = self._refused_at[old.position] + RETRY_S
            due_at = max(own_at, self._slow_at + RETRIES_APART_S)
            if old.tries_left == 0:
                due_at = max(
                    due_at, (self._history_at if old.is_history else self.lanes[old.switch].seldom_at) + RETRY_S
                )
            if not (old.is_in_doubt or (old.crashed and old.tries_left != 0)):
                due_at = max(due_at, self.unreached_at + RETRY_UNREACHED_S)
            yield due_at, own_at, Turn(old.switch, old.position)

    def _with_leads(self, turn: Turn, progress: Progress, now: float) -> Turn:
        """An event comes just after its switch's that are set aside, or the first and last few: the receiver may be
        back."""
        lane, is_aside = self.lanes[turn.switch], turn.position in self._refused_at
        if not is_aside and progress.accepted and lane.patience.wants_repeat(now):
            return Turn(turn.switch, progress.accepted, is_repeat=True)
        own = (old for old in progress.rejected if old.switch == turn.switch and not old.is_history)
        earlier = [old.position for old in own if old.position < turn.position and (old.crashed or is_aside)]
        leads = {*earlier[:1], *earlier[-NEAREST_LEADS:]} - lane.led.keys()
        return turn._replace(position=min(leads), leads=True) if leads else turn

    def accepted(self, turn: Turn, after: Progress, flying: Collection[str]) -> None:
        self._is_resuming |= self._is_put_off(turn.switch)
        for lane in (self.lanes[switch] for switch in (self._gate_tried, *flying) if switch):
            lane.is_singled_out |= lane.status in WAITS
        lane, self._gate_tried = self.lanes[turn.switch], None
        if lane.first in (0, turn.position):
            self.lanes[turn.switch] = Lane(led=lane.led if turn.leads else {})
        self._slow_at = -math.inf if lane.is_failing else self._slow_at
        self._refused_at |= {old.position: -math.inf for old in after.rejected if old.passed_by == turn.position}

    def first_failed(self, turn: Turn, status: int | None, now: float, is_last_try: bool) -> None:
        lane, is_behind_gate = self.lanes[turn.switch], self._gate_tried not in (None, turn.switch)
        lane.first, lane.status, self._refused_at[turn.position] = turn.position, status, now
        lane.put_off_at = min(lane.put_off_at, now) if status in WAITS else math.inf
        # Those that lead would otherwise use up a limit on its rate every time.
        lane.led = {position: True for position, had_say in lane.led.items() if had_say and status == TOO_MANY}
        if status in WAITS:
            lane.retry_s = RETRY_S if is_behind_gate else 0 if self._is_resuming else lane.retry_s
            self._is_resuming = False
        if turn.leads:
            self._gate_tried = turn.switch
        else:
            self.wait(turn.switch, now, LIMITED_S if is_last_try else None)

    def aside_failed(self, turn: Turn, old: Rejected, status: int | None, now: float) -> None:
        lane, self._refused_at[turn.position], self._gate_tried = self.lanes[turn.switch], now, None
        if old.is_history:
            self._history_at = now
        elif turn.leads:
            lane.led[turn.position] = status not in WAITS
            lane.due_at = max(lane.due_at, now + LIMITED_S) if lane.status == BUSY else lane.due_at
        else:
            lane.led, self._slow_at = {}, now
            lane.seldom_at = now if old.tries_left == 0 else lane.seldom_at

    def unreadable(self, turn: Turn, now: float) -> None:
        if turn.position in self._refused_at:
            self._refused_at[turn.position], self.lanes[turn.switch].led[turn.position] = now, True
        else:
            self.lanes[turn.switch].status = None  # so that it is no gate
            self.wait(turn.switch, now, RETRY_S)

    def wait(self, switch: str, now: float, seconds: float | None = None) -> None:
        """By default, twice as long as the last time."""
        lane, self._gate_tried = self.lanes[switch], None
        lane.retry_s = min(max(2 * lane.retry_s, FIRST_RETRY_S), RETRY_S) if seconds is None else seconds
        lane.is_failing, lane.due_at = True, now + lane.retry_s
        self._slow_at = now if lane.retry_s >= RETRY_S else self._slow_at
