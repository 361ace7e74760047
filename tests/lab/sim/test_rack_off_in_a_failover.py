"""A rack whose hosts are all off, while the prober that takes its census is away."""

from hopsight.localizer.evidence.starved import StarvedRacks
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

TOR, PAUSED_AT = "tor-0-1", 8 + 3 * 0.13
FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 20}


def test_missing_copies_of_follow_up_probes_do_not_make_its_tor_one_that_eats_all(monkeypatch):
    review, found = StarvedRacks.review, set()

    def review_and_note(starved: StarvedRacks, now: float) -> None:
        review(starved, now)
        found.update(starved.tors)

    monkeypatch.setattr(StarvedRacks, "review", review_and_note)
    events = [
        {"at": PAUSED_AT - 0.8 - 2 * 0.5, "kind": "host_off", "rack": TOR},
        {"at": 0, "kind": "mirror_limit", "switch": "tor-*", "per_second": 20000, "burst": 500},
        {"at": PAUSED_AT, "for": 5, "kind": "pause", "process": "prober-0"},
        {"at": PAUSED_AT - 3, "for": 10, "kind": "mirror_loss", "rate": 0.15, "switch": TOR},
        {"at": PAUSED_AT, "for": 5, "kind": "pause", "process": "analyzer-0"},
        {"at": PAUSED_AT + 1.3, "for": 0.12, "kind": "mirror_off", "switch": TOR},
    ]
    noise = {"mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    scenario = {"seed": 85886, "duration": 16, "classes": ["default", "storage"], "noise": noise, "fabric": FABRIC}
    record = Simulation(Scenario.model_validate(scenario | {"events": events})).run(until=15)
    assert not found and not record.alerts
