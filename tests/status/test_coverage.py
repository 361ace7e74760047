"""When a reading of the ledger may be believed, as timelines."""

from dataclasses import replace

import numpy as np

from hopsight.base.controls import Change, Controls, Place
from hopsight.base.records import CUT_OFF, Coverage, Notice, Publication, Reason
from hopsight.status.coverage import Picture, Reading
from hopsight.status.restricted import Restricted
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=1, tors_per_pod=2, leaves_per_pod=1, spines_per_plane=1, borders=1, hosts_per_tor=1)
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))


def view(after_revision, after_s=0.0, switches=5):
    reasons, floors = np.zeros(switches, np.uint8), np.zeros(switches, np.float32)
    return Coverage(reasons, floors, after_revision=after_revision, after_s=after_s)


def healthy_at(now, reads):
    """`reads` has, for the time of each read, the ledger's revision and its view."""
    reading = Reading()
    for asked_at, found in reads.items():
        reading = reading.followed_by(Publication(*found), asked_at)
    return Picture(FABRIC, reading, [], now).report().healthy


def test_a_view_is_believed_only_if_it_was_made_after_a_read():
    assert healthy_at(0.1, {0: (7, view(6))}) == 0
    assert healthy_at(0.6, {0: (7, view(6)), 0.5: (7, view(6))}) == 0
    assert healthy_at(0.6, {0: (7, view(6)), 0.5: (8, view(7))}) == 0
    assert healthy_at(0.6, {0: (7, view(6)), 0.5: (9, view(8))}) == 5


def test_a_view_ages_from_the_last_read_before_the_revision_that_its_writer_saw():
    reads = {0: (7, None), 0.5: (8, None), 1: (9, view(8, after_s=0.5)), 2.5: (20, view(8, after_s=0.5))}
    assert healthy_at(3.4, reads) == 5
    assert healthy_at(3.6, reads) == 0


def test_a_change_across_a_pause_proves_nothing():
    reads = {0: (7, view(6)), 20: (9, view(8))}
    assert healthy_at(20.1, reads) == 0
    assert healthy_at(20.6, reads | {20.5: (11, view(10))}) == 5


def test_a_view_of_another_topology_is_not_believed():
    assert healthy_at(0.6, {0: (7, None), 0.5: (9, view(8, switches=6))}) == 0


def test_a_view_that_a_cut_held_up_is_not_taken_for_a_new_one():
    reads = {0: (7, None)} | {second: (7 + second, view(7)) for second in range(1, 6)}
    assert healthy_at(5.6, reads | {5.5: (13, view(8, after_s=0.5))}) == 0
    assert healthy_at(5.6, reads | {5.5: (14, view(13))}) == 5


def test_status_names_a_prober_that_has_lost_its_links():
    notice = Notice(kind="prober_loss", switch="prober-0", text=CUT_OFF)
    status = Picture(FABRIC, Reading(replace(view(0), notices=[notice]), 0), [], 0).status("api-0", [], [])
    assert not status.ready and "prober-0" in status.waiting_for[0]


def blindness_after(seconds: int, nodes: list[str], restricted=None) -> list[str]:
    """One of two racks has not been probed for so long."""
    reading = Reading()
    for now in range(-1, seconds + 1):
        seen = replace(view(10 + 2 * now), nodes={name: {} for name in nodes})
        seen.reasons[-1] = Reason.not_probed if now >= 0 else Reason.watched
        reading = reading.followed_by(Publication(11 + 2 * now, seen), now)
    return Picture(FABRIC, reading, [], seconds, ["prober-0", "prober-1"], restricted=restricted).blindness


def test_racks_that_no_prober_takes_over_are_a_blindness_that_names_their_prober():
    assert blindness_after(8, ["prober-0"]) == ["no prober has taken over 1 of the racks of prober-1"]
    assert blindness_after(4, ["prober-0"]) == []


def test_so_in_the_end_are_racks_that_go_unprobed_though_no_prober_has_failed():
    assert [len(blindness_after(seconds, ["prober-0", "prober-1"])) for seconds in (15, 25)] == [0, 1]


def test_an_excluded_rack_is_no_blindness_while_a_prober_is_down():
    exclusion = Change(action="exclude", places=(Place(scope="rack", name=FABRIC.names[-1]),), by="ada", at=0)
    assert blindness_after(8, ["prober-0"], Restricted.following(None, FABRIC, Controls().after(exclusion), 0)) == []
