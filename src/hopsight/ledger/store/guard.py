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
from hopsight.ledger.etcd import Member, Message, rpc
from hopsight.ledger.store import gone, rules, upkeep
from hopsight.ledger.store.membership import Membership
from hopsight.ledger.store.node import Node, peer_urls
from hopsight.ledger.store.reports import ask, serve_reports
from hopsight.ledger.store.rules import Report, Reports, Round
from hopsight.ledger.store.wal import log_end
from hopsight.ledger.transport import CallFailed
from hopsight.security import tls

BUSY_POLL_S = 0.1
CALM_POLL_S = 1.0
STATUS_S = 0.25
WRITE_S = 1.0
LEADERLESS_S = 1.5  # longer than an election takes
UPKEEP_S = 5.0
COMPLAIN_AFTER_S = 3.0
FAILED_STARTS = 3  # in a row, after which the disk is taken to be damaged

log = structlog.get_logger()


def run(config: Config, name: str) -> None:
    """Blocks until the process is told to end, and stops etcd on the way out."""
    Guard(config, name).run()


class Guard:
    def __init__(self, config: Config, name: str) -> None:
        self._config, self._name = config, name
        self._node = Node(config, name)
        self._tls = tls.calling(config.security.tls)
        self._own = Member(config.stores[name].client.local, self._tls)
        self._membership = Membership(config, name)
        self._report = Report(state="starting")
        self._failed_starts = 0

    def run(self) -> None:
        address = str(self._config.stores[self._name].guard.listen)
        serve_reports(address, tls.answering(self._config.security.tls), self._current_report)
        while True:
            try:
                self._start_when_safe()
                self._watch()
            finally:
                self._node.stop()

    def _current_report(self) -> Report:
        folder = self._node.folder
        return self._report.model_copy(
            update={"gone": gone.given_up_in(folder), "free_mb": shutil.disk_usage(folder).free >> 20}
        )

    def _gather(self) -> Reports:
        return {
            name: self._current_report() if name == self._name else ask(store.guard.reach, self._tls)
            for name, store in self._config.stores.items()
        }

    def _report_stopped(self) -> None:
        can_vote = not self._node.is_learner and self._failed_starts < FAILED_STARTS
        end = log_end(self._node.data_dir)
        self._report = Report(state="waiting", stop=secrets.token_hex(8), log_end=end, can_vote=can_vote)

    def _start_when_safe(self) -> None:
        self._report_stopped()
        complain_at, complaint = time.monotonic() + COMPLAIN_AFTER_S, ""
        while True:
            reports = self._gather()
            decided = rules.next_round(reports, self._name)
            if decided and self._name in decided.starters:
                return self._start_on(decided)
            if (through := self._membership.find_quorum()) and self._join(through):
                return None
            if time.monotonic() > complain_at and complaint != (complaint := _why_waiting(reports)):
                log.warning(complaint)
            time.sleep(BUSY_POLL_S)

    def _start_on(self, decided: Round) -> None:
        log.info("starting etcd", how=decided.kind, starters=decided.starters, log_end=self._report.log_end)
        self._report = Report(state="starting", round=decided)
        if decided.kind == "found":
            self._node.wipe()
            self._node.mark_promoted()
        self._node.start(peer_urls(self._config), alone=decided.kind == "salvage")

    def _join(self, through: Member) -> bool:
        self._report = Report(state="starting")
        try:
            members = self._membership.replace_self(through)
        except CallFailed as error:
            log.info("could not join yet", reason=str(error))
            self._report_stopped()
            return False
        log.info("starting etcd", how="as a new learner")
        self._node.wipe()
        self._node.start(members, joining=True)
        return True

    def _watch(self) -> None:
        """Returns when etcd has died, or must stop."""
        led_at = upkept_at = time.monotonic()
        may_restart = self._node.is_learner
        while self._node.is_running:
            if status := self._status():
                led_at, may_restart = time.monotonic(), False
                if self._report.state != "serving":
                    self._take_up_service(status)
                elif led_at - upkept_at > UPKEEP_S:
                    self._upkeep(status)
                    upkept_at = led_at
            elif may_restart and self._node.has_snapshot:
                # etcd answers once it sees its own announcement applied. If that came inside a snapshot, it
                # misses it and announces itself again only 6 s later, or when it is restarted.
                self._node.stop()
                self._node.start(peer_urls(self._config), joining=True)
                may_restart = False
            elif time.monotonic() - led_at > LEADERLESS_S and rules.must_stop(self._gather(), self._report.round):
                log.warning("no quorum: stopping etcd so that the stores can compare their logs")
                return
            time.sleep(CALM_POLL_S if status and self._report.state == "serving" else BUSY_POLL_S)
        self._failed_starts += self._report.state != "serving"
        log.error("etcd has exited")
        time.sleep(min(self._failed_starts * BUSY_POLL_S, CALM_POLL_S))

    def _status(self) -> Message | None:
        """None unless etcd is up and has a leader."""
        try:
            return self._own.call("Maintenance/Status", rpc.StatusRequest(), STATUS_S)
        except CallFailed:
            return None

    def _take_up_service(self, status: Message) -> None:
        """One step. Its announcement follows all that it had missed, so an etcd that answers has caught up."""
        if status.isLearner:
            self._membership.promote(status.header.member_id)
            return
        if self._node.is_learner:
            # etcd saves how much of its log is committed only along with a later entry. Without one, it would
            # restart as a learner, and a bare majority that counted on its vote would never elect a leader.
            try:
                self._own.call("KV/DeleteRange", rpc.DeleteRangeRequest(key=keys.NOTHING), WRITE_S)
            except CallFailed:
                return
            self._node.mark_promoted()
        self._report, self._failed_starts = Report(state="serving", round=self._report.round), 0
        log.info("serving")

    def _upkeep(self, status: Message) -> None:
        reports = self._gather()
        for name in gone.given_up_in(self._node.folder):
            if (report := reports.get(name)) and report.state == "serving":
                gone.take_back(self._node.folder, name)
        with contextlib.suppress(CallFailed):
            if status.leader == status.header.member_id:
                upkeep.flag_full_disks(self._own, reports, self._config.archive.min_free_mb)
            upkeep.shrink(self._own, status)


def _why_waiting(reports: Reports) -> str:
    advice = "if a store's disk is lost for good, say so with `hopsight give-up-store NAME`"
    if silent := rules.unheard(reports):
        return f"no quorum: waiting for {', '.join(silent)}, which may hold the newest writes; {advice}"
    if all(report is None or report.state == "waiting" for report in reports.values()):
        lost = [name for name, report in reports.items() if not (report and report.log_end and report.can_vote)]
        return f"no quorum: {', '.join(lost)} came back without a usable disk; {advice}"
    return "no quorum: waiting for the other stores to elect a leader"
