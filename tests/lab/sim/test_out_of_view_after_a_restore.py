"""After a restore, hopsight says nothing either way of a switch that it cannot see. The analyzers are restarted."""

from collections.abc import Callable
from types import SimpleNamespace

import pytest

from hopsight.base.config import Notify
from hopsight.base.records import AlertEvent, Loss, LostWrites, Publication
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify import lost_pages
from hopsight.notify.pages import Pages
from hopsight.notify.posted import FAULT, labels_for
from hopsight.status.coverage import Picture
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
GAP = {"at": 3, "for": 2, "kind": "kill", "process": "analyzer-0"}
DIES = {"at": 3.5, "kind": "switch_down", "switch": "spine-1-0"}
CUTS_OFF = {"at": 3.5, "kind": "loss", "switch": "tor-0-1", "rate": 1, "direction": "down", "stage": "egress"}
KEPT_S = 6  # in place of the notifier's, for a short run
LASTS_S = 18  # and then the faults end


def warning(switch: str) -> AlertEvent:
    loss = Loss(estimate=3e-4, low=2e-4, high=6e-4, lost=9, of=30_000)
    return AlertEvent(switch=switch, seq=1, state="firing", kind="loss", severity="warning", at=1, loss=loss)


def simulation_of(*events: dict) -> Simulation:
    fields = {"seed": 9420001, "duration": LASTS_S, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    return Simulation(Scenario.model_validate(fields | {"events": [GAP, *events]}))


def restore(simulation: Simulation, saved: list[AlertEvent], watch: Callable[[float, Picture], None]) -> None:
    """Restores a backup from before any switch was watched. A later one would keep them in view."""

    def restore_or_watch(at: float, picture: Picture) -> None:
        if 4 <= at < 5:  # it leaves no view
            simulation.ledger._newest = Publication(simulation.ledger.read_coverage()[0].revision, None)
            simulation.ledger._memories.clear()
            simulation.ledger._latest |= {event.switch: event for event in saved}
        elif 5 <= at < LASTS_S:
            watch(at, picture)

    simulation.run(restore_or_watch)


def test_the_alert_of_a_switch_that_has_been_left_out_since_does_not_page_anew() -> None:
    simulation, standing = simulation_of(), set[str]()
    simulation.site.fabric.left_out.append("emptied")
    restore(simulation, [warning("emptied")], lambda _, picture: standing.update(picture.standing))
    assert (standing, simulation.ledger.latest_alerts()["emptied"].state) == (set(), "firing")


@pytest.mark.parametrize(
    ("fault", "warned"), [(DIES, ["spine-1-0"]), (CUTS_OFF | {"eats_mirror": True}, [])], ids=["warned", "cut off"]
)
def test_a_lost_page_is_kept_while_its_fault_is_out_of_view(fault: dict, warned: list[str], monkeypatch) -> None:
    """The pages of two mended switches are not kept, though the backup has a warning for one."""
    simulation, saved, kept = simulation_of(fault), [*map(warning, [*warned, "spine-0-0"])], list[set[str]]()
    tracker = SimpleNamespace(loss=LostWrites(text="restored"))
    lost = lost_pages.LostPages(Notify(), None, tracker, None)
    alerts = AlertState(lineage=Lineage((Generation(), Generation(id=7, alerts=len(saved), lost=True))))
    held = [
        {
            "labels": labels_for(Notify(), FAULT, severity="critical", switch=switch),
            "annotations": {"seq": "2"},
        }
        for switch in (fault["switch"], "spine-0-0", "tor-1-0")
    ]
    monkeypatch.setattr(lost_pages, "KEPT_S", KEPT_S)

    def step(at: float, picture: Picture) -> None:
        tracker.picture = lambda: picture
        kept.append(lost.kept(Pages(Notify(), alerts.followed_by(saved), held), at))

    restore(simulation, saved, step)
    assert (len(kept[0]), kept[-1]) == (len(held), {fault["switch"]})


def test_a_dead_switch_does_not_keep_the_warning_that_the_backup_had_for_it() -> None:
    simulation = simulation_of(DIES)
    restore(simulation, [warning(DIES["switch"])], lambda *_: None)
    said = simulation.ledger.latest_alerts()[DIES["switch"]]
    assert (said.kind, said.severity) == ("down", "critical")
