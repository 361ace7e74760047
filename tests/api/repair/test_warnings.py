from types import SimpleNamespace

from hopsight.api.notify.notices import NoticeNotifier, Subject, _is_out_of_sight
from hopsight.api.repair import happenings
from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import Reason


def test_a_large_fleet_gets_a_warning_for_each_bad_cable_but_one_a_pod_for_servers_that_are_off(scene_of):
    scene = scene_of(tors_per_pod=101)
    for rack in range(2):
        scene.notice("hosts_off", f"tor-0-{rack}", host=f"host-0-{rack}-0")
        scene.notice("last_hop_loss", f"tor-0-{rack}", host=f"host-0-{rack}-1")
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    repairs = SimpleNamespace(besides_alerts=lambda picture, *span: happenings.of_picture(picture, [], *span))
    notifier = NoticeNotifier(
        "a", Alertmanager(url="http://127.0.0.1:1"), Notify(muted_notices=["link_shut"]), None, repairs
    )
    cables = {Subject("last_hop_loss", f"tor-0-{rack}", host=f"host-0-{rack}-1") for rack in range(2)}
    assert dict(notifier._wanted(scene.picture)).keys() == {Subject("hosts_off", racks_of="pod-0"), *cables}


def test_a_warning_is_not_resolved_for_want_of_probes(scene):
    scene.reasons = {"tor-0-0": Reason.excluded, "tor-0-1": Reason.resuming}
    assert [_is_out_of_sight(f"tor-0-{rack}", scene.picture) for rack in range(3)] == [True, True, False]


def test_nor_while_localizers_that_have_restarted_still_have_too_few_probes(scene):
    scene.reasons = {"tor-0-0": Reason.too_few_probes}
    assert _is_out_of_sight("tor-0-0", scene.picture)
