"""An archiver that is held up, as by a lost NFS server, while the ledger goes back or its backlog grows."""

import pytest

from hopsight.ledger import backlog
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import Member
from hopsight.ledger.etcd.channels import CallTimedOut
from hopsight.ledger.store import backup

pytestmark = pytest.mark.cluster


def restore(stores, file) -> None:
    stores.supervisor.kill()
    backup.restore(stores.config, "store-0", file)
    stores.supervisor.start(*stores.names)
    stores.await_serving()


def test_a_held_up_archiver_lists_no_file_of_seals_that_the_ledger_has_lost(stores, tmp_path, monkeypatch):
    kept, mover, agree = stores.seal_batches(5), Archiver(stores.config, stores.ledger), Archiver._agree
    assert mover.archive_next()
    backup.back_up(stores.config, tmp_path / "backup")
    stores.seal_batches(5)

    def agree_late(*arguments) -> bool:
        monkeypatch.undo()
        restore(stores, tmp_path / "backup")
        kept.extend(stores.seal_batches(5))
        return agree(*arguments)

    monkeypatch.setattr(Archiver, "_agree", agree_late)
    mover.archive_next()
    mover.archive_next()
    assert all(map(stores.history().find_seal, kept))


def test_a_held_up_archiver_notices_a_second_restore_of_the_same_backup(stores, tmp_path, monkeypatch):
    """Both recoveries then have the same revision."""
    kept, mover, agree = stores.seal_batches(5), Archiver(stores.config, stores.ledger), Archiver._agree
    assert mover.archive_next()
    backup.back_up(stores.config, tmp_path / "backup")
    restore(stores, tmp_path / "backup")
    stores.seal_batches(5)

    def agree_late(*arguments) -> bool:
        monkeypatch.undo()
        restore(stores, tmp_path / "backup")
        kept.extend(stores.seal_batches(5))
        return agree(*arguments)

    monkeypatch.setattr(Archiver, "_agree", agree_late)
    mover.archive_next()
    mover.archive_next()
    assert all(map(stores.history().find_seal, kept))


def test_an_archiver_does_not_go_on_trimming_where_the_ledger_has_forgotten_that_it_began(
    stores, tmp_path, monkeypatch
):
    sealed, mover, trim = stores.seal_batches(10), Archiver(stores.config, stores.ledger), Archiver._trim

    def trim_with_a_pause(self, trimmed, entries, unchanged) -> None:
        monkeypatch.undo()
        backup.back_up(stores.config, tmp_path / "backup")
        trim(self, trimmed, entries[:4], unchanged)
        restore(stores, tmp_path / "backup")
        trim(self, trimmed + 4, entries[4:], unchanged)

    monkeypatch.setattr(Archiver, "_trim", trim_with_a_pause)
    mover.archive_next()
    assert stores.feed()[0] == sealed


def test_a_backlog_that_is_too_long_for_one_call_is_still_archived(stores, monkeypatch):
    """On two cores, etcd does not list 300,000 seals in the 0.8 s that a call may take. Here it is 100."""
    call = Member.call

    def call_a_slow_store(*arguments):
        reply = call(*arguments)
        if any(len(response.response_range.kvs) > 100 for response in getattr(reply, "responses", ())):
            raise CallTimedOut("no answer")
        return reply

    monkeypatch.setattr(Member, "call", call_a_slow_store)
    monkeypatch.setattr(backlog, "HINTS_PER_READ", 50, raising=False)
    sealed = []
    for _ in range(2):
        sealed += stores.seal_batches(220)
        assert stores.feed()[0] == sealed
        assert Archiver(stores.config, stores.ledger).archive_next()
    assert stores.feed()[0] == sealed
