"""The guard's life: wait until it is safe to start etcd, start it, watch it, and begin again when it stops.

With a quorum elsewhere, a store comes back as a new member. Without one, `rules` decides.
"""

import contextlib
import secrets
import shutil
import time

import structlog

from hopsight.config import Config
from hopsight.ledger import keys
from hopsight.ledger.etcd import Message, rpc
from hopsight.ledger.store import contents, gone, rules, upkeep
from hopsight.ledger.store.disks import Copy, Disks
from hopsight.ledger.store.membership import Membership
from hopsight.ledger.store.node import Node, peer_urls
from hopsight.ledger.store.reports import ask, serve_reports
from hopsight.ledger.store.rules import Report, Reports, Round
from hopsight.ledger.store.wal import commit_whole_log
from hopsight.ledger.transport import CallFailed
from hopsight.security import tls

CHECK_POLL_S, BUSY_POLL_S, CALM_POLL_S = 0.025, 0.1, 1.0
WRITE_S = 1.0
LEADERLESS_S = 1.5  # longer than an election takes
NO_ANSWER_S = 15.0  # longer than etcd takes to load a full ledger, or to announce itself a second time
UPKEEP_S = 5.0
COMPLAIN_AFTER_S = 3.0
FAILED_STARTS = 3  # in a row, after which the disk is taken to be damaged
SALVAGE_SKIPS_EPOCHS = 256  # a lone disk may have missed the last ones; each prober takes one when it starts

log = structlog.get_logger()


def run(config: Config, name: str) -> None:
    """Blocks until the process is told to end, and stops etcd on the way out."""
    Guard(config, name).run()


class Guard:
    def __init__(self, config: Config, name: str) -> None:
        self._config, self._name = config, name
        self._node, self._disks = Node(config, name), Disks(config.state_dir / name)
        self._disks.folder.mkdir(parents=True, exist_ok=True)
        self._tls = tls.calling(config.security.tls)
        self._membership = Membership(config, name)
        self._report, self._comparisons = Report(state="starting"), upkeep.Comparisons()
        self._forget_troubles()

    def run(self) -> None:
        address = str(self._config.stores[self._name].guard.listen)
        serve_reports(address, tls.answering(self._config.security.tls), self._current_report)
        while True:
            try:
                if self._start_when_safe():
                    self._watch()
            finally:
                self._node.stop()

    def _forget_troubles(self) -> None:
        self._failed_starts, self._differs_from, self._elected_nobody = 0, set[str](), False

    @property
    def _in_use(self) -> Copy:
        return Copy(self._disks.in_use)

    def _current_report(self) -> Report:
        folder = self._disks.folder
        now = {"gone": gone.given_up_in(folder), "free_mb": shutil.disk_usage(folder).free >> 20}
        return self._report.model_copy(update=now | {"first_start": self._disks.first_start})

    def _gather(self) -> Reports:
        return {
            name: self._current_report() if name == self._name else ask(store.guard.reach, self._tls)
            for name, store in self._config.stores.items()
        }

    def _report_stopped(self) -> Copy:
        copy = self._disks.newest()
        if restored := copy.path == self._disks.restored:
            self._forget_troubles()
        if not self._failed_starts:  # a start that fails adds to the log, but nothing that a client wrote
            self._end_before_failures = copy.log.end
        wont_start = self._failed_starts >= FAILED_STARTS
        self._report = Report(
            state="waiting",
            stop=secrets.token_hex(8),
            generation=copy.generation,
            log_end=self._end_before_failures if wont_start else copy.log.end,
            damage=copy.log.damage or (f"etcd does not work on {copy.path}" if wont_start else None),
            can_vote=not copy.is_learner,
            restored=restored,
            differs_from=sorted(self._differs_from),
            elected_nobody=self._elected_nobody,
        )
        if self._report.damage:
            log.error(self._report.damage)
        return copy

    def _start_when_safe(self) -> bool:
        """Whether etcd was left running."""
        self._report = Report(state="starting")
        if self._join():  # which spares reading the log
            return True
        copy, had_backup = self._report_stopped(), self._disks.restored.exists()
        complain_at, complaint = time.monotonic() + COMPLAIN_AFTER_S, ""
        while self._disks.restored.exists() == had_backup:
            reports = self._gather()
            decided = rules.next_round(reports, self._name)
            if decided and self._name in decided.starters:
                return self._start_on(decided, copy)
            if self._join():
                return True
            if time.monotonic() > complain_at and complaint != (complaint := rules.why_waiting(reports)):
                log.warning(complaint)
            time.sleep(BUSY_POLL_S)
        return False

    def _start_on(self, decided: Round, copy: Copy) -> bool:
        log.info("starting etcd", how=decided.kind, starters=decided.starters, log_end=self._report.log_end)
        self._report = Report(state="starting", round=decided, generation=decided.generation)
        self._elected_nobody, members = False, peer_urls(self._config)
        if decided.kind == "found":
            self._disks.make_room(decided.generation, voter=True)
        else:
            self._disks.take_into_use(copy)
        if decided.kind == "salvage":
            log.warning("going on from this disk alone: a write that only lost disks held is gone")
            commit_whole_log(self._disks.in_use)
        if decided.kind == "salvage" or (decided.kind == "resume" and len(decided.starters) > 1):
            database = self._in_use.database_id
            self._node.start(members, alone=decided.kind == "salvage", hidden=True)
            if not self._passes_checks(decided, database):
                return False
            self._node.stop(patience_s=0)
            self._in_use.mark_voter()
        self._node.start(members)
        return True

    def _passes_checks(self, decided: Round, database: int) -> bool:
        """While no client can reach etcd."""
        give_up_at = time.monotonic() + NO_ANSWER_S
        while self._node.is_running:
            if not self._report.digest and self._node.status():
                with contextlib.suppress(CallFailed):
                    if decided.is_alone:
                        contents.skip_epochs(self._node.member, SALVAGE_SKIPS_EPOCHS)
                    if self._membership.is_only_voter(self._node.member):
                        return True
                    contents.call_comparison(self._node.member, "".join(decided.stops.values()))
                    digest = contents.digest(self._node.member, contents.revision_to_compare(self._node.member))
                    if decided.settles_dispute and self._in_use.database_id != database:
                        digest += " copied"  # from the leader, so agreeing with it would prove nothing
                    self._report = self._report.model_copy(update={"digest": digest})
            reports = self._gather()
            digests = rules.digests(reports, decided)
            if len(digests) == len(decided.starters):
                return self._agrees(digests)
            if rules.has_left(reports, decided) or (not self._report.digest and self._outside_quorum(digests)):
                return False
            if not self._report.digest and time.monotonic() > give_up_at:
                log.error("etcd does not answer", starters=decided.starters)
                self._failed_starts, self._elected_nobody = (FAILED_STARTS, False) if digests else (0, True)
                return False
            time.sleep(CHECK_POLL_S)
        if self._node.was_expelled:  # the disk is sound, only old
            self._elected_nobody = True
        else:
            self._note_exit()
        return False

    def _outside_quorum(self, digests: dict[str, str]) -> bool:
        """Whether the others serve without having compared themselves with us."""
        return not digests and self._membership.find_quorum() is not None

    def _agrees(self, digests: dict[str, str]) -> bool:
        differing = {name for name, digest in digests.items() if digest != self._report.digest}
        if differing:
            log.error("the stores' contents differ, so a disk is damaged", others=sorted(differing))
            self._differs_from |= differing
            time.sleep(LEADERLESS_S)  # for the others to read our digest
        return not differing

    def _join(self) -> bool:
        other = self._membership.find_quorum()
        report = ask(self._config.stores[other].guard.reach, self._tls) if other else None
        if not other or not report or report.state == "waiting" or not (report.round or report.state == "serving"):
            return False
        before, self._report = self._report, Report(state="starting", generation=report.generation)
        try:
            members = self._membership.replace_self(other)
        except CallFailed as error:
            log.info("could not join yet", reason=str(error))
            self._report = before.model_copy(update={"stop": secrets.token_hex(8)})
            return False
        log.info("starting etcd", how="as a new learner")
        self._disks.make_room(report.generation, voter=False)
        self._forget_troubles()
        self._node.start(members, joining=True)
        return True

    def _watch(self) -> None:
        """Returns when etcd has died, or must stop."""
        led_at = upkept_at = time.monotonic()
        may_restart = self._in_use.is_learner
        while self._node.is_running:
            if status := self._node.status():
                led_at, may_restart = time.monotonic(), False
                if self._report.state != "serving":
                    self._take_up_service(status)
                elif led_at - upkept_at > UPKEEP_S:
                    upkept_at, reports = led_at, self._gather()
                    if rules.is_outvoted(reports, self._name):
                        log.error("the other stores agree on contents that differ from ours, so this disk is damaged")
                        self._differs_from = set(self._config.stores) - {self._name}
                        return
                    self._upkeep(status, reports)
            elif may_restart and self._in_use.has_snapshot:
                # etcd answers once it sees its own announcement applied. If that came inside a snapshot, it
                # misses it and announces itself again only 6 s later, or when it is restarted.
                self._node.stop()
                self._node.start(peer_urls(self._config), joining=True)
                may_restart = False
            elif time.monotonic() - led_at > LEADERLESS_S and rules.must_stop(self._gather(), self._report.round):
                log.warning("no quorum: stopping etcd so that the stores can compare their logs")
                return
            time.sleep(CALM_POLL_S if status and self._report.state == "serving" else BUSY_POLL_S)
        self._note_exit()

    def _note_exit(self) -> None:
        self._failed_starts += self._report.state != "serving"
        log.error("etcd has exited")
        time.sleep(min(self._failed_starts * BUSY_POLL_S, CALM_POLL_S))

    def _take_up_service(self, status: Message) -> None:
        """One step. Its announcement follows all that it had missed, so an etcd that answers has caught up."""
        if status.isLearner:
            self._membership.promote(status.header.member_id)
            return
        if self._in_use.is_learner:
            # etcd saves how much of its log is committed only along with a later entry. Without one, it would
            # restart as a learner, and a bare majority that counted on its vote would never elect a leader.
            try:
                self._node.member.call("KV/DeleteRange", rpc.DeleteRangeRequest(key=keys.NOTHING), WRITE_S)
            except CallFailed:
                return
            self._in_use.mark_voter()
        self._disks.note_serving()
        self._forget_troubles()
        self._report = self._report.model_copy(update={"state": "serving"})
        log.info("serving")

    def _upkeep(self, status: Message, reports: Reports) -> None:
        for name in gone.given_up_in(self._disks.folder):
            if (report := reports.get(name)) and report.state == "serving":
                gone.take_back(self._disks.folder, name)
        with contextlib.suppress(CallFailed):
            if status.leader == status.header.member_id:
                upkeep.flag_full_disks(self._node.member, reports, self._config.archive.min_free_mb)
            upkeep.shrink(self._node.member, status)
            if digest := self._comparisons.take_part(self._node.member, status):
                self._report = self._report.model_copy(update={"recent_digest": digest})
