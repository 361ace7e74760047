"""An etcd of the operator's own is restored while every node is stopped. Such an etcd begins no generation."""

import shutil
import time
from contextlib import ExitStack

import httpx
import numpy as np
import pytest
from typer.testing import CliRunner

from hopsight.api.client import WentBack
from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, Intent, LostWrites, Outcome, Seal, batch_id
from hopsight.cli import stores
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import delete_under, get_under, put
from hopsight.ledger.rollback import Rollbacks, note_loss
from hopsight.status.tracker import SAVE_S
from tests.api.conftest import Desk

pytestmark = pytest.mark.cluster


@pytest.fixture
def running_desk(tmp_path):
    """A new one for each test: the keys that are put back must hold no counter, since that counts its writes."""
    with ExitStack() as stack:
        yield Desk(tmp_path, stack)


@pytest.mark.parametrize("is_noted", [False, True])
def test_readers_are_told_once_with_or_without_note_restore(desk, client, is_noted):
    (saved,) = (etcd := desk.ledger.etcd).read(get_under(keys.ROOT))
    generations = len(desk.ledger.rollbacks.check().generations)
    desk.append("tor-0-0")
    cursor = client.alerts().cursor
    time.sleep(4 * SAVE_S)
    desk.supervisor.kill("api-0", "api-1")
    etcd.write(delete_under(keys.ROOT))
    etcd.write(*(put(entry.key, entry.value) for entry in saved))
    if is_noted:
        note_loss(etcd, LostWrites(text="restored", by_operator=True))
    desk.await_ready()
    desk.append("tor-0-1")
    for address in desk.addresses:
        assert httpx.get(f"http://{address}/feeds/alerts", params={"cursor": cursor}).json().get("went_back")
    assert len(desk.ledger.rollbacks.check().generations) == generations + 1


def seal(desk, how_many: int) -> list[int]:
    epoch = desk.ledger.new_epoch("prober-0")
    intents = [Intent(batch_id(epoch, number), 1, b"") for number in range(how_many)]
    assert all(map(desk.ledger.commit_intent, intents))
    assert all(desk.ledger.seal(Seal(intent, Outcome.answered, *[np.zeros(0, np.uint8)] * 2)) for intent in intents)
    return [intent.batch for intent in intents]


@pytest.mark.parametrize("has_folders", [True, False], ids=["folders kept", "folders lost"])
@pytest.mark.parametrize("grown_by", [1, 2, 3], ids=["shorter", "as long", "longer"])
def test_no_reader_skips_what_was_written_before_the_api_nodes_were_back(desk, client, has_folders, grown_by):
    time.sleep(2 * SAVE_S)
    (saved,) = (etcd := desk.ledger.etcd).read(get_under(keys.ROOT))
    desk.append("tor-0-0"), desk.append("tor-0-1"), seal(desk, 2)
    cursors = client.alerts().cursor, client.alert_page().cursor, client.outcome_page().cursor
    time.sleep(4 * SAVE_S)
    desk.supervisor.kill("api-0", "api-1")
    etcd.write(delete_under(keys.ROOT))
    etcd.write(*(put(entry.key, entry.value) for entry in saved))
    if not has_folders:
        shutil.rmtree(load_config(desk.config_file).state_dir)
    new = [AlertEvent(switch=f"tor-1-{n}", seq=1, state="firing", kind="loss", at=time.time()) for n in range(grown_by)]
    assert all(map(desk.ledger.append_alert, new))
    batches = seal(desk, grown_by)
    desk.await_ready()
    for cursor in cursors[:2]:
        with pytest.raises(WentBack) as told:
            client.alert_page(cursor)
        assert [*client.read_alerts(told.value.cursor)] == new
    with pytest.raises(WentBack) as told:
        client.outcome_page(cursors[2])
    assert client.outcome_page(told.value.cursor).table["probe_id"].to_pylist() == batches
    assert bool(desk.ledger.rollbacks.check().last_loss) == has_folders


@pytest.mark.parametrize("has_folders", [True, False], ids=["before the api nodes", "after them, with no folders"])
@pytest.mark.parametrize("grown_by", [1, 3], ids=["shorter", "longer"])
def test_no_reader_skips_anything_if_note_restore_is_run_only_after_new_writes(desk, client, has_folders, grown_by):
    time.sleep(2 * SAVE_S)
    desk.back_up()
    desk.append("tor-0-0"), desk.append("tor-0-1")
    cursor = client.alerts().cursor
    desk.restore()
    new = [desk.append(f"tor-1-{n}") for n in range(grown_by)]
    if not has_folders:
        shutil.rmtree(load_config(desk.config_file).state_dir)
        desk.await_ready()
        time.sleep(2 * SAVE_S)
    noted = CliRunner().invoke(stores.app, ["note-restore", "--after-probe=0", f"--config={desk.config_file}"])
    assert noted.exit_code == 0
    desk.await_ready()
    with pytest.raises(WentBack) as told:
        client.alert_page(cursor)
    assert [*client.read_alerts(told.value.cursor)] == new


def test_an_api_node_with_a_new_folder_costs_no_reader_its_place(desk, client):
    desk.append("tor-0-0"), seal(desk, 2)
    alerts, outcomes = client.alerts().cursor, client.outcome_page().cursor
    desk.supervisor.kill("api-0", "api-1")
    shutil.rmtree(load_config(desk.config_file).state_dir)
    new, batches = desk.append("tor-0-1"), seal(desk, 1)
    desk.await_ready()
    assert [*client.read_alerts(alerts)] == [new] and not desk.ledger.rollbacks.check().last_loss
    assert client.outcome_page(outcomes).table["probe_id"].to_pylist() == batches


def test_a_new_node_that_restarts_at_once_begins_only_one_generation(desk, tmp_path):
    (folder := tmp_path / "api-2").mkdir()
    first, second = (Rollbacks(desk.ledger.etcd, reached_file=folder / "reached").check() for _ in range(2))
    assert first == second, "every webhook gets `ledger.recovered` again"


def test_a_plain_restart_is_no_loss(desk):
    before = desk.ledger.rollbacks.check()
    desk.append("tor-0-0")
    time.sleep(2 * SAVE_S)
    desk.supervisor.kill("api-0", "api-1")
    desk.await_ready()
    assert desk.ledger.rollbacks.check() == before
