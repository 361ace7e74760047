"""Carries out one plan on real stores, under clients, and says what became of the confirmed writes."""

import contextlib
import random
import re
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from hopsight.ledger.etcd.calls import LedgerUnavailable, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store.advice import why_waiting
from hopsight.ledger.store.founding import allow_first_start
from hopsight.ledger.store.gone import give_up
from hopsight_lab.stores.clients import Clients
from hopsight_lab.stores.cluster import NAMES, Cluster
from hopsight_lab.stores.plans import KILLS, Blow, Plan

PATIENCE_S, POLL_S = 60.0, 0.1
RESUME_S = 10.0  # the promise: from the end of the last failure to a confirmed write, if no disk was emptied
OPERATOR_S = 5.0
LOG_LINES = 60
LONG_LOG = 10_500  # entries; etcd keeps the last 5,000 after a snapshot, and makes one each 5,000
Answer = TypeVar("Answer")


@dataclass
class Result:
    plan: str
    verdict: str = "ok"  # or lost, stale, stuck, degraded (it writes, but not all serve), slow, crashed, or not_run
    detail: str = ""
    confirmed: int = 0
    beyond_saving: int = 0  # confirmed writes of which the plan destroyed every copy
    loss_said: bool = False
    needed_operator: bool = False  # two disks were emptied, and the commands that the guards named were run
    down_s: float = 0.0
    moments_missed: int = 0  # the recovery went another way, so the plan's last failures did not happen
    log: list[str] = field(default_factory=list)


def run(text: str, keep_log: bool = False) -> Result:
    result = Result(text)
    with tempfile.TemporaryDirectory(prefix="stores-", ignore_cleanup_errors=True) as folder:
        try:
            with contextlib.ExitStack() as stack:
                _Trial(Plan(text), Path(folder), stack, result).run()
        except (TimeoutError, CallFailed, LedgerUnavailable, OSError) as error:
            result.verdict, result.detail = "not_run", repr(error)
        lines = [line for log in Path(folder).glob("logs/*") for line in log.read_text(errors="replace").splitlines()]
    wanted = keep_log or result.verdict != "ok"
    ours = sorted(line for line in result.log + lines if line.startswith("timestamp="))
    etcd = [line for line in lines if not line.startswith("timestamp=")]
    result.log = [line[:300] for line in ours[:LOG_LINES] + etcd[:LOG_LINES]] if wanted else []
    return result


def _until(condition: Callable[[], object], what: str) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > give_up_at:
            raise TimeoutError(what)
        time.sleep(POLL_S)


def _patiently(read: Callable[[], Answer]) -> Answer:
    """Retries a read for a while. A read that meets an election says nothing of what the stores hold."""
    give_up_at = time.monotonic() + RESUME_S
    while time.monotonic() < give_up_at:
        with contextlib.suppress(CallFailed, LedgerUnavailable):
            return read()
        time.sleep(POLL_S)
    return read()


class _Trial:
    def __init__(self, plan: Plan, folder: Path, stack: contextlib.ExitStack, result: Result) -> None:
        self._plan, self._result, self._blows = plan, result, list(plan.blows)
        self._cluster = Cluster(folder, stack, cuttable=plan.count("cut") > 0)
        self._clients = Clients(self._cluster)
        stack.callback(self._clients.stop)
        self._listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        self._who = dict(zip("LFG", NAMES, strict=True))
        self._timers, self._lock, self._disks_lost = list[threading.Timer](), threading.RLock(), 0

    def run(self) -> None:
        allow_first_start(self._cluster.config, NAMES[:1])
        if not self._plan.is_first_start:
            self._warm_up()
        self._listener.bind(str(self._cluster.moments))
        self._listener.listen()
        threading.Thread(target=self._listen, daemon=True).start()
        self._cluster.nodes.start(*NAMES)
        if not self._blows[0].moment:
            self._strike(self._blows.pop(0))
        self._judge(*self._await_recovery())

    def _warm_up(self) -> None:
        cluster, clients = self._cluster, self._clients
        cluster.nodes.start(*NAMES)
        _until(lambda: cluster.all_serve() and len(clients.confirmed_at) > 10, "the first start")
        if self._plan.count("old"):
            cluster.keep_old_disks()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: self._fill(b"filler", b""), range(LONG_LOG * self._plan.is_long)))
        for number in range(self._plan.megabytes):
            self._fill(b"big/%d" % number, random.randbytes(2**20))
        so_far = len(clients.confirmed_at)
        _until(lambda: len(clients.confirmed_at) > so_far + 25 and cluster.leader(), "the first writes")
        leader = cluster.leader()
        order = sorted(random.sample(NAMES, len(NAMES)), key=lambda name: name != leader)
        self._who = dict(zip("LFG", order, strict=True))

    def _fill(self, key: bytes, value: bytes) -> None:
        """Writes a key before any failure. It is patient, since the machine is busy with other trials."""

        def is_written() -> bool:
            with contextlib.suppress(CallFailed):
                return bool(self._cluster.members[NAMES[0]].call("KV/Put", rpc.PutRequest(key=key, value=value), 20))
            return False

        _until(is_written, "filling the ledger")

    def _listen(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._hear, args=(self._listener.accept()[0],), daemon=True).start()

    def _hear(self, line: socket.socket) -> None:
        """Hears that a guard has reached a chosen moment, and strikes if a blow is due. The guard goes on when the line
        is closed."""
        with line:
            name, _, moment = line.recv(100).decode().partition(" ")
            with self._lock:
                if not self._blows or self._blows[0].moment != moment:
                    return
                self._note(f"{name} is at {moment}")
                blow = self._blows.pop(0)
                self._who.update(zip("SXY", sorted(NAMES, key=lambda other: other != name), strict=True))
                if blow.delay_s:
                    self._later(blow.delay_s, lambda: self._strike(blow))
                else:
                    self._strike(blow)

    def _strike(self, blow: Blow) -> None:
        with self._lock:
            if killed := [self._who[step.who] for step in blow.steps if step.how in KILLS]:
                self._cluster.nodes.kill(*killed)
            for step in blow.steps:
                self._note(f"{step.how} {self._who[step.who]}")
                self._cluster.fail(step.how, self._who[step.who])
            lost = sum(step.how in ("empty", "old") for step in blow.steps)
            self._disks_lost += lost
            if lost and self._disks_lost > 1:  # the loss of one disk excuses nothing
                self._clients.note_what_no_disk_holds()
            for step in blow.steps:
                self._later(step.seconds, self._bring_back, step.how, self._who[step.who])

    def _bring_back(self, how: str, name: str) -> None:
        with self._lock:
            self._cluster.bring_back(how, name)
            self._note(f"{name} is back from {how}")

    def _later(self, seconds: float, action: Callable[..., None], *arguments: str) -> None:
        self._timers.append(threading.Timer(seconds, action, arguments))
        self._timers[-1].start()

    def _note(self, text: str) -> None:
        now = time.time()
        moment = f"{time.strftime('%Y-%m-%dT%H:%M:%S', time.gmtime(now))}.{int(now % 1 * 1e6):06}Z"
        self._result.log.append(f"timestamp={moment} PLAN: {text}")

    def _await_recovery(self) -> tuple[float, bool]:
        """When the last failure ended, and whether all stores then served and took writes for a second."""
        healed_at, well_since, confirmed_at = time.monotonic(), None, self._clients.confirmed_at
        while (now := time.monotonic()) < healed_at + PATIENCE_S:
            if crashed := self._cluster.nodes.revive():
                self._result.verdict, self._result.detail = "crashed", crashed[0].name
            is_well = confirmed_at and confirmed_at[-1] > max(healed_at, now - 0.5) and self._cluster.all_serve()
            with self._lock:
                if any(timer.is_alive() for timer in self._timers):
                    healed_at, is_well = time.monotonic(), False
                elif self._plan.count("empty") > 1 and now > healed_at + OPERATOR_S and self._give_up_as_told():
                    healed_at, self._result.needed_operator = time.monotonic(), True
                well_since = (well_since or now) if is_well else None
                if well_since and now > well_since + 1:
                    self._result.moments_missed, self._blows = len(self._blows), []
                    return healed_at, True
            time.sleep(POLL_S)
        return healed_at, False

    def _give_up_as_told(self) -> bool:
        reports = self._cluster.reports()
        named = re.findall(r"give-up-store ([\w-]+)", why_waiting(reports)) if all(reports.values()) else []
        for name in named:
            give_up(self._cluster.config, name)
        return bool(named)

    def _judge(self, healed_at: float, recovered: bool) -> None:
        clients, result, ended_at = self._clients, self._result, time.monotonic()
        clients.stop()
        result.confirmed, result.beyond_saving = len(clients.confirmed_at), len(clients.beyond_saving)
        resumed_at = min((at for at in clients.confirmed_at if at > healed_at), default=ended_at)
        result.down_s = round(resumed_at - healed_at, 1)
        if not recovered:
            result.verdict = "degraded" if max(clients.confirmed_at, default=0) > ended_at - 5 else "stuck"
            return
        _patiently(clients.rollbacks.check)
        result.loss_said = clients.rollbacks.loss is not None
        if lost := _patiently(lambda: set().union(*map(clients.lost_from, NAMES))) - clients.beyond_saving:
            result.verdict, result.detail = "lost", f"{len(lost)} confirmed writes"
        elif clients.stale_reads:
            result.verdict, result.detail = "stale", clients.stale_reads[0]
        elif result.loss_said and self._disks_lost < 2:
            result.verdict, result.detail = "lost", f"the stores say so: {clients.rollbacks.loss}"
        elif result.down_s > RESUME_S and not self._plan.count("empty"):
            result.verdict = "slow"
