"""The probers' round trips, as the api node joins them."""

from types import SimpleNamespace

import numpy as np

from hopsight.base.repairs import DelayReport, RoundTrips
from hopsight.ledger.repairs import delays as stored
from hopsight.repair.delays import Delays
from hopsight.topology.load import build_fabric
from hopsight_lab.network.churn import Edit, edited
from hopsight_lab.network.clos import topology_of


def test_a_report_from_just_before_a_change_of_topology_stays_with_its_racks(small_scenario):
    whole, delays = topology_of(small_scenario), Delays(["default"])
    old, new = (
        SimpleNamespace(fabric=build_fabric(edited(whole, (Edit(gone),))), notices=[]) for gone in ("", "tor-0-0")
    )
    times = np.arange(1.0, 1 + len(old.fabric) - old.fabric.first_tor)[:, None] / 1024
    delays.take({}, 0.0)
    etcd = SimpleNamespace(deadline=int, write=lambda put, _: delays.take({"p": (1, put.request_put.value)}, 1.0))
    stored.publish(etcd, "p", DelayReport(old.fabric.fingerprint, 0, times, times, []))
    before = delays.seconds(old, 1.0)
    assert np.isfinite(before).all() and np.array_equal(delays.seconds(new, 2.0), before[:, 1:])


def test_a_rack_whose_replies_take_seconds_has_no_figures(scene_of):
    scene, delays = scene_of(), Delays(["default"])
    times = np.full((len(scene.fabric) - scene.fabric.first_tor, 1), 0.002)
    delays.take({}, 0.0)
    etcd = SimpleNamespace(deadline=int, write=lambda put, _: delays.take({"p": (1, put.request_put.value)}, 1.0))
    stored.publish(etcd, "p", DelayReport(scene.fabric.fingerprint, 0, times, times, []))
    scene.notice("hosts_overloaded", "tor-0-1")
    table = delays.table(scene.picture, 1.0)
    assert [rack for rack, ms in zip(table.racks, table.p50_ms["default"], strict=True) if ms is None] == ["tor-0-1"]


def test_a_prober_with_several_stretches_of_racks_reports_on_those_alone(scene_of):
    scene, delays, times = scene_of(), Delays(["default"]), np.full((1, 1), 0.25)
    delays.take({}, 0.0)
    report = DelayReport(scene.fabric.fingerprint, 0, times, times, [], more=(RoundTrips(2, 2 * times, 3 * times),))
    delays.take({"p": (1, stored.encode(report))}, 1.0)
    known = np.nan_to_num(delays.seconds(scene.picture, 1.0))[:, :4, 0]
    assert known.tolist() == [[0.25, 0, 0.5, 0], [0.25, 0, 0.75, 0]]
