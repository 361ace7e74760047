"""A ToR that stops is paged in time, though a stray probe or a late copy still comes from it."""

import pytest

from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation
from tests.lab.sim.test_heavy_loss import LATE_COPIES, NO_EGRESS, NO_IP_IN_IP, SPRAYING, loss, pages
from tests.lab.sim.test_heavy_loss_still_missed import ONE_ANALYZER, TOR, WIDER

STRAGGLERS = {"mirror_loss": 0.003, "mirror_delay_ms": [20, 1500]}
BIG_RACKS = {"hosts_per_tor": 40, "nics_per_host": 2}


@pytest.mark.parametrize("seed", [2, 8], ids=["a stray loopback", "a stray reply"])
def test_a_tor_that_lets_one_packet_in_ten_thousand_through_is_paged(seed: int) -> None:
    limited = {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 500, "burst": 100}
    fabric, fault = WIDER | NO_EGRESS | {"erspan": 1}, loss("tor-1-1", 0.9999, stage="egress")
    assert pages(fabric, SPRAYING, limited, fault, noise={}, cluster=ONE_ANALYZER, seed=seed) == ["tor-1-1"]


def test_a_tor_from_which_nothing_leaves_is_paged_though_a_follow_up_overtook_the_census() -> None:
    simulation = Simulation(draw_scenario("loud", 61000011))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: 12)
        record = simulation.run()
    assert "tor-0-7" in {alert.switch for alert in record.claims}, "no page came"


def test_a_dead_tor_without_ip_in_ip_is_paged_though_a_few_of_its_copies_are_seconds_late() -> None:
    dead = {"at": 3, "kind": "switch_down", "switch": TOR}
    assert pages(BIG_RACKS, NO_IP_IN_IP, dead, noise=STRAGGLERS, duration=14, seed=2) == [TOR]


WORSE_MIRRORS = pytest.mark.parametrize(
    "mirror",
    [{"kind": "mirror_delay", "delay_ms": [4000, 5000]}, {"kind": "mirror_loss", "rate": 0.97}],
    ids=["lags", "loses"],
)


@WORSE_MIRRORS
def test_a_sound_one_is_not_paged_if_its_hosts_go_off_as_its_mirror_gets_worse(mirror: dict) -> None:
    events = {"at": 3, "kind": "host_off", "rack": TOR}, mirror | {"at": 3, "switch": TOR}
    assert pages({}, NO_IP_IN_IP, *events, noise=STRAGGLERS, duration=14) == []


@WORSE_MIRRORS
def test_a_sound_tor_whose_hosts_go_off_as_its_mirror_gets_worse_is_not_paged_even_if_it_answers_no_ping(
    mirror: dict,
) -> None:
    events = {"at": 3, "kind": "host_off", "rack": TOR}, mirror | {"at": 3, "switch": TOR}
    unanswering = NO_IP_IN_IP | {"kind": "processor_limit"}
    assert pages({}, NO_IP_IN_IP, unanswering, *events, noise=STRAGGLERS, duration=14) == []


def test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_its_mirror_lags_and_loses_most_copies() -> None:
    mirror = {"kind": "mirror_delay", "delay_ms": [2000, 3000]}, {"kind": "mirror_loss", "rate": 0.9}
    events = {"at": 5, "kind": "host_down", "rack": TOR}, *(each | {"at": 5, "switch": TOR} for each in mirror)
    assert pages({}, NO_IP_IN_IP, *events, noise=LATE_COPIES, cluster=ONE_ANALYZER, duration=20) == []


def test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_it_begins_to_end_one_loopback_a_second() -> None:
    policer = {"at": 5, "kind": "decap_limit", "switch": "tor-0-0", "per_second": 1}
    down, fabric = {"at": 5, "kind": "host_down", "rack": "tor-0-0"}, WIDER | {"hosts_per_tor": 12}
    assert pages(fabric, policer, down, noise=LATE_COPIES, cluster=ONE_ANALYZER, duration=15) == []
