"""The past is neither cleared nor emptied by a wrong clock."""

from types import SimpleNamespace

import pytest

from hopsight.base.config import Probing, Repair
from hopsight.ledger.repairs.known_works import KnownWorks
from hopsight.repair import keeper
from hopsight.repair.recorder import Recorder
from tests.repair.test_between import ONE_RACK, ZERO, Store, past, watch


@pytest.mark.parametrize("ahead_s", [-120, 0, 120])
@pytest.mark.parametrize("node", ["running", "restarted"])
def test_an_alert_is_kept_at_the_time_it_came_whatever_its_writers_clock(scene, node, ahead_s):
    watch(recorder := Recorder(store := Store()), scene, 0, 15)
    scene.alert("tor-0-0", at=ZERO + 16 + ahead_s)
    watch(recorder, scene, 16, 30)
    watch(recorder := recorder if node == "running" else Recorder(store), scene, 45, 50)
    scene.alert("tor-0-0", "resolved", at=ZERO + 51 + ahead_s)
    watch(recorder, scene, 51, 200)
    said = [past(store, scene, ONE_RACK, *span).verdict for span in ((1, 4), (20, 25), (140, 160))]
    assert said == ["clear", "network", "clear"]


@pytest.mark.parametrize(
    ("behind_s", "verdict"),
    [((1, 2, 1, 1), "clear"), ((1, 1, 1, 90), "clear"), ((60,) * 4, "unknown"), ((0, 0, -60, -60), "unknown")],
)
def test_nothing_is_clear_that_was_recorded_by_a_clock_which_few_others_share(scene, monkeypatch, behind_s, verdict):
    picture, store = scene.picture, Store()
    tracker = SimpleNamespace(fabric=scene.fabric, alerts=scene.alerts, picture=lambda: picture)
    node = keeper.RepairKeeper(
        SimpleNamespace(apis={}, probing=Probing(), repair=Repair()),
        SimpleNamespace(etcd=None, known_works=KnownWorks()),
        tracker,
        "api-1",
    )
    node.recorder = Recorder(store)
    for at in (ZERO + second for second in range(30)):
        monkeypatch.setattr(keeper, "time", SimpleNamespace(time=lambda at=at: at, monotonic=lambda: 0))
        picture.nodes = {f"prober-{n}": {"clock_at": 1000 * (at - lag)} for n, lag in enumerate(behind_s)}
        node.note()
    node.recorder.save()
    said = past(store, scene, ONE_RACK, 5, 25)
    assert (said.verdict, "The clock of api-1 differs" in said.answer) == (verdict, verdict == "unknown")


def test_an_outages_alert_keeps_its_time_though_the_node_sees_again_before_the_feed_has_it(scene, monkeypatch):
    def note(*seconds: int) -> None:
        for at in (ZERO + second for second in seconds):
            monkeypatch.setattr(keeper, "time", SimpleNamespace(time=lambda at=at: at, monotonic=lambda: 0))
            node.note()

    tracker = SimpleNamespace(fabric=scene.fabric, alerts=scene.alerts, picture=lambda: scene.picture)
    config, ledger = (
        SimpleNamespace(apis={}, probing=Probing(), repair=Repair()),
        SimpleNamespace(etcd=None, known_works=KnownWorks()),
    )
    node = keeper.RepairKeeper(config, ledger, tracker, "api-1", all_alerts=lambda: scene.alerts)
    node.recorder = Recorder(store := Store())
    note(*range(15))
    node.recorder.save()
    scene.alert("tor-0-0", at=ZERO + 30)
    scene.alert("tor-0-0", "resolved", at=ZERO + 70)
    note(160, 161, 162)
    tracker.alerts = scene.alerts
    note(*range(163, 175))
    node.recorder.save()
    assert [past(store, scene, ONE_RACK, at, at + 4).verdict for at in (40, 166)] == ["network", "clear"]


@pytest.mark.parametrize("ahead_s", [-40, 0, 60, 600])
def test_a_node_that_restarts_does_not_file_an_ended_alert_again(scene, ahead_s):
    watch(recorder := Recorder(store := Store()), scene, 0, 55)
    scene.alert("tor-0-0", at=ZERO + 56 + ahead_s)
    watch(recorder, scene, 56, 70)
    scene.alert("tor-0-0", "resolved", at=ZERO + 71 + ahead_s)
    watch(recorder, scene, 71, 140)
    watch(Recorder(store), scene, 139, 200)
    said = [past(store, scene, ONE_RACK, *span).verdict for span in ((15, 30), (60, 65), (110, 190))]
    assert said == ["clear", "network", "clear"]


def test_a_node_files_an_alert_that_came_and_went_while_no_node_ran(scene):
    watch(Recorder(store := Store()), scene, 0, 15)
    scene.alert("tor-0-0", at=ZERO + 30)
    scene.alert("tor-0-0", "resolved", at=ZERO + 70)
    watch(Recorder(store), scene, 80, 100)
    assert past(store, scene, ONE_RACK, 62, 66).verdict == "network"


def test_a_node_does_not_go_on_from_one_whose_clock_is_ahead(scene):
    watch(ahead := Recorder(store := Store()), scene, 37, 40)
    scene.alert("tor-0-0", at=ZERO + 4)
    watch(ahead, scene, 41, 45)
    watch(Recorder(store), scene, 9, 20)
    assert past(store, scene, ONE_RACK, 14, 19).verdict == "network"


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_node_files_each_alert_that_a_switch_had_while_it_was_blind(scene, has_restarted):
    watch(recorder := Recorder(store := Store()), scene, 0, 15)
    for state, at in (("firing", 30), ("resolved", 70), ("firing", 90), ("resolved", 130), ("firing", 150)):
        scene.alert("tor-0-0", state, at=ZERO + at)
    watch(Recorder(store) if has_restarted else recorder, scene, 160, 170)
    assert [past(store, scene, ONE_RACK, at, at + 4).verdict for at in (40, 100, 152)] == ["network"] * 3
