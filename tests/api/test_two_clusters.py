"""Two clusters are given the same etcd. One that changes its secret, or is restored, still gets into its own ledger."""

import shutil
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from hopsight.base.config import load_config
from hopsight.ledger import keys
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import delete_under
from tests.api.conftest import Desk

pytestmark = pytest.mark.cluster

ANOTHER_SECRET = "also sixteen bytes, or a few more"


@pytest.fixture
def running_desk(tmp_path):
    with ExitStack() as stack:
        yield Desk(tmp_path, stack)


def second_cluster(desk: Desk) -> Path:
    (folder := desk.config_file.with_name("staging")).mkdir()
    (folder / "secret").write_text(ANOTHER_SECRET)
    shutil.copy(desk.config_file.with_name("topology.json"), folder)
    return Path(shutil.copy(desk.config_file, folder))


def run(config_file: Path, *arguments: str) -> subprocess.CompletedProcess:
    command = [sys.executable, "-m", "hopsight", *arguments, "--config", str(config_file)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def alerts_as(node: str, config_file: Path) -> list[str]:
    with closing(Ledger(load_config(config_file), node=node)) as ledger:
        return [*ledger.latest_alerts()]


def test_a_second_cluster_neither_reads_nor_writes_nor_takes_the_ledger(desk):
    desk.append("tor-0-0")
    staging = second_cluster(desk)
    for node in ("prober-0", "api-0", ""):
        with pytest.raises(LedgerUnavailable, match="an etcd of its own"):
            alerts_as(node, staging)
    refused = run(staging, "api", "api-0")
    assert (refused.returncode, len(refused.stderr.splitlines())) == (2, 1) and "another secret" in refused.stderr
    assert "is at work" in run(staging, "note-restore", "--after-probe=0").stderr
    assert not desk.ledger.rollbacks.check().last_loss


def test_after_a_change_of_secret_an_api_node_lets_the_others_in(desk):
    desk.append("tor-0-0")
    desk.supervisor.kill("api-0", "api-1")
    desk.config_file.with_name("secret").write_text(ANOTHER_SECRET)
    desk.await_ready()
    assert alerts_as("prober-0", desk.config_file) == ["tor-0-0"]
    assert not desk.ledger.rollbacks.check().last_loss


def test_a_restore_onto_new_machines_with_a_new_secret_opens_with_note_restore(desk):
    desk.append("tor-0-0")
    desk.back_up()
    desk.restore()
    restored = second_cluster(desk)
    assert run(restored, "note-restore", "--after-probe=0").returncode == 0
    assert alerts_as("prober-0", restored) == ["tor-0-0"]


def test_a_ledger_from_before_the_marks_stays_its_clusters_though_another_marks_it_first(desk):
    desk.append("tor-0-0")
    desk.supervisor.kill("api-0", "api-1")
    desk.ledger.etcd.write(delete_under(keys.CLUSTER_MARK))
    alerts_as("api-0", second_cluster(desk))
    assert alerts_as("api-0", desk.config_file) == alerts_as("prober-0", desk.config_file) == ["tor-0-0"]


@pytest.mark.parametrize("node", ["prober-0", "analyzer-0"])
def test_a_node_with_a_wrong_secret_that_starts_first_locks_nobody_out(desk, node):
    desk.supervisor.kill("api-0", "api-1")
    desk.ledger.etcd.write(delete_under(b"hopsight/"))
    alerts_as(node, stray := second_cluster(desk))
    assert alerts_as("api-0", desk.config_file) == []
    with pytest.raises(LedgerUnavailable, match="an etcd of its own"):
        alerts_as(node, stray)


def test_a_second_cluster_with_a_copy_of_the_secret_is_refused(desk):
    desk.append("tor-0-0")
    staging = second_cluster(desk)
    shutil.copy(desk.config_file.with_name("secret"), staging.parent)
    staging.write_text(staging.read_text().replace('"prober-0"', '"staging-prober"'))
    with suppress(LedgerUnavailable):
        assert not alerts_as("staging-prober", staging), "it reads the other cluster's alerts"
