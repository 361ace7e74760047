"""With `probing.experiments`, each lasting condition gets its notice, and nothing else gets one."""

import pytest

from hopsight_lab.checks.notices import notices_in_time, notices_true
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
CABLE = {"kind": "loss", "switch": "tor-1-2", "peer": "host-1-2-3", "rate": 0.02, "eats_mirror": True}
CASES = {
    "hosts": {
        ("hosts_off", "tor-0-0"): {"kind": "host_off", "host": "host-0-0-1"},
        ("hosts_silent", "tor-0-1"): {"kind": "host_down", "host": "host-0-1-1"},
        ("hosts_overloaded", "tor-1-0"): {"kind": "host_stall", "rack": "tor-1-0", "delay_ms": [500, 900]},
        ("last_hop_loss", "tor-1-2"): CABLE | {"expect": "either"},
    },
    "no egress copies": {("hosts_silent", "tor-0-0"): {"kind": "host_off", "host": "host-0-0-1"}},
    "gear": {
        ("link_shut", "leaf-0-0"): {"kind": "link_down", "switch": "leaf-0-0", "peer": "tor-0-1"},
        ("out_of_service", "spine-1-1"): {"kind": "switch_off", "switch": "spine-1-1"},
        ("decap_limited", "tor-1-0"): {"kind": "decap_limit", "switch": "tor-1-0", "per_second": 0},
        ("prober_loss", "prober-1"): {"kind": "prober_loss", "prober": "prober-1", "rate": 0.005},
    },
    "loss that names no switch": {
        ("unobserved_loss", "leaf-0-0"): {"kind": "loss", "switch": "leaf-0-0", "rate": 0.01, "expect": "either"},
        ("mirror", "leaf-0-0"): {"kind": "mirror_off", "switch": "leaf-0-0"},
        ("last_hop_loss", "tor-1-1"): CABLE
        | {"switch": "tor-1-1", "peer": None, "direction": "up", "rate": 0.003, "expect": "either"},
    },
}


@pytest.mark.parametrize("case", CASES)
def test_each_gets_its_notice(case):
    fabric = FABRIC | {"mirror_egress": case != "no egress copies"}
    fields = {"seed": 1, "duration": 10, "fabric": fabric, "cluster": {"analyzers": 1}}
    fields |= {"probing": {"experiments": True, "headroom": 1}, "noise": {"loss": 2e-6, "mirror_loss": 0.01}}
    record = Simulation(
        Scenario.model_validate(fields | {"events": [{"at": 0} | it for it in CASES[case].values()]})
    ).run()
    at_end = next(reading.notices for reading in record.coverage if reading.seen_at == 10)
    assert at_end == {notice for notice in CASES[case] if notice[0] != "mirror"}
    assert not [*notices_true(record), *notices_in_time(record), *record.firing]


def test_replies_that_a_leaf_takes_are_not_said_to_vanish_at_the_hosts_for_want_of_a_copy():
    hole = {"at": 0, "kind": "blackhole", "switch": "leaf-1-1", "rate": 0.8, "direction": "up", "eats_mirror": True}
    fields = {"seed": 1, "duration": 10, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [hole]}
    fields |= {"probing": {"experiments": True, "headroom": 1}, "noise": {"loss": 2e-6, "mirror_loss": 0.03}}
    assert not [*notices_true(Simulation(Scenario.model_validate(fields)).run())]


def test_loss_at_a_leaf_with_no_mirror_leaves_the_top_switches_healthy():
    loss = {"at": 0, "kind": "loss", "switch": "leaf-1-1", "rate": 0.02, "expect": "either"}
    fields = {"seed": 1, "duration": 10, "fabric": FABRIC | {"unmirrored": ["leaf-1-1"]}, "events": [loss]}
    record = Simulation(
        Scenario.model_validate(fields | {"cluster": {"analyzers": 1}, "probing": {"experiments": True}})
    ).run()
    at_end = next(reading for reading in record.coverage if reading.seen_at == 10)
    assert at_end.notices == {("unobserved_loss", "leaf-1-1")}
    assert not at_end.not_healthy & {"border-0", "border-1"}
