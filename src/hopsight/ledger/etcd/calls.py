"""Calls to an etcd cluster that move on to the next member when one is dead, paused or cut off."""

import contextlib
import math
import secrets
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from aetcd.rpc import rpc_pb2

from hopsight.ledger.etcd.channels import (
    CallDenied,
    CallExpired,
    CallFailed,
    CallRefused,
    CallTimedOut,
    CallTooLarge,
    Connection,
    Credentials,
)
from hopsight.ledger.etcd.damage import CHECKED, is_damaged
from hopsight.ledger.etcd.repeats import ATTEMPT_S, Repeats

# The generated module builds its classes at import, so a type checker cannot see them.
rpc: Any = rpc_pb2
Message = Any
Choice = tuple[Sequence[Message], Sequence[Message]]  # conditions, and what to do if they all hold

# etcd's default, which a cluster that someone else runs may well have, less the two that `Etcd.txn` adds.
MAX_TXN_OPS = 128 - 2
GIVE_UP_S = 2.0
ELECTION_POLL_S = 0.025
SILENT_S = 5.0  # then a connection is replaced: a proxy acknowledges what it is sent even if it has lost the far side
LEASE_S = 2  # as long as a call is tried. etcd looks for expired leases twice a second
LEASED_KEY = b"hopsight/leased"
ABSENT_KEY = b"hopsight/nothing"  # never put
GENERATION_KEY = CHECKED + b"generation"
SHUNNED_S = 90.0  # derived: the stores compare their contents each minute, and replace one that is damaged
CONFIRM_S = 0.25  # chosen: a store answers that call by itself
_COMMITS = "KV/Txn", "Lease/LeaseGrant"  # a store answers the other calls by itself, even without a quorum
_this_thread = threading.local()  # `answered` has the client, and the index of the member, that last answered it


class LedgerUnavailable(Exception):
    """No quorum answered in time. A write may or may not have applied."""


class RequestTooLarge(LedgerUnavailable):
    """etcd refused it for its size. Nothing was written, and asking again does not help."""


class NotPermitted(LedgerUnavailable):
    """An etcd of the operator's own gives hopsight's user no role for it. Nothing was written."""


@dataclass
class _Shared:
    connection: Connection
    calls: int = 0  # in progress
    replace_at: float = math.inf  # unless something is answered first


class Member:
    """One etcd node. Thread-safe.

    All calls share one connection, which outlasts those that time out or are refused. New ones would pile up at a store
    that hangs, or at a proxy before it, and keep it behind when it wakes.
    """

    def __init__(self, address: str, tls: Credentials = None) -> None:
        self.address, self.tls = address, tls
        self._shared: _Shared | None = None
        self._lock = threading.Lock()

    def call(self, method: str, request: Message, timeout_s: float) -> Message:
        """`method` is as in etcd's API, such as "KV/Txn". Raises CallFailed."""
        with self._connection() as connection:
            reply = connection.reply(f"/etcdserverpb.{method}", request.SerializeToString(), timeout_s)
        return _reply_type(request).FromString(reply)

    def stream(self, method: str, request: Message, timeout_s: float) -> Iterator[Message]:
        """Calls a method that answers with many messages."""
        with contextlib.closing(Connection(self.address, self.tls)) as connection:
            for reply in connection.replies(f"/etcdserverpb.{method}", request.SerializeToString(), timeout_s):
                yield _reply_type(request).FromString(reply)

    def close(self) -> None:
        """Calls in progress go on."""
        with self._lock:
            self._give_up(self._shared)

    @contextlib.contextmanager
    def _connection(self) -> Iterator[Connection]:
        with self._lock:
            if self._shared and time.monotonic() > self._shared.replace_at:
                self._give_up(self._shared)
            shared = self._shared = self._shared or _Shared(Connection(self.address, self.tls, ends_at_a_cut=True))
            shared.calls += 1
        is_broken = False
        try:
            yield shared.connection
            shared.replace_at = math.inf
        except CallRefused:
            shared.replace_at = math.inf
            raise
        except CallTimedOut:
            shared.replace_at = min(shared.replace_at, time.monotonic() + SILENT_S)
            raise
        except CallFailed:
            is_broken = True
            raise
        finally:
            with self._lock:
                shared.calls -= 1
                if is_broken or shared is not self._shared:
                    self._give_up(shared)

    def _give_up(self, shared: _Shared | None) -> None:
        """Stops using a connection, which the last call that is in progress on it closes."""
        if shared is self._shared:
            self._shared = None
        if shared and not shared.calls:
            shared.connection.close()


def _reply_type(request: Message) -> Any:
    return getattr(rpc, type(request).__name__.replace("Request", "Response"))


@dataclass
class _Try:
    """One sending of a request."""

    index: int
    sent_at: float
    reply: Message = None
    error: Exception | None = None


class Etcd:
    """A client of all the members. Thread-safe. A request may be sent twice or arrive late, so each must be harmless to
    repeat."""

    def __init__(self, addresses: Sequence[str], tls: Credentials) -> None:
        self.members = [Member(address, tls) for address in addresses]
        self.seen: dict[bytes, int] = {}  # for each generation of the ledger, the last revision that an answer had
        self._preferred, self._seeing = 0, threading.Lock()
        self._shunned = 0, -math.inf  # the member that last gave a damaged record, and until when
        self._repeats, self._news = Repeats(), threading.Condition()  # which guards it, and tells of each try's end

    def call(self, method: str, request: Message) -> Message:
        """Calls the members in turn until one answers: see `repeats`. Once a try has gone unanswered, each runs in a
        thread and may still answer after the next has been sent."""
        give_up_at, index, problem = time.monotonic() + GIVE_UP_S, self._preferred, ""
        if self._is_shunned(index):
            index = self._preferred = (index + 1) % len(self.members)
        tries = list[_Try]()
        with self._news:
            now, is_prompt = time.monotonic(), self._repeats.is_prompt
            further = method in _COMMITS and self._repeats.comparison(now, len(self.members) - 1)
        if further and not self._is_shunned(other := (index + further) % len(self.members)):
            self._start(_Try(other, now), tries, method, request, GIVE_UP_S)
        while (left_s := give_up_at - (now := time.monotonic())) > 0:
            latest = _Try(index, now)
            if is_prompt:
                tries.append(latest)
                self._make(latest, tries, method, request, min(left_s, ATTEMPT_S[0]))
            else:
                self._start(latest, tries, method, request, left_s)
            ended = self._await(tries, give_up_at)
            if ended and not ended.error:
                _this_thread.answered = self, ended.index
                if method not in _COMMITS:
                    self._preferred = ended.index
                return ended.reply
            if ended:
                _raise_if_final(ended.error)
                index = self._preferred = (index + 1) % len(self.members)
                problem = str(ended.error)
                time.sleep(ELECTION_POLL_S)
            else:
                waited_s = time.monotonic() - latest.sent_at
                if not problem or waited_s >= ATTEMPT_S[0]:  # a last try that is cut short would hide the true reason
                    problem = f"{self.members[index].address}: no answer in {waited_s:.2g} s"
                index, is_prompt = self._preferred, False
        raise LedgerUnavailable(f"no quorum of the ledger answered in {GIVE_UP_S:g} s; last, {problem}")

    def _start(self, attempt: _Try, tries: list[_Try], method: str, request: Message, timeout_s: float) -> None:
        tries.append(attempt)
        arguments = attempt, tries, method, request, timeout_s
        threading.Thread(target=self._make, args=arguments, name="ledger-call", daemon=True).start()

    def _make(self, attempt: _Try, tries: Sequence[_Try], method: str, request: Message, timeout_s: float) -> None:
        """Makes one of a call's tries. Its store becomes the preferred one unless another has been quicker."""
        reply = None
        try:
            reply = self.members[attempt.index].call(method, request, timeout_s)
        except Exception as error:  # for the caller's thread
            attempt.error = error
        with self._news:
            is_late = self._repeats.is_overtaken(attempt.sent_at) or any(each.reply is not None for each in tries)
            attempt.reply = reply
            if not attempt.error and method in _COMMITS:
                self._repeats.note_commit(attempt.sent_at, time.monotonic())
                if not is_late:
                    self._preferred = attempt.index
            elif attempt.error and not isinstance(attempt.error, CallTimedOut):
                self._repeats.note_refusal()
            self._news.notify_all()

    def _await(self, tries: Sequence[_Try], give_up_at: float) -> _Try | None:
        """Waits for any try's answer, or the last one's refusal. None once it is time to give up, or to repeat the call
        at the preferred member."""
        latest = tries[-1]
        with self._news:
            while not (ended := next((each for each in tries if each.reply is not None), None)):
                if latest.error and not isinstance(latest.error, CallTimedOut):
                    return latest
                now, due_at = time.monotonic(), self._repeats.due_at(latest.sent_at)
                if now >= give_up_at:
                    return None
                if now >= due_at:
                    if not self._repeats.is_overtaken(latest.sent_at):
                        self._preferred = (self._preferred + 1) % len(self.members)
                    self._repeats.note_repeat(latest.sent_at, now)
                    return None
                self._news.wait(min(due_at, give_up_at) - now)
            return ended

    def deadline(self) -> Message:
        """An operation that makes etcd refuse its whole transaction from LEASE_S after now, whoever held it up.

        Getting it takes a commit, so a write that needs it is not even sent to stores that have no quorum.
        """
        asked_at = time.monotonic()
        lease = self.call("Lease/LeaseGrant", rpc.LeaseGrantRequest(TTL=LEASE_S)).ID
        if time.monotonic() - asked_at > GIVE_UP_S:
            raise LedgerUnavailable("this process was held up while it asked the ledger for a lease")
        return rpc.RequestOp(request_put=rpc.PutRequest(key=LEASED_KEY, lease=lease))

    def txn(self, when: Sequence[Message], then: Sequence[Message], otherwise: Sequence[Message] = ()) -> Message:
        """Runs a transaction. It also reads the generation, so that every client witnesses what was confirmed: see
        `rollback`."""
        also = through_the_log(), get(GENERATION_KEY)
        reply = self._sound_reply(rpc.TxnRequest(compare=when, success=[*then, *also], failure=[*otherwise, *also]))
        generation = b"".join(stored.value for stored in reply.responses[-1].response_range.kvs)
        del reply.responses[-len(also) :]
        with self._seeing:
            self.seen[generation] = max(self.seen.get(generation, 0), reply.header.revision)
        return reply

    def once(
        self, when: Sequence[Message], then: Sequence[Message], deadline: Message, otherwise: Sequence[Message] = ()
    ) -> Message:
        """Runs a transaction as `txn` does, by that `deadline`. It has `succeeded` also if an earlier try of it did,
        whose answer came late or never. The responses are then those of `otherwise`.

        The write leaves a receipt, which goes with the deadline's lease. From then on etcd refuses either branch, so a
        missing receipt proves that the write was not made.
        """
        receipt = b"%b/%b" % (LEASED_KEY, secrets.token_hex(8).encode())
        leave = rpc.RequestOp(request_put=rpc.PutRequest(key=receipt, lease=deadline.request_put.lease))
        reply = self.txn(
            [*when, written(receipt, 0)], [*then, leave, get(receipt)], [*otherwise, deadline, get(receipt)]
        )
        reply.succeeded = bool(found(reply)[-1])
        del reply.responses[-2:]
        return reply

    def _sound_reply(self, request: Message) -> Message:
        """Sends a transaction, and asks the next store if one gives an answer that is damaged."""
        for _ in self.members:
            if not is_damaged(request, reply := self.call("KV/Txn", request)):
                return reply
            refusal = refusal_of_damage("record")
        raise refusal

    def shun(self, index: int) -> None:
        """For a time, no call begins at that member."""
        self._shunned = index, time.monotonic() + SHUNNED_S

    def _is_shunned(self, index: int) -> bool:
        return index == self._shunned[0] and time.monotonic() < self._shunned[1]

    def confirm(self, prefix: bytes, stored: Sequence[Message]) -> None:
        """Compares a listing without checksums, which this thread has just read, with the other stores' copies. Each
        entry must be of a write of its own. Raises LedgerUnavailable if all that answer have one differently."""
        own, differs = {entry.mod_revision: (entry.key, entry.value) for entry in stored}, False
        request, index = get_under(prefix, serializable=True).request_range, _this_thread.answered[1]
        for member in self.members[index + 1 :] + self.members[:index]:
            with contextlib.suppress(CallFailed):
                copies = member.call("KV/Range", request, CONFIRM_S).kvs
                if all(own.get(it.mod_revision) in (None, (it.key, it.value)) for it in copies):
                    return
                differs = True
        if differs:
            raise refusal_of_damage("record")

    def first_of(self, choices: Sequence[Choice], otherwise: Sequence[Message]) -> Message:
        """One commit, in which the first choice whose conditions hold is carried out. The reply is as from `txn`."""
        for when, then in reversed(choices[1:]):
            otherwise = [rpc.RequestOp(request_txn=rpc.TxnRequest(compare=when, success=then, failure=otherwise))]
        reply = whole = self.txn(*choices[0], otherwise)
        while reply.responses and reply.responses[0].HasField("response_txn"):
            reply = reply.responses[0].response_txn
        reply.header.revision = whole.header.revision  # a nested reply has none
        return reply

    def read(self, *gets: Message) -> list[Sequence[Message]]:
        """The key-values of each `get`, all at one revision, and no older than any confirmed write."""
        return found(self.txn((), gets))

    def write(self, *operations: Message) -> None:
        self.txn((), operations)

    def close(self) -> None:
        for member in self.members:
            member.close()


def _raise_if_final(error: Exception | None) -> None:
    """Raises unless another member, or a later try, may do better."""
    if isinstance(error, CallTooLarge):
        raise RequestTooLarge(f"that is too large for the ledger, so ask for less at a time ({error})")
    if isinstance(error, CallDenied):
        raise NotPermitted(f"etcd must let our certificate's name read and write hopsight/ ({error})")
    if isinstance(error, CallExpired):
        raise LedgerUnavailable(f"the ledger took over {LEASE_S} s for a write, which is its deadline")
    if error and not isinstance(error, CallFailed):
        raise error


def refusal_of_damage(what: str) -> LedgerUnavailable:
    """The error for a record that cannot be decoded. Calls pass over the store that last answered this thread, so the
    caller's next try reads a sound copy."""
    if answered := getattr(_this_thread, "answered", None):
        etcd, index = answered
        etcd.shun(index)
    return LedgerUnavailable(f"a store gave a damaged {what}")


def found(txn_reply: Message) -> list[Sequence[Message]]:
    return [response.response_range.kvs for response in txn_reply.responses]


def end_of(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


def get(key: bytes, **options: Any) -> Message:
    return rpc.RequestOp(request_range=rpc.RangeRequest(key=key, **options))


def get_under(prefix: bytes, start: bytes | None = None, **options: Any) -> Message:
    return get(start or prefix, range_end=end_of(prefix), **options)


def put(key: bytes, value: bytes = b"") -> Message:
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))


def delete(key: bytes) -> Message:
    return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=key))


def delete_range(start: bytes, end: bytes) -> Message:
    return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=start, range_end=end))


def delete_under(prefix: bytes, start: bytes | None = None) -> Message:
    return delete_range(start or prefix, end_of(prefix))


def through_the_log() -> Message:
    """Changes nothing, but makes etcd commit its transaction as it would a write. etcd's own way to confirm a read lets
    a leader that was paused and deposed answer with old values, before 3.4.42: see journal/bugs/B-G9.md."""
    return delete(ABSENT_KEY)


def written(key: bytes, times: int) -> Message:
    """A condition that the key was put just so many times since it was created; 0 if it does not exist."""
    return rpc.Compare(key=key, target=rpc.Compare.VERSION, result=rpc.Compare.EQUAL, version=times)


def written_less_than(key: bytes, times: int) -> Message:
    return rpc.Compare(key=key, target=rpc.Compare.VERSION, result=rpc.Compare.LESS, version=times)


def unchanged_since(key: bytes, revision: int) -> Message:
    return rpc.Compare(key=key, target=rpc.Compare.MOD, result=rpc.Compare.LESS, mod_revision=revision + 1)


def holds(key: bytes, value: bytes) -> Message:
    """A condition that the key exists and has that value."""
    return rpc.Compare(key=key, target=rpc.Compare.VALUE, result=rpc.Compare.EQUAL, value=value)


def holds_less_than(key: bytes, value: bytes) -> Message:
    """A condition that the key exists and has a lower value."""
    return rpc.Compare(key=key, target=rpc.Compare.VALUE, result=rpc.Compare.LESS, value=value)


def holds_more_than(key: bytes, value: bytes) -> Message:
    """A condition that the key exists and has a higher value."""
    return rpc.Compare(key=key, target=rpc.Compare.VALUE, result=rpc.Compare.GREATER, value=value)


def times_written(key_values: Sequence[Message]) -> int:
    return key_values[0].version if key_values else 0
