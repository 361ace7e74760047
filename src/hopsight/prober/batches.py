"""A prober's batches: each is committed to the ledger before any of it is sent, and reported when all is over.

A baseline batch is one round, committed with its plan. A follow-up batch is a range of IDs committed ahead of need,
which rounds then fill. So no follow-up waits for the ledger, and the ledger sees few writes.

Where commits are slow, one after another would leave gaps between the rounds. Batches of both kinds are then taken from
a reserve of empty ones, of which each commit brings several. While the ledger is away, the api nodes may lend those.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from hopsight.base.controls import Controls
from hopsight.base.records import MAX_BATCH, Intent, batch_id, epoch_of
from hopsight.cluster.messages import ANALYZER, LedgerClient, Peers, Report, RoundReport
from hopsight.ledger.lent import MayBorrow
from hopsight.plan.deadlines import OPEN_S, REPORT_AFTER_S, SEND_WITHIN_S
from hopsight.plan.rounds import Plan
from hopsight.plan.shards import owners
from hopsight.prober.rows import Round
from hopsight.wire.tokens import ROUNDS_PER_BATCH

RENEW_S = 0.9  # after this the next follow-up batch is asked for
REST_S, LONGEST_REST_S = 0.5, 60.0  # after a refusal
IDLE_POLL_S = 0.25  # chosen: a prober that commits nothing reads the controls this often
SLOW_COMMIT_S, SLOW_COMMITS = 0.12, 3  # chosen: so many in a row. Some then take over the 0.3 s that a round can wait
RESERVE_EVERY_S = 0.45  # derived: a little more often than baseline rounds begin
RESERVE_KEPT_S = SEND_WITHIN_S - 1.0  # derived: a baseline round ends up to 0.8 s after it takes its batch


@dataclass
class Batch:
    id: int
    capacity: int
    asked_at: float
    analyzers: list[str]  # those that were live then
    owners: list[str]
    rounds: list[Round] = field(default_factory=list)
    used: int = 0
    is_borrowed: bool = False

    @property
    def deadline(self) -> float:
        return self.asked_at + SEND_WITHIN_S

    @property
    def over_at(self) -> float:
        return max([self.asked_at + OPEN_S, *(sent.ended_at + REPORT_AFTER_S for sent in self.rounds)])

    def has_room(self, probes: int, now: float) -> bool:
        return (
            now < self.asked_at + OPEN_S and len(self.rounds) < ROUNDS_PER_BATCH and self.used + probes <= self.capacity
        )


class Batches:
    def __init__(
        self, prober: int, peers: Peers, ledger_client: LedgerClient, follow_up_capacity: int, counters: Counter[str]
    ) -> None:
        self._prober, self._peers, self._ledger_client, self._counters = prober, peers, ledger_client, counters
        self.follow_up_capacity = follow_up_capacity
        self._committed: list[Batch] = []
        self._for_follow_up: list[Batch] = []
        self._next_id: int | None = None
        self._used_up = 0  # the last epoch in which it ran out of batch numbers
        self._asking, self._resting_until, self._report_at = False, 0.0, 0.0
        self._fenced_at, self._fenced_rest_s = -math.inf, REST_S
        self._reserve: list[Batch] = []  # the oldest first
        self._reserved_at, self._largest = -math.inf, 0  # of the capacities that were lately asked for
        self._is_borrowing = False
        self._spent: dict[int, int] = {}  # the IDs used in each borrowed batch that has ended since the last loan
        self._commits_s = deque([0.0], SLOW_COMMITS)  # how long the last took
        self._asked_at = self._awaited_at = 0.0  # when the last was asked for, and last seen to be unanswered
        self.controls = Controls()  # as last heard. The ledger takes no batch that was planned by any others

    @property
    def all_reported(self) -> bool:
        return not self._asking and not self._committed

    @property
    def is_asking(self) -> bool:
        return self._asking

    def close_follow_up(self) -> None:
        """Closes the follow-up batches that have any round, since a batch is of one topology."""
        self._for_follow_up[:] = [batch for batch in self._for_follow_up if not batch.rounds]

    def ready(self, now: float) -> bool:
        """Whether a batch can be had now. The ledger takes a prober's commits one at a time, in order."""
        self._awaited_at = now
        self._reserve = [batch for batch in self._reserve if now < batch.asked_at + RESERVE_KEPT_S]
        if self._asking or now < self._resting_until:
            return bool(self._reserve)
        if self._is_borrowing:
            if now >= self._reserved_at + RESERVE_EVERY_S:
                self._borrow(now)
            return bool(self._reserve)
        if self._next_id is None:
            self._asking = True
            self._ledger_client.ask("new_epoch", self._peers.name, self._used_up, then=self._take_epoch)
        elif (commit_s := min(self._commits_s)) > SLOW_COMMIT_S:
            if now >= self._reserved_at + RESERVE_EVERY_S:
                self._add_to_reserve(commit_s, now)
            return bool(self._reserve)
        return bool(self._reserve) or not self._asking

    def _add_to_reserve(self, commit_s: float, now: float) -> None:
        """Asks for spare batches: one for follow-up, and the baseline's until the next commit."""
        capacities = [self._capacity_to_reserve(now)] * (2 + (commit_s > 0.5))
        self._ask(Plan.of(self._prober, []), capacities, now, lambda batch: self._reserve.append(batch))

    def _capacity_to_reserve(self, now: float) -> int:
        """The size for a spare batch. A round may be twice as large as the last."""
        capacity = min(MAX_BATCH, max(self.follow_up_capacity, 2 * self._largest))
        self._reserved_at, self._largest = now, self._largest * 9 // 10
        return capacity

    def _borrow(self, now: float) -> None:
        capacity, plan, self._asking = self._capacity_to_reserve(now), Plan.of(self._prober, []).encode(), True
        borrowed, spent, self._spent = partial(self._take_borrowed, capacity, now), self._spent, {}
        self._ledger_client.ask("borrow_batches", plan, capacity, 2, self.controls.stamp, spent, then=borrowed)

    def _take_borrowed(self, capacity: int, asked_at: float, numbers: list[int] | Exception) -> None:
        self._asking, self._is_borrowing = False, isinstance(numbers, list)
        for number in numbers if isinstance(numbers, list) else ():
            self._reserve.append(batch := Batch(number, capacity, asked_at, [], [], is_borrowed=True))
            self._committed.append(batch)  # it gets owners when taken
            self._counters["batches_borrowed"] += 1

    def _take_epoch(self, epoch: int | Exception) -> None:
        self._asking, self._next_id = False, batch_id(epoch, 0) if isinstance(epoch, int) else None
        self._is_borrowing = isinstance(epoch, MayBorrow)

    def commit(self, plan: Plan, capacity: int, now: float, then: Callable[[Batch], None]) -> None:
        """Commits a batch for the plan; call it only when `ready`. `then` is called if the ledger takes it, or at once
        with a batch from the reserve."""
        self._largest = max(self._largest, plan.count)
        self._reserve = [batch for batch in self._reserve if batch.capacity >= capacity]
        if self._reserve:
            batch = self._reserve.pop(0 if plan.count else -1)  # follow-up fills its batch for longer
            batch.analyzers = self._peers.live(ANALYZER)
            batch.owners = owners(batch.analyzers, self._prober, batch.id)
            then(batch)
        elif not (self._asking or self._is_borrowing) and self._next_id is not None:
            self._ask(plan, [capacity], now, then)

    def _ask(self, plan: Plan, capacities: list[int], now: float, then: Callable[[Batch], None]) -> None:
        """Asks for one commit, of as many of the batches as the epoch has numbers left."""
        live, batches = self._peers.live(ANALYZER), []
        for capacity in capacities:
            if (number := self._next_id) is not None:
                batches.append(Batch(number, capacity, now, live, owners(live, self._prober, number)))
                self._next_id = number + MAX_BATCH
                if epoch_of(self._next_id) != epoch_of(number):
                    self._next_id, self._used_up = None, epoch_of(number)
        first, *more = (Intent(batch.id, batch.capacity, plan.encode()) for batch in batches)
        self._asking, self._asked_at, answered = True, now, partial(self._answered, batches, then)
        self._ledger_client.ask("commit_intent", first, self.controls.stamp, *more, then=answered)

    def await_new_controls(self, now: float) -> None:
        """Polls the operators' controls while nothing may be sent, since no commit then brings them."""
        if not self._asking and now >= self._resting_until:
            self._asking, self._resting_until = True, now + IDLE_POLL_S
            self._ledger_client.ask("read_controls", then=self._take_controls)

    def _take_controls(self, controls: Controls | Exception) -> None:
        self._asking = False
        if isinstance(controls, Controls) and controls.stamp != self.controls.stamp:
            self.controls, self._resting_until, self._reserve = controls, 0.0, []

    def _answered(
        self, batches: list[Batch], then: Callable[[Batch], None], accepted: bool | Controls | Exception
    ) -> None:
        self._asking, self._is_borrowing, batch = False, isinstance(accepted, MayBorrow), batches[0]
        if isinstance(accepted, Controls):
            self._take_controls(accepted)
        elif accepted is True:
            self._commits_s.append(self._awaited_at - self._asked_at)
            self._committed += batches
            for batch in batches:
                then(batch)
        else:
            self._counters["batches_refused"] += 1
            self._resting_until = batch.asked_at + REST_S
            if accepted is False:  # or the ledger is full, and a new epoch at each try would use them all up
                self._asking = True
                self._ledger_client.ask(
                    "is_fenced", epoch_of(batch.id), then=partial(self._leave_epoch, batch.asked_at)
                )

    def _leave_epoch(self, refused_at: float, fenced: bool | Exception) -> None:
        """Gives up the epoch. Two processes with one name would fence each other for ever, so each wait is twice as
        long."""
        self._asking = False
        if fenced is True:
            self._counters["epochs_fenced"] += 1
            again = refused_at - self._fenced_at < 2 * LONGEST_REST_S
            self._fenced_rest_s = min(2 * self._fenced_rest_s, LONGEST_REST_S) if again else REST_S
            self._next_id, self._fenced_at, self._resting_until = None, refused_at, refused_at + self._fenced_rest_s

    def keep_follow_up_room(self, now: float) -> None:
        """Commits follow-up batches ahead of need; call it only when `ready`. A batch whose owner has died is no use
        for follow-up: its probes would never be traced."""
        live = self._peers.live(ANALYZER)
        self._for_follow_up[:] = [
            batch
            for batch in self._for_follow_up
            if batch.has_room(1, now)
            and (batch.analyzers == live or batch.owners[0] == owners(live, self._prober, batch.id)[0])
        ]
        newest = self._for_follow_up[-1] if self._for_follow_up else None
        asked_at = self._reserve[-1].asked_at if self._reserve else math.inf  # that of the one that it would get
        if (
            newest is None
            or (now >= newest.asked_at + RENEW_S and asked_at > newest.asked_at)
            or len(newest.rounds) > ROUNDS_PER_BATCH - 6
            or newest.used > newest.capacity // 2
        ):
            self.commit(Plan.of(self._prober, []), self.follow_up_capacity, now, self._for_follow_up.append)

    def room_for(self, probes: int, now: float) -> Batch | None:
        return next((batch for batch in self._for_follow_up if batch.has_room(probes, now)), None)

    def report_finished(self, now: float, sum_up: Callable[[Round], RoundReport]) -> None:
        if now < self._report_at:
            return
        for batch in [batch for batch in self._committed if now >= batch.over_at]:
            self._committed.remove(batch)
            if batch.is_borrowed:
                self._spent[batch.id] = batch.used
            report, live = Report(batch.id, [sum_up(sent) for sent in batch.rounds], False), self._peers.live(ANALYZER)
            heirs = batch.owners + (owners(live, self._prober, batch.id) if live else [])
            for rank, owner in enumerate([owner for owner in dict.fromkeys(heirs) if owner in live][:2]):
                self._peers.send(ANALYZER, owner, report._replace(standby=rank > 0))
        self._report_at = min([now + OPEN_S, *(batch.over_at for batch in self._committed)])
