"""One store's disk is full or slow."""

import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from hopsight.ledger.store import advice, sickness
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Report
from hopsight_lab.network import namespaces

OBSTACLE = namespaces.missing([])


def serving(field: str, *values: float | None) -> dict[str, Report | None]:
    """Reports of serving stores with those values. None stands for a store that is down."""
    sound = Report(state="serving", free_mb=10**6, sync_ms=1)
    return {
        f"s{n}": None if value is None else sound.model_copy(update={field: value}) for n, value in enumerate(values)
    }


@pytest.mark.parametrize(
    ("free_mb", "leaves", "stops_probing"),
    [
        ((0, 900, 900), True, False),
        ((200, 900, 900), False, False),
        ((0, 900, None), False, False),
        ((0, 0, 900), False, True),
        ((0, 200, 900), True, True),
    ],
)
def test_a_full_store_leaves_only_a_majority_behind_and_only_two_stop_probing(free_mb, leaves, stops_probing):
    reports = serving("free_mb", *free_mb)
    assert sickness.must_leave(reports, "s0") == leaves
    assert bool(sickness.why_probing_stops(reports, 256)) == stops_probing
    assert sickness.disk_troubles(reports, 256)[0].startswith(f"s0 has only {free_mb[0]} MB")


@pytest.mark.parametrize(
    ("sync_ms", "heir"), [((200, 9, 2), "s2"), ((200, None, 9), "s2"), ((200, 150, 190), None), ((20, 1, 1), None)]
)
def test_a_leader_with_a_slow_disk_hands_over_only_to_a_far_faster_one(sync_ms, heir):
    assert sickness.better_leader(serving("sync_ms", *sync_ms), "s0") == heir


@pytest.mark.cluster
def test_a_guard_learns_from_its_etcd_how_long_an_fsync_takes(stores):
    stores.eventually(lambda: stores.seal_batches(1) and ask(stores.config.stores["store-0"].guard.reach).sync_ms > 0)


@pytest.mark.cluster
def test_a_store_whose_disk_fills_leaves_is_named_and_comes_back(tmp_path):
    if OBSTACLE:
        pytest.skip(OBSTACLE)
    run = subprocess.run(["unshare", "--mount", sys.executable, __file__, tmp_path], capture_output=True, text=True)
    assert run.returncode == 0, run.stderr


def fill_one_disk(stores) -> None:
    stores.supervisor.kill("store-0")
    folder = stores.config.state_dir / "store-0"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "none", folder], check=True)
    stores.supervisor.start("store-0")
    stores.await_serving()
    with suppress(OSError), (folder / "filler").open("wb", 0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    stores.eventually(lambda: "store-0 has left the quorum" in " ".join(advice.ask_about_disks(stores.config)))
    confirmed, term = stores.seal_batches(5), stores.status("store-1").raftTerm
    time.sleep(6)
    assert (stores.ledger.room().refusal, stores.status("store-1").raftTerm) == (None, term)

    (folder / "filler").unlink()
    stores.await_serving()
    stores.supervisor.kill("store-1")
    assert stores.eventually(stores.feed)[0] == confirmed


if __name__ == "__main__":
    sys.path.append(str(Path(__file__).parents[1]))
    from conftest import Stores

    with ExitStack() as stack:
        fill_one_disk(Stores(Path(sys.argv[1]), stack, min_free_mb=256))
