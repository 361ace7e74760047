"""A switch that dies where no loopback sees it die: during a gap of hopsight's own, or while it ends no IP-in-IP."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR = "tor-0-1"
GAP = {"at": 4, "for": 1, "kind": "kill", "process": "analyzer-0"}
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": TOR, "per_second": 0}
DIES, MIRROR_STOPS = ({"at": 4.5, "kind": kind, "switch": TOR} for kind in ("switch_down", "mirror_off"))
STALL = {"at": 4.5, "kind": "host_stall", "rack": TOR, "delay_ms": [500, 12000], "drop": 0.5}


def run(*events: dict) -> Record:
    fields = {"seed": 1, "duration": 15, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events})).run()


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([GAP], id="while the analyzers restart"),
        pytest.param([GAP, GAP | {"at": 6.6}], id="and they restart again"),
        pytest.param([NO_IP_IN_IP], id="it ends no IP-in-IP"),
    ],
)
def test_a_dead_tor_is_paged_in_time(events: list[dict]) -> None:
    findings = findings_of(run(*events, DIES))
    assert not findings.false_alerts
    assert [timing.late for timing in findings.timings] == [False]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param(
            [GAP, MIRROR_STOPS, DIES | {"kind": "switch_off", "switch": "tor-1-1"}],
            id="a mirror stops, and a switch is drained, in the gap",
        ),
        pytest.param([GAP, MIRROR_STOPS | {"at": 0}, DIES], id="it had no mirror before the gap"),
        pytest.param([GAP, NO_IP_IN_IP, STALL | {"at": 1}, MIRROR_STOPS], id="only its mirror had shown it alive"),
        pytest.param([NO_IP_IN_IP, STALL, MIRROR_STOPS], id="its hosts stall as its mirror stops"),
    ],
)
def test_what_looks_like_it_is_not(events: list[dict]) -> None:
    assert not [str(alert) for alert in run(*events).firing]


@pytest.mark.parametrize(
    ("events", "named"),
    [
        pytest.param([DIES], {TOR}, id="it dies"),
        pytest.param([DIES | {"kind": "switch_off"}], set(), id="it is drained"),
        pytest.param([STALL, MIRROR_STOPS], set(), id="its hosts stall as its mirror stops"),
        pytest.param([{"at": 1, "kind": "host_off", "rack": TOR}, MIRROR_STOPS], set(), id="its rack was off before"),
    ],
)
def test_where_no_switch_ends_ip_in_ip_routed_probes_show_whether_a_tor_died(events: list[dict], named: set) -> None:
    record = run(NO_IP_IN_IP | {"switch": "*"}, *events)
    assert {alert.switch for alert in record.firing} == named
    assert not any(timing.late for timing in findings_of(record).timings)
