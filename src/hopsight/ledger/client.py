"""The ledger's rules: epochs, intents, one seal for each batch, and alerts in order.

Each write is one transaction whose condition can be true only once, so a repeat or a straggler changes nothing.
One that would mislead by coming late, such as an alert, also carries a deadline. A late intent, seal or view is still
true: an intent allows probes but does not claim them, and a view carries its age.
"""

import math
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
import structlog

from hopsight.base.config import Config
from hopsight.base.controls import Applied, Change, Controls
from hopsight.base.inputs import BadInput
from hopsight.base.records import (
    AlertEvent,
    Coverage,
    Fenced,
    Intent,
    Maintenance,
    OpenBatch,
    Owner,
    Publication,
    Seal,
    epoch_of,
)
from hopsight.base.repairs import DelayReport, Verification
from hopsight.ledger import admission, codec, controls, epochs, keys, lent
from hopsight.ledger.cluster_mark import ForeignLedger, MarkedEtcd
from hopsight.ledger.etcd.calls import (
    Choice,
    Etcd,
    LedgerUnavailable,
    Message,
    delete,
    delete_under,
    found,
    get,
    get_under,
    holds_less_than,
    put,
    rpc,
    times_written,
    unchanged_since,
    written,
    written_less_than,
)
from hopsight.ledger.etcd.channels import credentials
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.ledger.owners import write_as
from hopsight.ledger.remembered import Memory, MemoryWrites, memory_name, read_memories
from hopsight.ledger.repairs import delays, verifications
from hopsight.ledger.repairs.known_works import KnownWorks
from hopsight.ledger.repairs.uncounted import Uncounted
from hopsight.ledger.rollback import GET_LIFE, Life, Rollbacks, in_generation
from hopsight.ledger.room import Room, measure_room

__all__ = ["Ledger", "LedgerUnavailable", "Overtaken"]

ROOM_CHECK_S = 2.0
ALERTS_PER_READ = 500
REVISION_BITS, GENERATION_TAGS = 40, 1 << 22  # in an `as_of`, since revisions are used again after a loss
UNDATED = 0  # the `as_of` of a request that gives none. It cannot be told from a repeat, so any record refuses it
POSITIONS_TRIED = 3  # in one commit: since its own last alert, a writer has often missed an acknowledgement or two
_GET_VIEWS = get(keys.COVERAGE), get(keys.ALERT_COUNTER), get_under(keys.CELL_COVERAGE)

log = structlog.get_logger()


class Overtaken(Exception):
    """Maintenance, or a control on probing, was changed after the request was made, and that change stands."""


@dataclass(frozen=True)
class _Latest:
    """Each switch's last event, up to a position in the alert feed."""

    events: dict[str, AlertEvent] = field(default_factory=dict)
    position: int = 0
    life: Life | None = None
    last: bytes = b""  # the event at that position, as it is stored


class Ledger:
    """Blocking and thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, config: Config, least_epoch: Callable[[], int] = int, node: str = "") -> None:
        """A prober's `least_epoch` is `epochs.by_calendar`. A `node` gives its name, to be a `controls.Witness`."""
        founding = config.state_dir / node / "founding" if node in config.apis else None
        tls = credentials(config.security.tls)
        self.etcd = MarkedEtcd(config, tls, founding) if config.etcd else Etcd(config.etcd_endpoints, tls)
        reached = founding.with_name("reached") if founding and config.etcd else None
        self.rollbacks = Rollbacks(self.etcd, founding, reached)
        self.controls = controls.ControlStore(self.etcd, controls.Witness.of(config, node))
        self._archive, self._is_outside = config.archive, bool(config.etcd)
        self._least_epoch, self.known_works = least_epoch, KnownWorks()
        self._own_epoch = epochs.OwnEpoch(config.state_dir / node / "last-epoch" if node in config.probers else None)
        self._room = Room(0, 0, 0, None)
        self._room_checked_at = -math.inf
        self._latest = _Latest()  # replaced whole, so any thread's is good
        self._last_alert_position = 0  # only a guess: a wrong one costs a retry
        self._seals_seen = 0  # likewise
        self._members: list[tuple[bytes, bytes]] = []  # as last read, and confirmed
        self._memory_writes, self._uncounted = MemoryWrites(), Uncounted()

    def close(self) -> None:
        self.etcd.close()

    def refuse_if_foreign(self) -> None:
        """Raises BadInput if etcd is seen to hold another cluster's ledger."""
        try:
            if isinstance(self.etcd, MarkedEtcd):
                self.etcd.refuse_if_foreign()
        except ForeignLedger as refusal:
            raise BadInput(str(refusal)) from refusal
        except LedgerUnavailable:  # each call looks again
            pass

    def new_epoch(self, prober: str, used_up: int = 0) -> int:
        """Gives a prober an epoch that no prober has had. The prober's earlier epochs can commit no more intents.

        But an epoch that it has `used_up` stands, so that its last batches are not taken for abandoned.
        """
        self.rollbacks.check()
        prober_key, deadline = keys.named(keys.PROBER, prober), self.etcd.deadline()
        while True:
            own_last, last = self._own_epoch.number, epochs.LastEpoch.read(self.etcd)
            held = [*map(keys.number_of, keys.value_held(*self.etcd.read(get(prober_key))).split())]
            # If the ledger has lost its epoch and is not well past it, those of other probers may lie just ahead.
            is_near = own_last and last.number < own_last + epochs.WELL_PAST
            is_lost = own_last > last.number or (
                is_near and self.is_fenced(own_last) and own_last > max(held, default=0)
            )
            known = epochs.far_past(own_last) if is_lost else last.number
            epoch = max(known + 1, self._least_epoch())
            take = [
                epochs.raising_to(epoch),
                put(prober_key, b" ".join(keys.digits(own) for own in (epoch, used_up) if own)),
                put(keys.numbered(keys.FENCE, epoch), b"0"),  # sorts before every batch
                *(delete(keys.numbered(keys.FENCE, previous)) for previous in held if previous != used_up),
                deadline,
            ]
            if self.etcd.txn([last.unchanged], take).succeeded:
                self._own_epoch.note(epoch)
                return epoch

    def commit_intent(self, intent: Intent, stamp: str = "", *later: Intent) -> bool | Controls:
        """Commits a batch before it is sent. True if the batch may be sent. False if its epoch is fenced, a later batch
        came first, or there is no room. The present controls, if they are not those with that `stamp`, by which it was
        planned.

        The `later` ones are the next of its epoch, and share its fate.
        """
        if self._recent_room(2 * ROOM_CHECK_S).refusal:  # `is_short_of_room` usually spares it the wait
            return False
        fence, batch = keys.numbered(keys.FENCE, epoch_of(intent.batch)), keys.digits(intent.batch)
        key, value = keys.numbered(keys.OPEN, intent.batch), codec.encode_intent(intent)
        when = [holds_less_than(fence, batch), *self.controls.allowing(stamp)]
        others = [put(keys.numbered(keys.OPEN, each.batch), codec.encode_intent(each)) for each in later]
        last = keys.digits((intent, *later)[-1].batch)
        reply = self.etcd.txn(when, [put(fence, last), put(key, value), *others], [get(key)])
        if reply.succeeded or any(stored.value == value for stored in found(reply)[0]):
            return True
        return present if (present := self.controls.read()).stamp != stamp else False

    def read_controls(self) -> Controls:
        return self.controls.read()

    def change_controls(self, change: Change, as_of: int) -> Controls:
        """Raises TooManyRules; or Overtaken, if another change to the same thing came after the moment `as_of`."""
        if after := self.controls.change(change, self.revision_at(as_of)):
            return after
        raise Overtaken("somebody has changed the same thing meanwhile: see `hopsight probing show`, and ask again")

    def exchange_verifications(self, sender: str, counts: Mapping[str, np.ndarray]) -> list[Verification]:
        return verifications.exchange(self.etcd, sender, counts)

    def publish_delays(self, prober: str, report: DelayReport) -> None:
        delays.publish(self.etcd, prober, report)

    def read_applied(self) -> Applied | None:
        (stored,) = self.etcd.read(get(keys.APPLIED))
        return codec.decode_model(Applied, stored[0].value) if stored else None

    def applied_topology(self, known: Applied | None) -> Applied | None:
        """Reads as `read_applied` does, but costs the stores no commit while one of them still has what is `known`."""
        stored = self.etcd.call("KV/Range", rpc.RangeRequest(key=keys.APPLIED, serializable=True)).kvs
        return (
            known
            if known == (codec.decode_model(Applied, stored[0].value) if stored else None)
            else self.read_applied()
        )

    def has_topology(self, fingerprint: int) -> bool:
        return bool(self.etcd.read(get(keys.numbered(keys.TOPOLOGY, fingerprint), keys_only=True))[0])

    def is_fenced(self, epoch: int) -> bool:
        """Whether the epoch can commit no more intents."""
        return not self.etcd.read(get(keys.numbered(keys.FENCE, epoch), keys_only=True))[0]

    def open_batches(self) -> list[OpenBatch]:
        intents, fences = self.etcd.read(get_under(keys.OPEN, keys_only=True), get_under(keys.FENCE, keys_only=True))
        epochs = {keys.number_in(fence.key) for fence in fences}
        batches = [keys.number_in(intent.key) for intent in intents]
        epochs |= lent.among(self.etcd, set(map(epoch_of, batches)) - epochs)  # whose analyzers have seals waiting
        return [OpenBatch(batch, abandoned=epoch_of(batch) not in epochs) for batch in batches]

    def read_intent(self, batch: int) -> Intent | None:
        """A batch's intent; None once the batch is sealed."""
        (stored,) = self.etcd.read(get(keys.numbered(keys.OPEN, batch)))
        return codec.decode_intent(stored[0].value) if stored else None

    def seal(self, seal: Seal) -> bool:
        """Whether this seal is the batch's. Sealing uses up the intent, so the first writer wins for ever."""
        batch, value = seal.intent.batch, codec.encode_seal(seal)
        intent_key, key = keys.numbered(keys.OPEN, batch), keys.numbered(keys.SEAL, batch)
        while True:
            hint = self._seals_seen
            order_key = keys.order_entry(hint, batch)
            reply = self.etcd.txn(
                [written(intent_key, 1), written_less_than(keys.SEAL_COUNTER, hint + keys.HINT_SLACK)],
                [delete(intent_key), put(key, value), put(order_key), put(keys.SEAL_COUNTER), get(keys.SEAL_COUNTER)],
                [get(key), get(intent_key, keys_only=True), get(keys.SEAL_COUNTER)],
            )
            sealed, still_open, *_, counter = found(reply)
            self._seals_seen = times_written(counter)
            if reply.succeeded or not still_open:
                return reply.succeeded or any(stored.value == value for stored in sealed)

    def append_alert(
        self,
        event: AlertEvent,
        generation: int | None = None,
        is_rise: bool = False,
        owner: Owner | None = None,
        is_admitted: bool = False,
    ) -> bool | Fenced:
        """Appends an event. False unless `event.seq` follows the switch's last. False if `admission` bars it,
        unless it `is_admitted` already, by the api nodes while they stood in for the ledger.

        Also false if the ledger is no longer in the `generation` in which the event before it was read.
        """
        fence = [] if generation is None else [in_generation(generation)]
        latest_key, value = keys.named(keys.LATEST_ALERT, event.switch), codec.encode_alert(event)
        ends = [] if is_admitted else admission.barring_ends(event, is_rise)
        watched = [keys.named(keys.MAINTENANCE, end) for end in ends]
        if not is_admitted and (rival := admission.rival_of(event)):
            watched.append(keys.named(keys.LATEST_ALERT, rival))
        counter_now, deadline, as_read = get(keys.ALERT_COUNTER), self.etcd.deadline(), [written(k, 0) for k in watched]

        def following(last: int) -> Choice:
            when = [written(latest_key, event.seq - 1), written(keys.ALERT_COUNTER, last), *as_read, *fence]
            puts = [put(latest_key, value), put(keys.numbered(keys.ALERT, last + 1), value)]
            return when, [*puts, put(keys.ALERT_COUNTER, b"%d" % (last + 1)), deadline, counter_now]

        while True:
            choices = [following(self._last_alert_position + missed) for missed in range(POSITIONS_TRIED)]
            reply = write_as(owner, self.etcd, choices, [get(latest_key), *map(get, watched), counter_now])
            if isinstance(reply, Fenced):
                return reply
            latest, *others, counter = found(reply)
            self._last_alert_position = times_written(counter)
            if reply.succeeded:
                return True
            is_fenced = fence and self.rollbacks.check().current.id != generation
            theirs = [codec.decode_alert(stored.value) for each in others[len(ends) :] for stored in each]
            worked_on = {work.switch for each in others[: len(ends)] for work in self._in_force(each)}
            is_barred = admission.is_barred(event, is_rise, worked_on, next(iter(theirs), None))
            if is_fenced or times_written(latest) != event.seq - 1 or is_barred:
                return any(stored.value == value for stored in latest)
            revisions = [each[0].mod_revision if each else 0 for each in others]
            as_read = [unchanged_since(key, revision) for key, revision in zip(watched, revisions, strict=True)]

    def alerts_after(self, position: int, limit: int = ALERTS_PER_READ) -> list[AlertEvent]:
        """The events at the next positions, in the order of their commits. The first ever is at 1. They end before
        any that was moved to the archive: see `History.alerts`."""
        return _in_a_row(position, *self.etcd.read(_events_after(position, limit)))

    def alert_news(self, position: int, limit: int = ALERTS_PER_READ) -> tuple[list[AlertEvent], int, Lineage]:
        """What `alerts_after` gives, with the feed's end and the lineage at the same moment."""
        while True:
            events, counter, current = self.etcd.read(
                _events_after(position, limit), get(keys.ALERT_COUNTER), get(keys.GENERATION)
            )
            lineage = self.rollbacks.lineage_of(current)
            if lineage.current.id == keys.number_held(current):
                return _in_a_row(position, events), times_written(counter), lineage

    def latest_alerts(self) -> dict[str, AlertEvent]:
        """The last event of each switch. Only what is new is read, unless the ledger may have gone back."""
        known = self._latest
        there, new, counter, *life = self.etcd.read(
            get(keys.numbered(keys.ALERT, known.position)),
            _events_after(known.position, ALERTS_PER_READ),
            get(keys.ALERT_COUNTER),
            *GET_LIFE,
        )
        is_replaced = any(stored.value != known.last for stored in there)  # by a restore that nobody has noted yet
        if is_replaced or (known.position + len(new), known.life) != (times_written(counter), Life.of(*life)):
            known = _Latest()
            new, counter, *life = self.etcd.read(get_under(keys.LATEST_ALERT), get(keys.ALERT_COUNTER), *GET_LIFE)
        last = max(new, key=lambda stored: stored.mod_revision).value if new else known.last
        events = known.events | {event.switch: event for event in (codec.decode_alert(kv.value) for kv in new)}
        self._last_alert_position = times_written(counter)
        self._latest = _Latest(events, times_written(counter), Life.of(*life), last)
        return dict(events)

    def start_maintenance(self, work: Maintenance, as_of: int | None = None) -> Maintenance:
        """Returns what is in force: after a repeat, the first. Raises Overtaken; see `_change_maintenance`."""
        key, value = keys.named(keys.MAINTENANCE, work.switch), codec.encode_plain(work)
        for stored in self._change_maintenance(work.switch, put(key, value), as_of):
            if stored.model_copy(update={"at": work.at}) == work:
                return stored
        raise Overtaken(f"the maintenance of {work.switch} was changed meanwhile")

    def end_maintenance(self, switch: str, as_of: int | None = None) -> None:
        if self._change_maintenance(switch, delete(keys.named(keys.MAINTENANCE, switch)), as_of):
            raise Overtaken(f"{switch} was put in maintenance meanwhile")

    def maintenance(self) -> list[Maintenance]:
        """What has neither ended nor expired."""
        stored, notes = self.etcd.read(get_under(keys.MAINTENANCE), get_under(keys.MAINTENANCE_LEFT, keys_only=True))
        works = [codec.decode_plain(Maintenance, work.value) for work in stored]
        noted = max((note.mod_revision for note in notes), default=0)
        self._uncounted.note(works, noted, time.monotonic(), time.time())
        return self._in_force(stored)

    def _in_force(self, stored: Sequence[Message]) -> list[Maintenance]:
        works = (codec.decode_plain(Maintenance, work.value) for work in stored)
        return [work for work in works if work.is_in_force(time.time()) and not self._uncounted.is_over(work)]

    def revision(self) -> int:
        """A moment in the ledger's order, no earlier than any confirmed write. Its high bits mark the generation."""
        reply = self.etcd.txn((), [get(keys.GENERATION)])
        return moment(keys.number_held(found(reply)[0]), reply.header.revision)

    def revision_at(self, as_of: int) -> int:
        """The last of etcd's present revisions that can have been known at that moment."""
        return _revision_at(as_of, self.rollbacks.check().current)

    def _change_maintenance(self, switch: str, change: Message, as_of: int | None) -> list[Maintenance]:
        """Makes the change only if there was none after the moment `as_of`, by default the present. Returns what is in
        force."""
        deadline, changed = self.etcd.deadline(), keys.named(keys.MAINTENANCE_CHANGED, switch)
        as_of = self.revision() if as_of is None else as_of
        untouched = unchanged_since(changed, self.revision_at(as_of))
        result = get(keys.named(keys.MAINTENANCE, switch))
        reply = self.etcd.once([untouched], [change, put(changed), result], deadline, [result])
        if as_of == UNDATED and not reply.succeeded:
            raise Overtaken(f"the maintenance of {switch} has been changed before")
        return self._in_force(found(reply)[-1])

    def register(self, name: str, address: str) -> None:
        """Gives way to a registration that comes between. A node checks its own from time to time."""
        key, deadline = keys.named(keys.MEMBER, name), self.etcd.deadline()
        revision = self.revision() % (1 << REVISION_BITS)
        self.etcd.txn([unchanged_since(key, revision)], [put(key, address.encode()), deadline])

    def members(self) -> dict[str, str]:
        """The registered nodes. Every node asks from time to time, so this is also when it looks for writes that the
        ledger has lost."""
        members, current = self.etcd.read(get_under(keys.MEMBER), get(keys.GENERATION))
        if (listed := [(member.key, member.value) for member in members]) != self._members:
            self.etcd.confirm(keys.MEMBER, members)
            self._members = listed
        self.rollbacks.lineage_of(current)
        return {keys.name_in(keys.MEMBER, member.key): keys.text_of(member.value) for member in members}

    def publish_coverage(self, view: Coverage, owner: Owner | None = None) -> Publication:
        """Refused if the cell has a later owner, or has had a view since `view.after_revision`. The answer then has the
        view that stands. The first cell's writer also removes the views of cells that there no longer are."""
        cell, cells = (owner.cell, owner.cells) if owner else (0, 1)
        key, name = keys.numbered(keys.CELL_COVERAGE, cell) if cell else keys.COVERAGE, memory_name(view, cell, cells)
        writes = [put(key, codec.encode_coverage(view)), *self._memory_writes.puts(name, view.memory)]
        if not cell:
            writes.append(delete_under(keys.CELL_COVERAGE, keys.numbered(keys.CELL_COVERAGE, cells)))
        reply = write_as(owner, self.etcd, [([unchanged_since(key, view.after_revision)], writes)], [get(key)])
        if isinstance(reply, Fenced):
            return _publication(self.etcd.txn((), [get(key)]))._replace(fenced_by=reply.term)
        if reply.succeeded:
            self._memory_writes.confirm(name)
        return _publication(reply)

    def read_memories(self) -> list[Memory]:
        return read_memories(self.etcd)

    def read_coverage(self) -> tuple[Publication, int]:
        """Every cell's view, and the position of the last alert event at that moment."""
        return _views_in(self.etcd.txn((), _GET_VIEWS))

    def read_present(self) -> tuple[Publication, int, Controls, Lineage]:
        """What `read_coverage` gives, with the controls and the lineage. It is one commit, since the views age
        meanwhile."""
        known, reply = self.controls.read_beside(*_GET_VIEWS, get(keys.GENERATION))
        return *_views_in(reply), known.controls, self.rollbacks.lineage_of(found(reply)[len(_GET_VIEWS)])

    def read_first_view(self) -> tuple[Publication, int]:
        """What `read_coverage` gives, for the first cell alone."""
        reply = self.etcd.txn((), [get(keys.COVERAGE), get(keys.ALERT_COUNTER)])
        return _publication(reply), times_written(found(reply)[1])

    def room(self) -> Room:
        """How full the ledger is, and if intents are being refused, why."""
        return measure_room(self.etcd, self._archive, self._is_outside)

    def is_short_of_room(self) -> bool:
        """Whether probers are to send less, so that the ledger has room for their outcomes for longer."""
        return bool(self._recent_room(ROOM_CHECK_S).shortage)

    def _recent_room(self, age_s: float) -> Room:
        if time.monotonic() - self._room_checked_at > age_s:
            room = self.room()
            if bool(room.refusal) != bool(self._room.refusal):
                log.warning(room.refusal or "the ledger has room again, so probing resumes")
            self._room, self._room_checked_at = room, time.monotonic()
        return self._room


def moment(generation: int, revision: int) -> int:
    return generation % GENERATION_TAGS << REVISION_BITS | revision


def _revision_at(as_of: int, generation: Generation) -> int:
    """The revision of a moment. Nothing that this generation wrote can have been known at a moment in another."""
    revision = as_of % (1 << REVISION_BITS)
    return revision if as_of == moment(generation.id, revision) else min(revision, generation.revision)


def _events_after(position: int, limit: int) -> Message:
    return get(keys.numbered(keys.ALERT, position + 1), range_end=keys.numbered(keys.ALERT, position + 1 + limit))


def _in_a_row(position: int, stored: Sequence[Message]) -> list[AlertEvent]:
    return [
        codec.decode_alert(own.value) for at, own in enumerate(stored, position + 1) if keys.number_in(own.key) == at
    ]


def _views_in(reply: Message) -> tuple[Publication, int]:
    _, counter, others = found(reply)[: len(_GET_VIEWS)]
    views = {keys.number_in(stored.key): codec.decode_coverage(stored.value) for stored in others}
    return _publication(reply)._replace(others=views), times_written(counter)


def _publication(reply: Message) -> Publication:
    stored = found(reply)[0]
    return Publication(reply.header.revision, codec.decode_coverage(stored[0].value) if stored else None)
