"""Flips single bits in stopped stores' files, starts them, and checks every answer. Then restores a backup.

A trial is `intact` if all three stores serve exactly what was confirmed, and `refused` if none serves and the guards
say why. With one store damaged only `intact` will do. Exits 1 on anything else.

    python benchmarks/store_damage.py --flips 100 --seed 1
"""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import numpy as np
import yaml

from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, Intent, Outcome, Seal, batch_id
from hopsight.cluster.supervisor import Supervisor
from hopsight.ledger import keys
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, end_of, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.history import History
from hopsight.ledger.store import backup
from hopsight.ledger.store.founding import allow_first_start
from hopsight.ledger.store.reports import ask
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.stores.cluster import OTHER_SETTINGS

STORES = ("store-0", "store-1", "store-2")
FILES = {"log": "wal/*.wal", "database": "snap/db", "snapshot": "snap/*.snap"}
OWN_KEYS = (
    keys.COMPARED,
    keys.RECOVERED,
    keys.LOST,
    keys.RULES_IN_DOUBT,
    keys.LAST_EPOCH,
    keys.GENERATION,
    keys.GENERATION_OCCASION,
    keys.LINEAGE,
    b"hopsight/leased",
)  # which a start may change
PATIENCE_S, REFUSAL_S = 120, 3.0
Contents = dict[bytes, tuple[bytes, int, int]]


class Trials:
    def __init__(self, folder: Path, stack: ExitStack, seed: int) -> None:
        port = stack.enter_context(closing(Ports())).take
        settings = OTHER_SETTINGS | {
            "stores": {name: {use: port() for use in ("client", "peer", "guard")} for name in STORES},
        }
        (folder / "hopsight.yaml").write_text(yaml.safe_dump(settings))
        self.folder, self.config, self.random = folder, load_config(folder / "hopsight.yaml"), random.Random(seed)
        self.nodes = stack.enter_context(Supervisor(folder / "hopsight.yaml", folder / "logs"))
        self.members = [stack.enter_context(closing(Member(address))) for address in self.config.etcd_endpoints]
        self.confirmed: Contents = {}
        self.last_epoch = 0

    def fill(self, batches: int) -> None:
        """Alerts, acknowledgements and seals. The stores are then killed, and their disks saved."""
        allow_first_start(self.config, STORES)
        self.nodes.start(*STORES)
        assert self.verdict() == "intact"
        with closing(Ledger(self.config)) as ledger, closing(History(self.config, ledger)) as history:
            self.last_epoch, none = ledger.new_epoch("prober-0"), np.zeros(0, np.uint8)
            for number in range(batches):
                intent = Intent(batch_id(self.last_epoch, number), 50, self.random.randbytes(40))
                assert ledger.commit_intent(intent) and ledger.seal(Seal(intent, Outcome.answered, none, none))
                if number % 10 == 9:
                    alert = AlertEvent(switch=f"tor-{number}", seq=1, state="firing", kind="loss", at=time.time())
                    assert ledger.append_alert(alert) and history.acknowledge(alert.switch, "ada")
        backup.back_up(self.config, self.folder / "backup")
        self.confirmed = read_all(self.members[0])
        time.sleep(1)  # for the last writes to reach each database, where they can be damaged too
        self.nodes.kill()
        copy_folder(self.config.state_dir, self.folder / "saved")

    def flip(self, victims: list[str], kind: str) -> tuple[str, list[str]]:
        copy_folder(self.folder / "saved", self.config.state_dir)
        flips = []
        for name in victims:
            file = self.random.choice(sorted((self.config.state_dir / name / "etcd/member").glob(FILES[kind])))
            # Most of these files is reserved space, where a flip would prove little.
            words = np.flatnonzero(np.fromfile(file, np.uint64, file.stat().st_size // 8))
            bit = 64 * int(self.random.choice(words)) + self.random.randrange(64)
            np.memmap(file, np.uint8, "r+")[bit // 8] ^= 1 << bit % 8
            flips.append(f"{name} {file.name} bit {bit}")
        return self.start_and_judge(), flips

    def restore(self) -> str:
        """Restores the backup. Only the fences must be gone, so that the probers take new epochs."""
        shutil.rmtree(self.config.state_dir)
        backup.restore(self.config, STORES[0], self.folder / "backup")
        self.confirmed = {key: held for key, held in self.confirmed.items() if not key.startswith(keys.FENCE)}
        return self.start_and_judge()

    def start_and_judge(self) -> str:
        self.nodes.start(*STORES)
        try:
            verdict = self.verdict()
            return self._write_on() if verdict == "intact" else verdict
        finally:
            self.nodes.kill()

    def verdict(self) -> str:
        give_up_at, busy_at = time.monotonic() + PATIENCE_S, time.monotonic()
        while time.monotonic() < give_up_at:
            answers = 0
            for member in self.members:
                with suppress(CallFailed):
                    if read_all(member) != self.confirmed:
                        return "wrong"
                    answers += 1
            reports = [ask(store.guard.reach) for store in self.config.stores.values()]
            if answers == len(STORES) and all(report and report.state == "serving" for report in reports):
                return "intact"
            waiting = [report for report in reports if report and report.state == "waiting"]
            if len(waiting) < len(STORES) or not any(report.damage or report.differs_from for report in waiting):
                busy_at = time.monotonic()
            elif time.monotonic() - busy_at > REFUSAL_S:
                return "refused"
            time.sleep(0.05)
        return "stuck"

    def _write_on(self) -> str:
        with closing(Ledger(self.config)) as ledger:
            try:
                epoch = ledger.new_epoch("prober-0")
                took = ledger.append_alert(AlertEvent(switch="tor-9", seq=3, state="resolved", kind="loss", at=0))
                first, *others = map(read_all, self.members)
            except (LedgerUnavailable, CallFailed):
                return "stuck"
        return "intact" if epoch > self.last_epoch and took and all(first == other for other in others) else "wrong"


def read_all(member: Member) -> Contents:
    reply = member.call("KV/Range", rpc.RangeRequest(key=b"hopsight/", range_end=end_of(b"hopsight/")), 2)
    return {kv.key: (kv.value, kv.version, kv.mod_revision) for kv in reply.kvs if not kv.key.startswith(OWN_KEYS)}


def copy_folder(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--flips", type=int, default=100, help="trials; every fourth flips a bit in all three stores")
    parser.add_argument("--batches", type=int, default=2500, help="from 2,100 on, etcd has written a snapshot file")
    parser.add_argument("--seed", type=int, default=1)
    options, tally, failed = parser.parse_args(), Counter[str](), False
    with ExitStack() as stack:
        trials = Trials(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, options.seed)
        trials.fill(options.batches)
        kinds = [kind for kind, pattern in FILES.items() if any(trials.folder.glob(f"saved/*/etcd/member/{pattern}"))]
        for number in range(options.flips):
            victims = list(STORES) if number % 4 == 3 else [trials.random.choice(STORES)]
            kind, started = kinds[number % len(kinds)], time.monotonic()
            verdict, flips = trials.flip(victims, kind)
            tally[f"{kind} of {len(victims)}: {verdict}"] += 1
            print(f"{verdict} in {time.monotonic() - started:.1f} s: {', '.join(flips)}", flush=True)
            failed |= verdict != "intact" and (verdict != "refused" or len(victims) == 1)
        restored = trials.restore()
    print(*(f"{count:4} {what}" for what, count in sorted(tally.items())), sep="\n")
    print(f"a backup on three empty stores: {restored}")
    sys.exit(failed or restored != "intact")


if __name__ == "__main__":
    main()
