"""A ledger that goes back, by a restore or by losing every copy of its last writes, under nodes that keep running."""

import json
import time
from collections import Counter

import numpy as np
import pytest

from hopsight.base.records import MAX_BATCH, Intent, Outcome, Seal, batch_id, epoch_of
from hopsight.ledger import keys
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import get, put
from hopsight.localizer.alerts.writer import AlertWriter

pytestmark = pytest.mark.cluster


class Prober:
    """A stand-in for a prober, which like a real one keeps its epoch until the ledger refuses that."""

    def __init__(self, stores) -> None:
        self._stores, self.sealed = stores, []
        self.next_batch = batch_id(stores.ledger.new_epoch("prober-0"), 0)

    def send(self, batches: int, archive: bool = True) -> None:
        ledger, none = self._stores.ledger, np.zeros(0, np.uint8)
        for _ in range(batches):
            while not ledger.commit_intent(intent := Intent(self.next_batch, 50, b"plan")):
                assert ledger.is_fenced(epoch_of(intent.batch))
                self.next_batch = batch_id(ledger.new_epoch("prober-0"), 0)
            assert ledger.seal(Seal(intent, Outcome.answered, none, none))
            self.sealed.append(intent.batch)
            self.next_batch += MAX_BATCH
        assert not archive or Archiver(self._stores.config, ledger).archive_next()


def back_up(stores) -> None:
    assert stores.command("backup-ledger", stores.config_file.with_name("backup")).returncode == 0


def restore(stores) -> None:
    stores.supervisor.kill()
    assert stores.restore("store-0", stores.config_file.with_name("backup")).returncode == 0
    stores.supervisor.start(*stores.names)
    stores.await_serving()


def queried(stores) -> list[int]:
    result = stores.command("query", "SELECT first_probe_id FROM batches ORDER BY 1", "--json")
    assert (result.returncode, result.stderr) == (0, "")
    return [int(json.loads(row)["first_probe_id"]) for row in result.stdout.splitlines()]


def test_a_query_counts_each_batch_once_though_the_prober_runs_on_through_restores(stores):
    prober = Prober(stores)
    prober.send(5)
    prober.send(5, archive=False)
    back_up(stores)
    old_epoch = epoch_of(prober.next_batch)
    prober.send(3)
    prober.send(3)

    restore(stores)
    fence = keys.numbered(keys.FENCE, old_epoch)
    was_fenced = stores.ledger.is_fenced(old_epoch)
    stores.ledger.etcd.write(put(fence, b"0"))  # as in an etcd that has no guards, and was restored with etcdctl
    prober.send(2)
    assert queried(stores) == prober.sealed
    assert was_fenced

    restore(stores)
    prober.send(4)
    assert queried(stores) == prober.sealed
    assert epoch_of(prober.sealed[-1]) > old_epoch


def test_a_query_counts_each_batch_once_after_a_backup_from_before_the_first_file(stores):
    prober = Prober(stores)
    prober.send(5, archive=False)
    back_up(stores)
    prober.send(3)
    restore(stores)
    assert queried(stores) == prober.sealed
    prober.send(2)
    assert queried(stores) == prober.sealed


def test_a_query_keeps_the_true_outcomes_of_a_batch_that_was_open_in_the_backup(stores):
    prober, none = Prober(stores), np.zeros(0, np.uint8)
    prober.send(2)
    assert stores.ledger.commit_intent(reserved := Intent(prober.next_batch, 5000, b""))
    back_up(stores)
    assert stores.ledger.seal(Seal(Intent(reserved.batch, 50, b"plan"), Outcome.answered, none, none))
    assert Archiver(stores.config, stores.ledger).archive_next()
    question = "query", "SELECT * EXCLUDE (archived_at) FROM batches ORDER BY first_probe_id", "--json"
    before = stores.command(*question).stdout

    restore(stores)
    assert stores.ledger.seal(Seal(reserved, Outcome.insufficient_evidence, none, none))
    prober.next_batch += MAX_BATCH
    prober.send(1)
    after = stores.command(*question).stdout.splitlines()
    assert (after[:-1], len(after)) == (before.splitlines(), 4)


@pytest.mark.parametrize("written_since", [0, 3])
def test_a_running_localizer_alerts_a_switch_that_had_events_after_the_backup(stores, written_since):
    """Another may have written as many events by then as were lost, so that the feed is no shorter."""

    class LedgerClient:
        @staticmethod
        def ask(method, *arguments, then, by=None):
            then(getattr(stores.ledger, method)(*arguments))

    writer = AlertWriter(LedgerClient, Counter())

    def write(switch: str, state: str) -> None:
        writer.tick(now := time.monotonic())
        assert writer.write(stores.alert(switch, 0, state), now)

    write("leaf", "firing")
    back_up(stores)
    for switch, state in (("tor", "firing"), ("tor", "resolved"), ("leaf", "resolved")):
        write(switch, state)
    stores.ledger.latest_alerts()
    restore(stores)
    for number in range(written_since):
        assert stores.connect().append_alert(stores.alert(f"spine-{number}", 1))
    write("tor", "firing")
    assert stores.connect().latest_alerts()["tor"].state == "firing"
    assert writer.open_switches() == ["leaf", *(f"spine-{number}" for number in range(written_since)), "tor"]


def test_a_guard_that_heard_of_writes_which_no_disk_holds_says_so(stores):
    old_disks = {name: stores.copy_disk(name) for name in stores.names[1:]}
    stores.supervisor.kill("store-0")
    epoch = epoch_of(stores.seal_batches(20)[0])
    stores.supervisor.kill()
    stores.supervisor.start("store-0", "store-1")
    stores.await_complaint("waiting for store-2,")
    stores.eventually(lambda: stores.state("store-1") == "waiting")
    time.sleep(0.5)  # for store-0 to hear how far that log goes
    stores.supervisor.kill("store-1")
    for name, old_disk in old_disks.items():
        stores.replace_disk(name, old_disk)
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    (noted,) = stores.ledger.etcd.read(get(b"hopsight/lost"))
    assert noted and b"the stores have lost at least" in noted[0].value
    assert stores.ledger.new_epoch("prober-0") > epoch


def test_the_restoring_store_may_restart_before_the_others_have_joined(stores):
    confirmed = stores.seal_batches(5)
    back_up(stores)
    stores.supervisor.kill()
    assert stores.restore("store-0", stores.config_file.with_name("backup")).returncode == 0
    log = stores.config_file.parent / "logs" / "store-0.log"
    starts = log.read_text().count("starting etcd")
    stores.supervisor.start(*stores.names)
    for after_s in (0.05, 0.5):
        stores.eventually(lambda starts=starts: log.read_text().count("starting etcd") > starts)
        time.sleep(after_s)
        stores.supervisor.kill("store-0")
        starts = log.read_text().count("starting etcd")
        stores.supervisor.start("store-0")
    stores.await_serving()
    assert stores.feed()[0] == confirmed
