"""What a decider may still say once the fleet has moved on from its topology."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Applied
from hopsight.base.records import AlertEvent, Coverage, Reason
from hopsight.cluster.versions import Versions
from hopsight.ledger.client import LedgerUnavailable
from hopsight.localizer.alerts.removals import Removals
from hopsight.localizer.cells.holds import Holds
from hopsight.localizer.cells.seat import HOSTS_CHANGED_S, OTHERS_CHANGED_S, Seat, SeatLedgerClient
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight_lab.network.churn import Edit, edited
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=3, tors_per_pod=5, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=6)
WHOLE, POD_0 = topology_of(Scenario(duration=1, fabric=SHAPE)), 3


def seated(cell: int, before: list[str], after: list[str]) -> tuple[Seat, Versions]:
    """Each list has what that topology lacks."""
    fabrics = (build_fabric(edited(WHOLE, tuple(map(Edit, gone)))) for gone in (before, after))
    old, new = (Site.of(fabric, Promise(), Probing(cell_size=1), b"key") for fabric in fabrics)
    seat = Seat(versions := Versions(old), cell, 0.0)
    versions.current = versions.held[new.fabric.fingerprint] = versions.build(new)
    return seat, versions


@pytest.mark.parametrize(
    ("added", "age_s"), [("host-2-3-3", OTHERS_CHANGED_S), ("host-0-3-3", HOSTS_CHANGED_S), ("tor-0-3", 0)]
)
def test_only_a_change_in_its_own_cell_soon_replaces_a_decider(added: str, age_s: float):
    assert seated(POD_0, [added], [])[0].drift.replaced_at_age_s == age_s


def test_what_it_cannot_judge_is_neither_healthy_nor_mended():
    seat, versions = seated(POD_0, ["tor-0-1", "host-0-3-0", "host-0-3-1", "host-0-4-0"], [])
    view = seat.view(Coverage(np.zeros(6, np.uint8), np.zeros(6, np.float32), is_off=np.zeros(6, bool)))
    assert len(view.is_off) == len(view.floors) == 7
    names = [versions.current.site.name_of(switch) for switch in versions.current.site.cells.switches(POD_0)]
    doubted = {name: reason for name, reason in zip(names, view.reasons, strict=True) if reason}
    assert doubted == {"tor-0-1": Reason.not_probed, "tor-0-3": Reason.too_few_probes}

    written = []
    client = SeatLedgerClient(seat, SimpleNamespace(ask=lambda _, event, *__, **___: written.append(event)), Holds())
    for switch, state in (("tor-0-3", "firing"), ("tor-0-3", "resolved"), ("tor-0-4", "resolved")):
        client.ask(
            "append_alert", AlertEvent(switch=switch, seq=1, state=state, kind="loss", at=0), None, False, then=id
        )
    assert [(event.switch, event.state) for event in written] == [("tor-0-3", "firing"), ("tor-0-4", "resolved")]


def test_the_first_cell_takes_no_switch_for_removed_that_is_only_newer_than_it_knows():
    seat, versions = seated(0, ["tor-1-1"], ["tor-2-2"])
    assert not seat.owns("tor-1-1") and not seat.owns("tor-2-2")
    versions.drop(versions.base)
    assert not seat.owns("tor-1-1") and seat.owns("tor-2-2")
    versions.is_settled = False
    assert not seat.owns("tor-2-2")


def test_while_a_prober_is_missing_a_switch_is_removed_only_if_the_ledger_names_the_topology_in_use():
    seat, versions = seated(0, [], ["tor-2-2"])
    answers = [LedgerUnavailable("away"), None, Applied(by="ann", at=0, number=2, fingerprint=1)]
    answers += [Applied(by="ann", at=0, number=1, fingerprint=versions.current.fingerprint), None, None]
    client = SeatLedgerClient(seat, SimpleNamespace(ask=lambda _, then, by: then(answers.pop(0))), Holds())
    removals = Removals(versions.current.site.fabric, SimpleNamespace(live=lambda _: ["prober-0"]), client)
    assert [removals.sure_of(["tor-2-1", "tor-2-2"]) for _ in range(6)] == [[], [], [], [], ["tor-2-2"], []]
