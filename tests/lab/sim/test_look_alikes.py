"""Sound switches that look dead or lossy, and faulty ones that look mended."""

import math

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 300], "busy_hosts": 0.01}
TOR, LEAF = "tor-0-1", "leaf-0-0"
GAP = {"at": 4, "for": 1, "kind": "kill", "process": "analyzer-0"}
REFUSES = {"at": 4, "kind": "decap_limit", "switch": TOR, "per_second": 0}
NO_IP_IN_IP = REFUSES | {"at": 0, "switch": "*"}
UNANSWERING = NO_IP_IN_IP | {"kind": "processor_limit"}
DARK, DIES = ({"at": 4, "kind": kind, "switch": TOR} for kind in ("mirror_off", "switch_down"))
STALL = {"at": 4, "kind": "host_stall", "rack": TOR, "delay_ms": [500, 12000], "drop": 0.5}


def run(duration: float, *events: dict, until: float = math.inf, **fabric: object) -> Record:
    fields = {"seed": 1, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"duration": duration, "events": events})).run(until=until)


def assert_is_alerted(record: Record) -> None:
    findings = findings_of(record)
    assert not findings.false_alerts
    assert [timing.late for timing in findings.timings] == [False]


STILL_FORWARDS = pytest.mark.parametrize(
    "events",
    [
        pytest.param([STALL | {"at": 1}, REFUSES, DARK], id="its processor hangs above stalled hosts"),
        pytest.param([GAP, *(each | {"at": 4.5} for each in (STALL, REFUSES, DARK))], id="while the analyzers restart"),
        pytest.param([REFUSES, STALL | {"delay_ms": [3000, 8000], "drop": 0}], id="the first replies take 3 s"),
        pytest.param([NO_IP_IN_IP, STALL | {"drop": 0.97}, DARK], id="few hosts answer at all"),
        pytest.param(
            [NO_IP_IN_IP, DIES | {"kind": "switch_off", "for": 5}, DARK, {"at": 4, "kind": "host_off", "rack": TOR}],
            id="it is back before its mirror and its hosts",
        ),
    ],
)


@STILL_FORWARDS
def test_a_tor_that_still_forwards_is_not_paged(events: list[dict]) -> None:
    assert not [str(alert) for alert in run(14, *events).firing]


@STILL_FORWARDS
def test_a_tor_that_still_forwards_is_not_paged_even_if_it_answers_no_ping(events: list[dict]) -> None:
    assert not [str(alert) for alert in run(14, *events, UNANSWERING).firing]


@pytest.mark.parametrize("events", [[STALL | {"drop": 1}, DARK, UNANSWERING], [DIES]], ids=["sound", "dead"])
def test_a_mirror_that_stops_just_as_its_hosts_drop_everything_is_listed_beside_a_death(events, causes_paged) -> None:
    assert causes_paged(run(14, NO_IP_IN_IP, *events)) == [
        {("fault", TOR), ("hosts_and_mirror", TOR), ("link", TOR, "leaf-0-0", "leaf-0-1")}
    ]


def test_a_sound_tor_is_not_paged_if_its_mirror_stops_just_as_its_hosts_drop_everything() -> None:
    assert not [alert.switch for alert in run(14, NO_IP_IN_IP, STALL | {"drop": 1}, DARK).firing]


@pytest.mark.parametrize("gear", [[], [NO_IP_IN_IP]], ids=["with IP-in-IP", "without"])
def test_hosts_that_drop_everything_get_no_page_by_themselves(gear: list[dict]) -> None:
    assert not [*map(str, run(16, *gear, STALL | {"drop": 1}, mirror_egress=False).firing)]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([REFUSES, {"at": 4, "kind": "host_off", "rack": TOR}], id="sound"),
        pytest.param([{"at": 4, "kind": "loss", "switch": TOR, "rate": 1, "direction": "down"}], id="faulty"),
    ],
)
def test_ip_in_ip_that_stops_just_as_the_rack_goes_off_is_listed_beside_total_loss(events, causes_paged) -> None:
    assert causes_paged(run(14, *events)) == [{("fault", TOR), ("hosts_and_ip_in_ip", TOR)}]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([STALL | {"at": 1}], id="above stalled hosts"),
        pytest.param([NO_IP_IN_IP, GAP | {"at": 3.5}], id="without IP-in-IP, while the analyzers restart"),
    ],
)
def test_one_that_dies_is(events: list[dict]) -> None:
    assert_is_alerted(run(17, *events, DIES))


def flapping(event: dict, first_at: float = 2) -> list[dict]:
    return [event | {"at": first_at + 0.8 * turn, "for": 0.3} for turn in range(12)]


UPLINK = {"kind": "link_down", "switch": TOR, "peer": LEAF}
POLICED_HOSTS = {"at": 0, "kind": "host_policer", "rack": TOR, "per_second": 20, "burst": 5}


@pytest.mark.parametrize(
    ("events", "fabric"),
    [
        pytest.param(flapping(UPLINK) + flapping(UPLINK | {"peer": "leaf-0-1"}, 2.4), {}, id="two, in turn"),
        pytest.param(flapping({"kind": "switch_off", "switch": LEAF}), {}, id="all of a leaf's"),
        pytest.param([*flapping(UPLINK), POLICED_HOSTS], {"mirror_egress": False}, id="above hosts that drop much"),
    ],
)
def test_links_that_flap_page_nobody(events: list[dict], fabric: dict) -> None:
    assert not [str(alert) for alert in run(12, *events, **fabric).firing]


@pytest.mark.parametrize(
    "drains",
    [
        pytest.param([{"kind": "link_down", "switch": LEAF, "peer": f"tor-0-{n}"} for n in (0, 1)], id="shut"),
        pytest.param([{"kind": "switch_off", "switch": f"tor-0-{n}"} for n in (0, 1)], id="off"),
    ],
)
def test_a_leaf_gets_no_all_clear_for_its_way_down_while_that_leads_nowhere(drains: list[dict]) -> None:
    loss = {"at": 1, "kind": "loss", "switch": LEAF, "rate": 0.05, "direction": "down", "stage": "egress"}
    record = run(42, loss, *(drain | {"at": 6} for drain in drains), until=42, tors_per_pod=2)
    assert [alert.state for alert in record.alerts if alert.seen_at < 42] == ["firing"]


def test_large_packets_that_a_tor_loses_on_their_way_up_are_alerted_below_leaves_without_ip_in_ip() -> None:
    loss = {"at": 2, "kind": "loss", "switch": TOR, "rate": 0.05, "direction": "up", "stage": "egress"}
    assert_is_alerted(run(13, NO_IP_IN_IP | {"switch": "leaf-*"}, loss | {"min_bytes": 128}))


def test_outages_are_alerted_at_a_tor_whose_queues_are_full_too() -> None:
    queues = {"at": 1, "kind": "congestion", "switch": TOR, "direction": "down", "rate": 0.01, "drop": 0.75}
    loss = {"at": 3, "kind": "loss", "switch": TOR, "rate": 0.02, "burst_ms": 4, "direction": "down", "stage": "egress"}
    assert_is_alerted(run(14, queues, loss, erspan=2))


def test_a_tor_that_stops_ending_ip_in_ip_just_before_its_rack_is_switched_off_is_not_paged() -> None:
    assert not run(14, REFUSES, {"at": 4.8, "kind": "host_off", "rack": TOR}, mirror_egress=False).firing
