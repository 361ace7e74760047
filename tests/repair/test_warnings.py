import json
from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import Reason
from hopsight.ledger.client import LedgerUnavailable
from hopsight.notify import notices
from hopsight.notify.notice_ends import Sight, Subject
from hopsight.notify.notices import NoticeNotifier
from hopsight.notify.posted import timestamp
from hopsight.repair import happenings
from hopsight.repair.labels import Labels
from hopsight.repair.parts import Parts
from hopsight.repair.wiring import Wiring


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
    sight = Sight(Parts(scene.picture, scene.wiring, scene.alerts))
    assert [sight.shows_end_of(Subject("hosts_off", f"tor-0-{rack}")) for rack in range(3)] == [False, False, True]


class Desk:
    """A notifier in virtual time, and an Alertmanager that holds what it is sent."""

    def __init__(self, scene, monkeypatch) -> None:
        self.now, self.held, self.resolved = 0.0, {}, []
        monkeypatch.setattr(notices, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(notices, "clock_of", lambda _: self.now)
        self._tracker = SimpleNamespace(picture=lambda: scene.picture, alerts=scene.alerts)
        self.restart()

    def restart(self) -> None:
        repairs = SimpleNamespace(
            besides_alerts=lambda picture, *span: happenings.of_picture(picture, [], *span),
            last_labels=Labels(Wiring(self._tracker.picture().fabric), {}),
            wiring=Wiring,
            first_labels=lambda offers: [labels for _, labels in offers],
            forget_labels=lambda _: None,
            stored_labels=list,
        )
        own = self._notifier = NoticeNotifier(
            "a", Alertmanager(url="http://127.0.0.1:1"), Notify(), self._tracker, repairs
        )
        own._pause, own._post, own._get = self._pause, self._post, lambda *_: ({}, json.dumps([*self.held.values()]))

    def run(self, seconds: float) -> None:
        until = self.now + seconds
        while self.now < until:
            self._notifier._step()

    def _pause(self, seconds: float) -> None:
        self.now += seconds

    def _post(self, _url, _headers, body: bytes) -> None:
        for warning in json.loads(body):
            self.held[kind := warning["labels"]["kind"]] = warning
            if warning["endsAt"] < timestamp(self.now + 60):
                self.resolved.append(self.held.pop(kind)["labels"]["kind"])


def test_a_word_that_would_mute_nothing_is_refused():
    assert Notify(muted_notices=["*", "pause", "hosts_off"])
    with pytest.raises(ValueError, match=r"'out_of_service' is no kind of notice.*unreachable"):
        Notify(muted_notices=["out_of_service"])


def test_a_warning_goes_out_though_the_ledger_cannot_store_its_labels(scene, monkeypatch):
    def refuse(_: list) -> None:
        raise LedgerUnavailable

    desk = Desk(scene, monkeypatch)
    desk._notifier._repairs.first_labels = refuse
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    desk.run(3)
    assert desk.held.keys() == {"link_shut"}


@pytest.mark.parametrize("gap", ["blind", "unseen", "this node restarts too"])
def test_a_warning_is_not_resolved_while_localizers_that_have_restarted_still_have_too_few_probes(
    scene, monkeypatch, gap
):
    desk = Desk(scene, monkeypatch)
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    scene.notice("hosts_off", "tor-0-0", host="host-0-0-0")
    desk.run(3)
    lasting, scene.notices = scene.notices, []
    if gap != "unseen":
        scene.age_s = 60
        desk.run(60)
    if gap == "this node restarts too":
        desk.restart()
    scene.age_s, scene.reasons = 0, dict.fromkeys(scene.fabric.names, Reason.too_few_probes)
    desk.run(4)
    scene.reasons = {}
    desk.run(5)
    scene.notices = lasting
    desk.run(40)
    assert desk.held.keys() == {"link_shut", "hosts_off"} and not desk.resolved


def test_a_warning_that_has_ended_is_resolved_in_a_fleet_that_stays_short_of_probes(scene, monkeypatch):
    desk, scene.reasons = Desk(scene, monkeypatch), dict.fromkeys(scene.fabric.names, Reason.too_few_probes)
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    desk.run(3)
    scene.notices = []
    desk.run(14)
    assert desk.resolved == ["link_shut"]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("why", ["its mirror is silent", "an alert hides that", "nothing crosses it", "all is blind"])
def test_a_notice_that_is_gone_for_want_of_evidence_is_neither_resolved_nor_left_to_lapse(
    scene, monkeypatch, why, restarts
):
    desk = Desk(scene, monkeypatch)
    scene.notice("hosts_off", "tor-0-0", host="host-0-0-0")
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    desk.run(3)
    scene.notices, scene.age_s = [], 60 * (why == "all is blind")
    if why == "nothing crosses it":
        scene.ages_s = {"tor-0-0:host-0-0-0": float("inf"), "leaf-0-0:tor-0-0": float("inf")}
    else:
        scene.reasons = {"tor-0-0": Reason.mirror_silent}
    if why == "an alert hides that":
        scene.alert("tor-0-0")
    if restarts:
        desk.restart()
    ends_at = desk.held["hosts_off"]["endsAt"]
    desk.run(60)
    assert not desk.resolved and desk.held["hosts_off"]["endsAt"] > ends_at
    scene.reasons, scene.ages_s, scene.age_s = {}, {}, 0
    desk.run(14)
    assert sorted(desk.resolved) == ["hosts_off", "link_shut"]


def test_a_shut_link_of_a_switch_without_a_mirror_is_resolved_though_no_traffic_is_seen(scene, monkeypatch):
    desk, scene.reasons = Desk(scene, monkeypatch), {"tor-0-0": Reason.no_mirror_session}
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    desk.run(3)
    scene.notices = []
    desk.run(14)
    assert desk.resolved == ["link_shut"]


def test_loss_at_the_ports_of_a_tor_without_a_mirror_is_seen_to_end(scene):
    scene.reasons = {"tor-0-0": Reason.no_mirror_session, "tor-0-1": Reason.mirror_silent}
    sight = Sight(Parts(scene.picture, scene.wiring, scene.alerts))
    assert [sight.shows_end_of(Subject("last_hop_loss", tor)) for tor in scene.reasons] == [True, False]


@pytest.mark.parametrize("reason", [Reason.watched, Reason.hosts_not_answering])
def test_loss_at_the_ports_of_a_probers_own_tor_is_seen_to_end_once_that_is_healthy(scene_of, reason):
    scene = scene_of("prober-under-leaf.yaml")
    scene.reasons = {"leaf1": reason}
    (picture := scene.picture)._view.port_floors[: scene.fabric.first_tor] = 1  # as in a localizer's view
    sight = Sight(Parts(picture, scene.wiring, scene.alerts))
    assert sight.shows_end_of(Subject("last_hop_loss", "leaf1")) == (reason == Reason.watched)
