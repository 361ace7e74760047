"""Which of the running stores are sound. Everything here raises CallFailed.

Each etcd sums its own database, so a comparison moves no data, and is made at any size and over any network.
"""

import contextlib
import secrets
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

from hopsight.base.config import Config
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member, Message, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store import contents, database
from hopsight.ledger.store.checksums import Checksums, damaged_entries
from hopsight.ledger.store.disks import Copy
from hopsight.ledger.store.reports import put_question
from hopsight.security import tls

CALL_S = 1.0
TRIES = 3  # a compaction, or another store's comparison, may fall between two stores' answers

Sums = dict[str, tuple[int, int]]  # for each store that answered: its revision at the comparison, and its checksum
ChecksumsOf = Callable[[str], Checksums]
Answer = TypeVar("Answer")


class StoresDiffer(CallFailed):
    """The stores' contents differ, and none of them is known to be sound."""


class Verdict(NamedTuple):
    sound: set[str]
    damaged: list[str]  # last, those in which the damage was seen; first, those that only agree with them


def sound_stores(
    members: Mapping[str, Member],
    checksums_of: ChecksumsOf = lambda _: Checksums(),
    old_copy: Callable[[], Copy | None] = lambda: None,
    doubts_agreement: bool = False,
) -> set[str]:
    """The stores that a new comparison finds sound. If a guard does not answer, its checksums show nothing."""

    def if_any(name: str) -> Checksums:
        with contextlib.suppress(CallFailed):
            return checksums_of(name)
        return Checksums()

    return judge(members, compare(members, call=True), if_any, old_copy, doubts_agreement).sound


def judge(
    members: Mapping[str, Member],
    sums: Sums,
    checksums_of: ChecksumsOf,
    old_copy: Callable[[], Copy | None] = lambda: None,
    doubts_agreement: bool = False,
) -> Verdict:
    """Decides which stores are sound. Sound are those that most agree with, unless a checksum shows otherwise: one may
    be a copy of another.

    Failing that, those that neither a checksum nor an old copy shows to be damaged. If all agree, the checksums are
    looked at only for one who `doubts_agreement`.
    """
    most, seen, unlike_old = agreeing(sums), set[str](), set[str]()
    old = _OldCopy(None if most else old_copy())

    def is_damaged(group: set[str]) -> bool:
        tests = {name: checksums_of(name).as_test() for name in group}  # first, since they must be of an earlier moment
        for name, fails in tests.items():
            for entry in contents.entries(members[name]):
                if contents.is_damaged_record(entry) or fails(entry) or old.knows_as_damaged(entry):
                    seen.add(name)
                    old.note_damaged(entry)
                    break
                if old.is_unlike(entry):
                    unlike_old.add(name)
        return bool(seen & group)

    if doubts_agreement and most == set(sums) and is_damaged(most):
        raise StoresDiffer(f"{' and '.join(sums)} have the same damage, and our own copy may be the only sound one")
    sound = most
    if most != set(sums) and (not most or is_damaged(most)):
        groups = [{name for name in sums if sums[name] == each} for each in set(sums.values())]
        left = [group for group in groups if group != most and not is_damaged(group)]
        if old.is_credible:
            seen |= unlike_old
            left = [group for group in left if not group & seen]
        sound = left[0] if len(left) == 1 else most
    if not sound:
        raise StoresDiffer(f"{' and '.join(sums)} differ, and nothing shows which is sound")
    return Verdict(sound, sorted(set(sums) - sound, key=lambda name: (name in seen, name)))


def from_guards(config: Config) -> ChecksumsOf:
    context = tls.calling(config.security.tls)

    def checksums_of(name: str) -> Checksums:
        if name not in config.stores:  # an etcd that someone else runs
            return Checksums()
        return Checksums(*put_question(config.stores[name].guard.reach, context, "checksums"))

    return checksums_of


def agreeing(sums: Sums) -> set[str]:
    """The largest group with one sum. Empty if another is as large."""
    (most, size), *rest = Counter(sums.values()).most_common(2)
    return set() if rest and rest[0][1] == size else {name for name in sums if sums[name] == most}


def compare(members: Mapping[str, Member], call: bool) -> Sums:
    """Each store's checksum at the last comparison that was called, or with `call` at a new one. It takes two stores at
    least."""
    statuses = _ask(members, lambda name: members[name].call("Maintenance/Status", rpc.StatusRequest(), CALL_S))
    largest = max(status.dbSizeInUse for status in statuses.values())
    if call:
        _call(members, statuses)
    for _ in range(TRIES):
        if sums := _sums({name: members[name] for name in statuses}, largest):
            return sums
    raise CallFailed("the stores could not be compared at one revision")


def _call(members: Mapping[str, Member], statuses: dict[str, Message]) -> None:
    """Calls a comparison through the store that is furthest on, or the next: one whose disk hangs still gives a
    status."""
    occasion, problems = secrets.token_hex(8), []
    for name in sorted(statuses, key=lambda name: statuses[name].raftAppliedIndex, reverse=True):
        try:
            return contents.call_comparison(members[name], keys.COMPARED, occasion)
        except CallFailed as error:
            problems.append(str(error))
    raise CallFailed("; ".join(problems))


def _sums(members: Mapping[str, Member], database_bytes: int) -> Sums | None:
    calls = _ask(members, lambda name: contents.last_comparison(members[name], keys.COMPARED))
    if len({occasion for occasion, _ in calls.values()}) > 1:
        return None
    revisions = {name: revision for name, (_, revision) in calls.items()}

    def checksum(name: str) -> Message:
        if list(revisions.values()).count(revisions[name]) == 1:  # it differs already, and may have compacted that one
            return rpc.HashKVResponse()
        return contents.checksum(members[name], revisions[name], database_bytes)

    replies = _ask(revisions, checksum)
    # A sum covers the revisions since the last compaction too.
    compactions = {(revisions[name], reply.compact_revision) for name, reply in replies.items()}
    if len(compactions) > len(dict(compactions)):
        return None
    return {name: (revisions[name], reply.hash) for name, reply in replies.items()}


def _ask(names: Iterable[str], question: Callable[[str], Answer]) -> dict[str, Answer]:
    """Asks all the stores at once, and returns the answers if at least two gave one."""
    with ThreadPoolExecutor() as pool:
        asked = {name: pool.submit(question, name) for name in names}
    answers, problems = {}, ["no two stores answer"]
    for name, answer in asked.items():
        try:
            answers[name] = answer.result()
        except CallFailed as error:
            problems.append(str(error))
    if len(answers) < 2:
        raise CallFailed("; ".join(problems))
    return answers


class _OldCopy:
    """A stopped store's copy of the same ledger.

    An entry never changes, so it has every live one that is no newer than its last. But it may be damaged too, and as
    another store is, if one took the other's snapshot. It would then speak against the sound store.
    """

    def __init__(self, copy: Copy | None) -> None:
        self._revisions: dict[int, int] = {}  # of each entry, by its hash
        self._bad = set(map(_hash, damaged_entries(copy))) if copy else set()
        if copy:
            with contextlib.suppress(database.Unreadable):
                self._revisions = {_hash(entry): entry.mod_revision for entry in database.entries(copy.database)}
        self._last, self.is_credible = max(self._revisions.values(), default=0), not self._bad

    def is_unlike(self, entry: Message) -> bool:
        return entry.mod_revision <= self._last and _hash(entry) not in self._revisions

    def knows_as_damaged(self, entry: Message) -> bool:
        return bool(self._bad) and _hash(entry) in self._bad

    def note_damaged(self, entry: Message) -> None:
        self.is_credible &= _hash(entry) not in self._revisions


def _hash(entry: Message) -> int:
    return hash(entry.SerializeToString())
