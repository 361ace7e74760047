"""When a reading of the ledger may be believed, as timelines."""

from dataclasses import replace

import numpy as np

from hopsight.console.coverage import Picture, Reading
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.records import Coverage, Reason
from hopsight.topology.load import build_fabric

SHAPE = Shape(pods=1, tors_per_pod=2, leaves_per_pod=1, spines_per_plane=1, borders=1, hosts_per_tor=1)
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))


def view(reason=Reason.watched, switches=5):
    return Coverage(np.full(switches, reason, np.uint8), np.zeros(switches, np.float32))


def healthy_at(now, reads):
    """`reads` has, for the time of each read, the ledger's views."""
    reading = Reading()
    for asked_at, views in reads.items():
        reading = reading.followed_by(views, asked_at)
    return Picture(FABRIC, reading, [], now).report().healthy


def test_a_view_is_believed_only_once_its_revision_was_seen_to_change():
    assert healthy_at(0.1, {0: {"a": (7, view())}}) == 0
    assert healthy_at(0.6, {0: {"a": (7, view())}, 0.5: {"a": (7, view())}}) == 0
    assert healthy_at(0.6, {0: {"a": (7, view())}, 0.5: {"a": (8, view())}}) == 5


def test_a_view_ages_from_the_last_read_that_did_not_have_it():
    reads = {0: {"a": (7, view())}, 0.5: {"a": (8, view())}, 2.5: {"a": (8, view())}}
    assert healthy_at(2.9, reads) == 5
    assert healthy_at(3.1, reads) == 0


def test_a_change_across_a_pause_proves_nothing():
    reads = {0: {"a": (7, view())}, 20: {"a": (9, view())}}
    assert healthy_at(20.1, reads) == 0
    assert healthy_at(20.6, reads | {20.5: {"a": (10, view())}}) == 5


def test_a_dead_localizers_view_gives_way_to_a_live_ones():
    dead = {"a": (7, view())}
    assert healthy_at(0.6, {0: dead, 0.5: dead | {"b": (8, view(Reason.mirror_silent))}}) == 0


def test_a_view_of_another_topology_is_not_believed():
    assert healthy_at(0.6, {0: {}, 0.5: {"a": (8, view(switches=6))}}) == 0


def test_a_view_that_a_cut_held_up_is_not_taken_for_a_new_one():
    def after(probes, reason, started_at=1):
        return replace(view(reason), nodes={"prober-0": {"started_at": started_at, "probes_sent": probes}})

    reads = {0: {}, 0.5: {"b": (8, after(900, Reason.mirror_silent))}}
    assert healthy_at(1.1, reads | {1: {"a": (9, after(300, Reason.watched))}}) == 0
    assert healthy_at(1.1, reads | {1: {"a": (9, after(300, Reason.watched, started_at=2))}}) == 5
