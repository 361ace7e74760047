"""Nothing is said from evidence older than a gap in probing. The real probers and localizers run in virtual time."""

from collections.abc import Callable
from types import SimpleNamespace

import pytest

from hopsight.base.controls import Change, Controls
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair import between, happenings
from hopsight.repair.absences import mitigations
from hopsight.repair.labels import Labels
from hopsight.repair.paths import Paths
from hopsight.repair.recorder import Seen
from hopsight.repair.wiring import Wiring
from hopsight.status import tracker
from hopsight.status.coverage import Picture, Reading
from hopsight.status.schema import ProbingRequest
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 8}
RACK, HOST = {"racks": ["tor-0-1"]}, {"hosts": ["host-0-1-0"]}
EXCLUDE, LIFT = {"action": "exclude"}, {"action": "lift"}


def answers(
    ask: Callable[[Picture, AlertState], object], duration: int, requests: dict[float, dict], events: list[dict]
) -> dict[float, object]:
    fields = {"duration": duration, "fabric": FABRIC, "events": events, "record": {"sample": 1009}}
    simulation, found = Simulation(Scenario.model_validate(fields)), {}
    simulation._length_s = lambda: duration

    def watch(at: float, picture: Picture) -> None:
        found[at] = ask(picture, AlertState().followed_by([event for _, event in simulation.ledger.alerts]))
        if at in requests:
            asked = ProbingRequest(by="ada", **requests[at])
            simulation.ledger.change_controls(Change(action=asked.action, places=asked.places, by=asked.by, at=at))

    simulation.run(watch)
    return found


def verdict(picture: Picture, alerts: AlertState) -> str:
    labels = Labels(Wiring(picture.fabric), {})
    paths = Paths(labels.wiring, (chosen := labels.select(["host-0-1-[0-1]"])).hosts)
    seen = Seen.at_present(picture, labels.wiring, alerts, happenings.of_picture(picture, [], 0, 0), paths.meets, 0)
    return between.answer(labels, chosen, paths, seen, None, picture.blind).verdict


@pytest.mark.parametrize(
    ("requests", "killed"),
    [
        pytest.param({8: {"action": "pause"}, 14: {"action": "resume"}}, [], id="pause"),
        pytest.param({8: EXCLUDE | RACK, 14: LIFT | RACK}, [], id="rack excluded"),
        pytest.param({8: EXCLUDE | HOST, 14: LIFT | HOST}, [], id="host excluded"),
        pytest.param({}, ["analyzer-0", "analyzer-1", "analyzer-2"], id="localizers restart"),
    ],
)
def test_between_is_never_clear_for_a_host_that_stays_off_through_a_gap(requests, killed):
    events = [{"at": 0, "kind": "host_off", "host": "host-0-1-0"}]
    events += [{"at": 8, "for": 6, "kind": "kill", "process": process} for process in killed]
    said = answers(verdict, 25, requests, events)
    assert said[8] == said[25] == "hosts"
    assert not [at for at in said if at > 8 and said[at] == "clear"]


@pytest.mark.parametrize(("age_s", "at_first"), [(2, "unknown"), (3600, "clear")])
def test_between_is_not_clear_at_an_api_node_that_starts_just_after_a_pause(scene, monkeypatch, age_s, at_first):
    now, view = 0.0, scene.picture._view
    changes = [Change(action=action, by="ada", at=-age_s) for action in ("resume", "pause")]
    ledger = SimpleNamespace(controls=SimpleNamespace(last_changes=lambda _: changes))
    monkeypatch.setattr(tracker, "time", SimpleNamespace(time=lambda: now))
    node, said = tracker.Tracker(None, scene.fabric, ledger, None), []
    for now in (0.0, 9.0, 11.0):
        node._restricted = node._restricted_by(Controls(changes=2, stamp="a"), scene.fabric, now)
        picture = Picture(scene.fabric, Reading(view, now), frozenset(), now, restricted=node._restricted)
        said.append(verdict(picture, AlertState()))
    assert said == [at_first, at_first, "clear"]


def test_between_is_clear_again_soon_after_a_pause():
    said = answers(verdict, 15, {0: {"action": "pause"}, 4: {"action": "resume"}}, [])
    assert [said[4], said[15]] == ["unknown", "clear"]


def test_an_alert_is_not_mitigated_while_no_probe_could_show_that_its_link_is_up_again():
    cable = {"switch": "leaf-0-0", "peer": "tor-0-1"}
    events = [{"at": 0, "kind": "loss", "rate": 0.01} | cable, {"at": 4, "for": 14, "kind": "link_down"} | cable]
    said = answers(
        lambda picture, alerts: mitigations(picture, Wiring(picture.fabric), alerts),
        24,
        {16: EXCLUDE | RACK, 21: LIFT | RACK},
        events,
    )
    assert said[16] and not [at for at in said if at > 18 and said[at]]
