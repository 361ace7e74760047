"""A disk on which etcd hangs, and no other to go on from. Only a person can end that."""

import sys
import time

import pytest

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger.store.reports import ask

pytestmark = pytest.mark.cluster

HASTY_GUARD = """
import pathlib, sys
from hopsight.base.config import load_config
from hopsight.ledger.store import guard
guard.NO_ANSWER_S, guard.TRY_AGAIN_S = guard.NO_ANSWER_S / 50, guard.TRY_AGAIN_S / 50
guard.run(load_config(pathlib.Path(sys.argv[1])), "store-0")
"""


def test_the_store_stays_stopped_so_that_the_page_names_the_cure_and_a_restore_is_not_refused(start_stores, tmp_path):
    """Each try would last twice as long as the one before."""
    stores, hanging = start_stores(how_many=1), tmp_path / "etcd"
    stores.supervisor.kill()
    hanging.write_text("#!/bin/sh\nexec sleep 600\n")
    hanging.chmod(0o755)
    command = [sys.executable, "-c", HASTY_GUARD, str(stores.config_file)]
    guard = ProcessGroup(command, tmp_path / "guard.log", {"HOPSIGHT_ETCD": str(hanging)})
    try:
        stores.eventually(lambda: (report := ask(stores.config.stores["store-0"].guard.reach)) and report.damage)
        time.sleep(1)
        assert stores.eventually(lambda: stores.state("store-0")) == "waiting"
    finally:
        guard.kill()
