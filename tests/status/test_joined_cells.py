"""What the API says when the fabric is several cells, and not all have a fresh view."""

from dataclasses import replace

import numpy as np

from hopsight.base.config import Probing, Promise
from hopsight.base.records import Coverage, Notice, Publication
from hopsight.plan.site import Site
from hopsight.status.coverage import Picture, Pictures, Reading
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=2, tors_per_pod=2, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=1)
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))
CELLS = Site.of(FABRIC, Promise(), Probing(cell_size=1), b"key").cells
POD, ITS_SWITCHES, PROBERS = len(CELLS) - 1, ["leaf-1-0", "leaf-1-1", "tor-1-0", "tor-1-1"], ["prober-0"]


def read(**of_pod: object) -> Reading:
    """A reading at second 10. Every cell has just called all of its switches healthy, unless the last pod's view is
    changed."""
    views = {
        cell: Coverage(np.zeros(size, np.uint8), np.zeros(size), [], {"prober-0": {}}, topology=FABRIC.fingerprint)
        for cell, size in enumerate(np.bincount(CELLS.of_switch))
    }
    views = {cell: replace(view, after_revision=2, after_s=10, cell_size=1) for cell, view in views.items()}
    views[POD] = replace(views[POD], **of_pod)
    first = Reading().followed_by(Publication(1, None), 0, FABRIC)
    return first.followed_by(Publication(9, views.pop(0), others=views), 10, FABRIC)


def picture(reading: Reading, now: float = 10) -> Picture:
    return Picture(FABRIC, reading, [], now, PROBERS)


def test_fresh_views_of_all_cells_read_as_one() -> None:
    notice = Notice(kind="hosts_off", switch="tor-1-1", text="")
    seen = picture(read(reasons=np.array([0, 0, 0, 7], np.uint8), notices=[notice]))
    report = seen.report()
    assert (report.healthy, report.partial, report.notices) == (len(FABRIC) - 1, ["tor-1-1"], [notice])
    assert seen.status("api-0", PROBERS, []).ready and not seen.blindness


def test_a_cell_whose_view_is_old_blind_or_of_other_switches_is_unobserved_alone() -> None:
    blind = [Notice(kind="blind", switch="", text="hopsight is blind")]
    for change in ({"after_s": 6}, {"notices": blind}, {"nodes": {}}, {"topology": 7}, {"cell_size": 2, "after_s": 9}):
        seen = picture(read(**change))
        report, status = seen.report(), seen.status("api-0", PROBERS, [])
        assert (report.unobserved, report.healthy) == (ITS_SWITCHES, len(FABRIC) - 4)
        assert not (status.ready or status.blind or status.stale) and seen.unwatched_cells == 1
        assert status.waiting_for == seen.blindness == [notice.text for notice in report.notices]
        assert seen.blindness[0].startswith(f"4 of {len(FABRIC)} switches are not watched, in the cell of leaf-1-0: ")


def test_each_view_grows_stale_in_its_own_time_even_if_the_ledger_is_not_read_again() -> None:
    reading, pictures, alerting = read(after_s=8), Pictures(), frozenset[str]()
    first, same, later, last = (
        pictures.of(FABRIC, reading, alerting, at, PROBERS, None) for at in (10, 11, 11.1, 13.1)
    )
    assert first is same and not first.unobserved
    assert later.unobserved == ITS_SWITCHES
    assert last.stale and last.unobserved == FABRIC.names
