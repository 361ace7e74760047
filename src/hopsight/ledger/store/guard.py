"""The guard's life: wait until it is safe to start etcd, start it, watch it, and begin again when it stops.

There are two ways to start. With a quorum elsewhere, the others begin a new term, and this store copies from them.
Without one, `rules` picks a bare majority, which compares its contents before any client can reach it.
"""

import contextlib
import math
import secrets
import shutil
import threading
import time
from collections.abc import Callable
from functools import partial

import structlog

from hopsight.base.config import Config
from hopsight.base.inputs import blaming
from hopsight.ledger import keys
from hopsight.ledger.disk import HUNG_S, Pulse, unless_unreadable
from hopsight.ledger.etcd.calls import LedgerUnavailable, Member, Message
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.rollback import note_loss, note_recovery
from hopsight.ledger.store import (
    advice,
    checksums,
    comparison,
    contents,
    fence,
    gone,
    rescue,
    rules,
    sickness,
    stutter,
    upkeep,
)
from hopsight.ledger.store.disks import Copy, Disks, new_generation
from hopsight.ledger.store.node import Node, are_same_stores, peer_url
from hopsight.ledger.store.quorum import Others
from hopsight.ledger.store.reports import Questions, ask, put_question, serve_reports
from hopsight.ledger.store.rules import Report, Reports, Round
from hopsight.ledger.store.wal import LOG_BYTES, Entry, Log, LogEnd
from hopsight.security import tls
from hopsight.security.expiry import first_end

CHECK_POLL_S, BUSY_POLL_S, CALM_POLL_S = 0.025, 0.1, 1.0
NO_ANSWER_S = 15.0  # longer than etcd takes to load a usual ledger, or to announce itself a second time
UPKEEP_S = 5.0
NO_LEADER_S = 5.0  # chosen: several elections
COMPLAIN_AFTER_S = 3.0
LONGEST_REST_S = 30.0  # between joins that fail, since each makes the others change their leader
FAILED_STARTS = 3  # in a row, after which the disk is taken to be damaged
TRY_AGAIN_S = 10.0  # after etcd has exited, since a full disk or a port that is taken does that too, and may pass
UNKNOWN_FREE_MB = 2**40  # a disk that cannot say is not short of room, but damaged

log = structlog.get_logger()


def run(config: Config, name: str) -> None:
    """Blocks until the process is told to end, and stops etcd on the way out."""
    Guard(config, name).run()


class Guard:
    def __init__(self, config: Config, name: str) -> None:
        self._config, self._name = config, name
        self._node, self._disks = Node(config, name), Disks(config.state_dir / name)
        with blaming(f"state_dir: {self._disks.folder}"), unless_unreadable():
            self._disks.folder.mkdir(parents=True, exist_ok=True)
        self._tls, self._others = tls.calling(config.security.tls), Others(config, name)
        self._report, self._checksums_of = Report(state="starting"), comparison.from_guards(config)
        self._comparisons = upkeep.Comparisons(name, self._others.members, self._checksums_of)
        self._recorder: checksums.Recorder | None = None  # while it serves
        self._committed, self._joins, self._join_at, self._patience_s = (0, 0), 0, 0.0, NO_ANSWER_S
        self._sound_term: int | None = None  # see `begin_new_term`
        self._copies_in_term: int | None = None  # that one, while its new copy is in doubt
        self._joins_through: str | None = None  # a store that serves, if another is silent: see `Node.begin_log`
        self._pulse, self._told_of_hang = Pulse(self._disks.folder / "pulse"), False
        self._tried_in_vain: list[str] = []
        self._certificate_ends_at = first_end(config.security)
        self._lacks_room, self._sync_times = False, upkeep.SyncTimes()
        self._found_gone = gone.when_given_up(self._disks.folder)
        self._forget_damage()

    def run(self) -> None:
        address = str(self._config.stores[self._name].guard.listen)
        questions: Questions = {"entries": self._give_entries, "checksums": self._give_checksums}
        with blaming(f"stores.{self._name}.guard"):
            serve_reports(address, tls.answering(self._config.security.tls), self._report_for_others, questions)
        own = Member(self._config.stores[self._name].client.local, self._node.member.tls)
        threading.Thread(target=stutter.watch, args=(own, self._others.members), name="stutter", daemon=True).start()
        while True:
            try:
                self._start_and_watch()
            except OSError as error:
                self._report_failed_disk(error)

    def _start_and_watch(self) -> None:
        self._disks.give_up_copy_in_doubt()
        self._copies_in_term = None
        try:
            if self._start_when_safe():
                self._despite_disk(self._watch)
        finally:
            self._node.stop()
            recorder, self._recorder = self._recorder, None
            if recorder:
                recorder.close()

    def _report_failed_disk(self, error: OSError) -> None:
        """Reports a disk on which not even the copies can be told apart. The others go on as without an empty disk, if
        we stay to say so."""
        self._report = Report(state="waiting", stop=secrets.token_hex(8), damage=f"its disk cannot be used: {error}")
        log.error(self._report.damage)
        time.sleep(TRY_AGAIN_S)

    def _forget_damage(self) -> None:
        self._failed_starts, self._try_again_at, self._differs_from = 0, math.inf, set[str]()
        self._made_for, self._stands_aside = list[str](), False
        self._refusals = advice.Refusals()  # at the last asking
        self._log_before_failures: Log | None = None

    @property
    def _wont_start(self) -> bool:
        return self._failed_starts >= FAILED_STARTS or self._stands_aside

    @property
    def _in_use(self) -> Copy:
        return Copy(self._disks.in_use)

    def _current_report(self) -> Report:
        folder = self._disks.folder
        marks = gone.when_given_up(folder)
        found = [name for name, at in marks.items() if at == self._found_gone.get(name)]
        now = {"gone": list(marks), "found_gone": found, "refuses_writes": self._pulse.has_failed}
        now |= {"first_start": self._disks.first_start, "committed": self._committed, "free_mb": UNKNOWN_FREE_MB}
        now["is_uncompared"] = is_serving = self._report.state == "serving"
        now["certificate_ends_at"] = self._certificate_ends_at
        now["lacks_room"] = self._lacks_room and not is_serving
        with unless_unreadable():
            now["free_mb"] = shutil.disk_usage(folder).free >> 20
            now["is_uncompared"] = is_serving and self._in_use.database_id != self._comparisons.trusted_database
        return self._report.model_copy(update=now)

    def _report_for_others(self) -> Report | None:
        """This guard's report, or None while its disk hangs. A store whose disk hangs can neither serve nor stop.
        Without a report it reads as down, and can be given up."""
        was_told, self._told_of_hang = self._told_of_hang, (hangs := self._pulse.has_stopped)
        if hangs and not was_told:
            log.error(f"the disk has left a write unanswered for {HUNG_S:g} s", folder=str(self._disks.folder))
        return None if hangs else self._current_report()

    def _update_report(self, **fields: object) -> None:
        self._report = self._report.model_copy(update=fields)

    def _gather(self) -> Reports:
        refusals = advice.Refusals()
        reports = {
            name: self._current_report()
            if name == self._name
            else ask(store.guard.reach, self._tls, partial(refusals.__setitem__, name))
            for name, store in self._config.stores.items()
        }
        self._refusals = refusals
        self._committed = max(report.committed for report in reports.values() if report)
        return reports

    def _report_stopped(self) -> Copy:
        copy = self._disks.newest()
        if copy.path == self._disks.restored:
            self._forget_damage()
        if not (self._failed_starts and self._log_before_failures):
            self._log_before_failures = copy.log  # a start that fails adds to it, but nothing that a client wrote
        if copy.log.is_unread:
            self._try_again_at = time.monotonic() + TRY_AGAIN_S
        if not copy.is_unserved:
            self._committed = max(self._committed, (copy.generation, copy.log.committed))
        wont_start = self._wont_start
        self._report = Report(
            state="waiting",
            stop=secrets.token_hex(8),
            stopped_at=new_generation(),
            generation=copy.generation,
            log_end=self._log_before_failures.end if wont_start else copy.log.end,
            damage=copy.log.damage or (f"etcd does not work on {copy.path}" if wont_start else None),
            unserved=copy.is_unserved,
            served_at=copy.served_at,
            made_for=self._made_for,
            differs_from=sorted(self._differs_from),
            has_bad_record=bool(self._differs_from) and checksums.is_damaged(copy),
            tried_in_vain=self._tried_in_vain,
        )
        if self._report.damage:
            log.error(self._report.damage)
        return copy

    def _start_when_safe(self) -> bool:
        """Whether etcd was left running."""
        has_just_waited = self._report.state != "serving" and self._report.stop and not self._report.damage
        self._report = Report(state="starting")
        # This spares reading the log. But when the others were stopped a moment ago, asking them takes longer.
        if not has_just_waited and self._may_join():
            return self._despite_disk(self._join)
        backup = Copy(self._disks.restored)
        backup_generation, copy = backup.generation, self._report_stopped()
        complain_at, complaint, asked = time.monotonic() + COMPLAIN_AFTER_S, "", set[str]()
        while backup.generation == backup_generation:
            reports = self._gather()
            if later := rules.served_since(reports, copy.restored_at, copy.generation):
                log.error("the ledger has been served since a backup was restored here, so that is not used", by=later)
                self._disks.retire(copy)
                break
            if decided := rules.round_to_start(reports, self._name):
                return self._still_stands(decided) and self._despite_disk(partial(self._start_on, decided, copy))
            if any(r.state != "waiting" for r in rules.heard(reports).values()) and self._may_join():
                return self._despite_disk(self._join)
            if any(self._takes_entries(copy, name, reports, asked) for name in rules.logs_to_take(reports, self._name)):
                break  # to report the longer log, under a new stop
            may_complain = time.monotonic() > complain_at and not self._lacks_room
            if may_complain and complaint != (complaint := advice.what_to_do(reports, self._config, self._refusals)):
                log.warning(complaint)
            if (self._wont_start or copy.log.is_unread) and time.monotonic() > self._try_again_at:
                self._failed_starts, self._stands_aside = min(self._failed_starts, FAILED_STARTS - 1), False
                break
            time.sleep(BUSY_POLL_S)
        return False

    def _despite_disk(self, step: Callable[[], bool | None]) -> bool:
        """Runs a step, and survives an error of the disk. A guard that ended on a full disk could tell nobody of it,
        and would forget to rest between its joins."""
        try:
            return bool(step())
        except OSError as error:
            log.error("could not run etcd", reason=str(error))
            self._failed_starts, self._try_again_at = self._failed_starts + 1, time.monotonic() + TRY_AGAIN_S
            time.sleep(CALM_POLL_S)
            return False

    def _takes_entries(self, copy: Copy, name: str, reports: Reports, asked: set[str]) -> bool:
        """Takes a damaged store's last entries, and returns whether our log may have changed. `asked` has the stops
        that have answered already."""
        stop, address = rules.heard(reports)[name].stop, self._config.stores[name].guard.reach
        if stop in asked:
            return False
        try:
            entries = put_question(address, self._tls, "entries", stop, rescue.ends_of_terms(copy))
            asked.add(stop)
            if taken := rescue.take(copy, entries):
                log.warning("took the last entries of a damaged store's log", store=name, entries=len(entries))
            else:
                self._note_tried_in_vain(stop)
            return taken
        except (CallFailed, OSError) as error:
            log.warning("could not take the last entries of a damaged store's log", store=name, reason=str(error))
            self._note_tried_in_vain(stop)
            if isinstance(error, CallFailed):
                return False
            time.sleep(CALM_POLL_S)  # a full disk may get room, and then we ask again
            return True

    def _note_tried_in_vain(self, stop: str) -> None:
        """Reports a failed rescue. Until then nobody is advised to give that store up, which would lose writes."""
        if stop not in self._tried_in_vain:
            self._tried_in_vain = [*self._tried_in_vain, stop][-len(self._config.stores) :]
            self._update_report(tried_in_vain=self._tried_in_vain)

    def _give_entries(self, stop: str, ends_of_terms: list[LogEnd]) -> list[Entry]:
        """The entries that another store lacks; none if our log may have changed since its report. Runs in another
        thread."""
        end = self._report.log_end
        entries = rescue.entries_lacking(self._disks.newest(), end, ends_of_terms) if end else []
        return entries if (self._report.state, self._report.stop) == ("waiting", stop) else []

    def _give_checksums(self) -> checksums.Checksums:
        """Answers a question for the checksums. It runs in another thread."""
        return recorder.checksums() if (recorder := self._recorder) else checksums.Checksums()

    def _may_join(self) -> bool:
        """Whether the others have begun a new term without us."""
        if time.monotonic() < self._join_at:
            return False
        if not (other := self._others.find_quorum()):
            self._lacks_room = False  # it may be needed now, however little room it has
            return False
        reports = self._gather()
        if not (report := reports[other]) or report.state != "serving" or rules.is_held_gone(reports, self._name):
            return False
        if not self._has_room_to_join():
            return False
        # Said first: a round that took us for stopped would not be a bare majority once we had started.
        before, self._report = self._report, Report(state="starting", generation=report.generation)
        try:
            self._sound_term = self._others.begin_new_term(other, self._sound_others(reports))
        except CallFailed as error:
            log.info("could not join yet", reason=str(error))
            self._report = before
            return False
        self._joins_through = None if all(reports.values()) else other
        return True

    def _has_room_to_join(self) -> bool:
        """Whether the disk has room for a new copy. Each try would make the others change their leader, and cost this
        store its old copy."""
        copies = sum(Copy(path).disk_bytes for path in (self._disks.in_use, self._disks.aside))
        free, knew = (self._current_report().free_mb << 20) + copies, self._lacks_room
        self._lacks_room = not sickness.has_room_to_join(free, self._others.smallest_database_bytes())
        if self._lacks_room:
            self._join_at = time.monotonic() + CALM_POLL_S
        if self._lacks_room and not knew:
            log.error("this disk is full, so the others go on without this store until it has room")
        return not self._lacks_room

    def _sound_others(self, reports: Reports) -> set[str]:
        """Raises CallFailed. If the others differ, our own copy may show which of them has changed."""

        def old_copy() -> Copy | None:
            copy = self._disks.newest()
            return copy if copy.generation == self._report.generation and not self._differs_from else None

        is_uncompared = any(report.is_uncompared for report in rules.heard(reports).values())
        doubts = is_uncompared and bool(old_copy()) and not checksums.is_damaged(self._disks.newest())
        began_at = time.monotonic()
        try:
            return comparison.sound_stores(self._others.members, self._checksums_of, old_copy, doubts)
        except comparison.StoresDiffer as error:
            self._join_at = time.monotonic() + LONGEST_REST_S
            raise CallFailed(f"{error}; restart neither before reading docs/stores.md") from error
        except CallFailed:
            self._join_at = time.monotonic() + _awake_since(began_at)  # a comparison holds up the others' writes
            raise

    def _join(self) -> bool:
        log.info("starting etcd", how="on a new copy from the others")
        self._join_at = time.monotonic() + min(BUSY_POLL_S * 2**self._joins, LONGEST_REST_S)
        self._joins = min(self._joins + 1, 10)
        self._disks.make_room()
        self._copies_in_term = self._sound_term
        if self._copies_in_term:
            self._in_use.mark_in_doubt()
        self._in_use.mark_generation(self._report.generation)
        self._disks.forbid_first_start()
        self._forget_damage()
        self._free_disk_if_short()
        if self._joins_through and not self._node.begin_log(self._joins_through):
            return False
        return self._start_copying()

    def _start_copying(self) -> bool:
        """Starts the etcd that copies from the others. A copy in doubt is hidden, so that no client reads it and no
        comparison counts it, even if we are paused."""
        return self._node.start(hidden=bool(self._copies_in_term))

    def _free_disk_if_short(self) -> None:
        """Deletes the old copy if the disk has no room for two. The copy that was set aside is only a spare by now: a
        majority holds all of it."""
        needed, spare = self._others.database_bytes + LOG_BYTES, Copy(self._disks.aside)
        free = shutil.disk_usage(self._disks.folder).free
        is_short = free < needed + (self._config.archive.min_free_mb << 20)
        if is_short and spare.generation == self._report.generation and free + spare.disk_bytes >= needed:
            log.warning("this disk has no room for two copies, so the old one is deleted first")
            self._disks.delete_aside()

    def _still_stands(self, decided: Round) -> bool:
        """Says that we start, and then looks again. So of two guards that decide differently, one sees the other."""
        waiting = self._current_report()
        self._update_report(state="starting", generation=decided.generation)
        return rules.round_to_start({**self._gather(), self._name: waiting}, self._name) == decided

    def _start_on(self, decided: Round, copy: Copy) -> bool:
        log.info("starting etcd", how="with a bare majority", starters=decided.starters, log_end=copy.log.end)
        if self._name in decided.empty:
            self._disks.make_room()
            self._forget_damage()
        else:
            self._disks.take_into_use(copy)
            fence.new_cluster(self._disks.in_use, "".join(decided.stops.values()))
        founds = decided.generation if decided.empty == decided.starters else None
        database, had_log = self._in_use.database_id, not (self._name in decided.empty or copy.is_blank)
        copies = not (had_log or founds)
        if copies and not self._node.begin_log(next(name for name in decided.starters if name != self._name)):
            return False
        if not (self._node.start(founds=founds, hidden=True) and self._passes_checks(decided, database, copies)):
            if had_log and not self._node.is_running:
                self._note_exit()
            return False
        self._node.stop(patience_s=0)
        self._disks.forbid_first_start()
        self._in_use.mark_served()
        gone.take_back(self._disks.folder, decided.starters)
        return self._node.start()

    def _passes_checks(self, decided: Round, database: int, is_loaded: bool = False) -> bool:
        """Checks a starting etcd while no client can reach it. Loading, finding a leader and making the digest each
        have their own time."""
        waited_s, is_led = 0.0, False
        while self._node.is_running:
            began_at = time.monotonic()
            if not is_loaded and self._node.lists_the_members():
                waited_s, is_loaded = 0.0, True
            if is_loaded or not decided.empty:  # only an empty etcd needs ours to start: the others load meanwhile
                self._update_report(round=decided, is_loading=not is_loaded)  # which tells the next starter to follow
            if not self._report.digest and self._node.status() and self._node.has_cluster_version():
                if self._is_for_other_stores(has_leader=True):
                    return False
                if not is_led:
                    waited_s, is_led = 0.0, True
                with contextlib.suppress(CallFailed, LedgerUnavailable):
                    self._update_report(digest=self._make_digest(decided, database))
            reports = self._gather()
            digests = rules.digests(reports, decided)
            if len(digests) == len(decided.starters):
                return self._agrees(digests)
            if rules.is_void(reports, decided):
                return False
            loading = rules.loading(reports, decided)
            if waited_s > self._patience_s:
                lists_more = len(self._node.listed_members()) > len(self._config.stores)
                if (is_loaded or lists_more) and self._is_for_other_stores():
                    return False
                log.error("etcd does not answer", starters=decided.starters)
                # It is this disk's fault if another starter has answered, and may be if etcd has not even loaded.
                self._failed_starts += FAILED_STARTS if digests else not is_loaded
                self._patience_s *= 2  # a large copy may simply need longer
                self._try_again_at = math.inf  # while a start hangs, no cure is named and a restore is refused
                is_alone_in_it = not is_loaded and not all(loading.values())  # the others' copies are as large
                if is_alone_in_it and not self._wont_start and not rules.is_needed(reports, self._name):
                    self._stands_aside, self._try_again_at = True, time.monotonic() + TRY_AGAIN_S
                return False
            time.sleep(CHECK_POLL_S)
            # Time in which another starter was paused, cut off or alone in loading says nothing about this disk.
            is_kept_waiting = (is_loaded and any(loading.values())) or not all(map(reports.get, decided.starters))
            if not self._report.digest and not is_kept_waiting:
                waited_s += _awake_since(began_at)
        return False

    def _is_for_other_stores(self, has_leader: bool = False) -> bool:
        """Whether the replayed log has other members. etcd keeps to its founding ones, whatever we configure."""
        listed = self._node.listed_members()
        are_same = not listed or are_same_stores(listed, [peer_url(self._config, name) for name in self._config.stores])
        if not (has_leader if are_same is None else are_same):  # a lookup may fail for a moment
            log.error("this copy is of stores at other addresses", addresses=listed)
            self._made_for, self._failed_starts, self._try_again_at = listed, FAILED_STARTS, math.inf
        return bool(self._made_for)

    def _make_digest(self, decided: Round, database: int) -> str:
        """Notes the recovery and returns the store's digest. A store that has made one holds the whole ledger."""
        member = self._node.member
        with self._node.client() as etcd:
            note_recovery(etcd, "".join(decided.stops.values()))
            if decided.loss:
                log.error(decided.loss.text)
                note_loss(etcd, decided.loss)
        contents.mark_recovery(member, decided.generation, decided.stops.values())
        _, revision = contents.last_comparison(member, keys.RECOVERED)
        digest = contents.digest(member, revision)
        if self._in_use.generation != decided.generation:
            self._in_use.begin_generation(decided.generation)
        # Agreeing with the store that it was just copied from would prove nothing.
        return f"{digest} copied" if decided.settles_dispute and self._in_use.database_id != database else digest

    def _agrees(self, digests: dict[str, str]) -> bool:
        differing = {name for name, digest in digests.items() if digest != self._report.digest}
        if differing:
            log.error("the stores' contents differ, so a disk is damaged", others=sorted(differing))
            self._differs_from |= differing
            time.sleep(CALM_POLL_S)  # for the others to read our digest
        return not differing

    def _watch(self) -> None:
        """Returns when etcd has died, or must stop."""
        upkept_at, may_restart, leaderless_s = time.monotonic(), not self._report.round, 0.0
        while self._node.is_running:
            began_at = time.monotonic()
            if status := self._node.status():
                if self._copies_in_term not in (None, status.raftTerm):
                    log.warning("the leader changed while this store copied, and not every store is known to be sound")
                    return
                if self._copies_in_term:
                    self._node.stop()
                    self._in_use.clear_doubt()
                    self._copies_in_term, may_restart = None, False
                    self._node.start()
                    continue
                self._committed = max(self._committed, (self._report.generation, status.raftIndex))
                may_restart, leaderless_s = False, 0.0
                self._update_report(lacks_leader=False)
                if self._report.state != "serving":
                    self._take_up_service(status)
                elif began_at - upkept_at > UPKEEP_S or gone.given_up_in(self._disks.folder):
                    upkept_at = began_at
                    if not self._upkeep(status):
                        return
                self._note_time_of_service()
                if Copy(self._disks.restored).exists:
                    log.error("a backup was restored here while the ledger was running, so it is not used")
                    self._disks.retire_restored()
                time.sleep(CALM_POLL_S)
            elif may_restart and self._in_use.has_snapshot:
                # etcd answers once it sees its own announcement applied. If that came inside a snapshot, it
                # misses it and announces itself again only 6 s later, or when it is restarted.
                self._node.stop()
                self._start_copying()
                may_restart = False
            elif self._must_stop(is_overdue=leaderless_s > self._patience_s):
                log.warning("no quorum: stopping etcd so that the stores can compare their logs")
                return
            else:
                time.sleep(BUSY_POLL_S)
                leaderless_s += _awake_since(began_at)
                self._update_report(lacks_leader=leaderless_s > NO_LEADER_S)
        self._note_exit()

    def _note_time_of_service(self) -> None:
        """Records the time at which this store last served with a quorum. An etcd that was paused or hung still names
        its old leader, and that must not pass for later service."""
        asked_at = new_generation()
        if self._node.has_quorum():
            with contextlib.suppress(OSError):
                self._in_use.note_time_of_service(asked_at)

    def _must_stop(self, is_overdue: bool) -> bool:
        """Whether this store's etcd has to be stopped. An etcd that is overdue may be hung, or may be taking a large
        copy from a leader that has a quorum."""
        if rules.is_left_behind(reports := self._gather(), self._name):
            return True
        return rules.must_stop(reports, is_overdue and not self._others.find_quorum())

    def _note_exit(self) -> None:
        self._failed_starts += self._report.state != "serving"
        self._try_again_at = time.monotonic() + TRY_AGAIN_S
        log.error("etcd has exited")
        time.sleep(min(self._failed_starts * BUSY_POLL_S, CALM_POLL_S))

    def _take_up_service(self, status: Message) -> None:
        """Begins to serve. An etcd announces itself after all that it had missed, so one that answers has caught up."""
        self._record_checksums(status)
        self._comparisons.trusted_database = 0 if self._sound_term else self._in_use.database_id
        self._sound_term = None
        self._disks.note_serving()
        self._forget_damage()
        self._joins, self._join_at, self._patience_s, self._found_gone = 0, 0.0, NO_ANSWER_S, {}
        self._update_report(state="serving")
        log.info("serving")

    def _record_checksums(self, status: Message) -> None:
        """Starts recording checksums, and starts afresh if a leader's snapshot has replaced the database."""
        if self._recorder and self._recorder.database_id == self._in_use.database_id:
            return
        if self._recorder:
            self._recorder.close()
        self._recorder = checksums.Recorder(self._node.member, self._in_use, status.header.revision)

    def _upkeep(self, status: Message) -> bool:
        """Whether this copy may go on serving."""
        self._record_checksums(status)
        self._update_report(sync_ms=self._sync_times.mean_ms(*self._node.sync_totals()))
        reports = self._gather()
        if sickness.must_leave(reports, self._name):
            log.error("this disk is full, so this store leaves the quorum")
            return False
        if rules.is_outvoted(reports, self._name) or self._is_damaged(status):
            log.error("our contents differ from those of the sound stores, so this copy is replaced")
            self._differs_from = set(self._config.stores) - {self._name}
            return False
        gone.take_back(self._disks.folder, rules.heard(reports))
        with contextlib.suppress(CallFailed):
            if status.leader == status.header.member_id:
                upkeep.flag_full_disks(self._node.member, reports, self._config.archive.min_free_mb)
                if heir := sickness.better_leader(reports, self._name):
                    log.warning("this disk is slow, so another store takes the lead", leader=heir)
                    upkeep.hand_lead_to(self._node.member, self._others.members[heir])
            upkeep.shrink(self._node.member, status)
        return True

    def _is_damaged(self, status: Message) -> bool:
        try:
            return self._comparisons.must_be_replaced(self._node.member, status, self._in_use.database_id)
        except CallFailed:
            return False


def _awake_since(began_at: float) -> float:
    """The time since then, capped at one poll. A pause of this process says nothing about its etcd, so it hardly
    counts."""
    return min(time.monotonic() - began_at, CALM_POLL_S)
