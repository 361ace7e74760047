"""Loss at a ToR's host ports while its hosts are stalled, where no tour can reach and few replies come in time."""

import pytest
from known_bugs import assert_none

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
STALL = {"at": 0, "kind": "host_stall", "rack": "tor-0-1"}
UP = {"at": 2, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "up"}
DOWN = UP | {"direction": "down", "stage": "egress"}
EATEN = DOWN | {"eats_mirror": True}
PLAIN = {"erspan": 1, "mirror_egress": False}


def simulation(events: list[dict], fabric: dict) -> Simulation:
    fields = {"duration": 12, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate(fields))


def problems(events: list[dict], fabric: dict) -> list[str]:
    return findings_of(simulation(events, fabric).run()).problems


@pytest.mark.parametrize(
    ("fault", "delay_ms", "drop", "fabric"),
    [
        pytest.param(UP, [2000, 4000], 0.2, {}, id="replies come seconds late"),
        pytest.param(DOWN, [0, 50], 0.2, {}, id="hosts are only a little slow"),
        pytest.param(DOWN, [0, 0], 0.1, {}, id="hosts drop without delay"),
        pytest.param(EATEN, [100, 1500], 0.002, PLAIN, id="late replies vouch for the lost copies"),
        pytest.param(EATEN, [0, 50], 0.2, {"erspan": 1}, id="two copies are seldom lost together"),
        pytest.param(EATEN, [200, 6000], 0.5, {"erspan": 1}, id="and are not counted twice"),
        pytest.param(DOWN | {"rate": 0.1, "min_bytes": 1000}, [500, 9000], 0.2, {}, id="only large packets"),
        pytest.param(DOWN | {"kind": "blackhole", "rate": 0.01}, [500, 9000], 0.2, {}, id="few flows"),
        pytest.param(EATEN, [0, 0], 1, {"mirror_egress": False}, id="numbers need no reply at all"),
    ],
)
def test_the_fault_is_found(fault: dict, delay_ms: list[int], drop: float, fabric: dict) -> None:
    assert_none(problems([STALL | {"delay_ms": delay_ms, "drop": drop}, fault], fabric))


@pytest.mark.parametrize("fabric", [{}, {"erspan": 1}, PLAIN])
@pytest.mark.parametrize(("rate", "drop"), [(0.3, 1), (0.9, 0.05)])
def test_a_mirror_and_its_hosts_choking_together_is_no_fault(fabric: dict, rate: float, drop: float) -> None:
    chokes = [
        {"at": at / 100, "for": 0.03} | trouble
        for at in range(100, 1100, 7)
        for trouble in (
            {"kind": "mirror_loss", "switch": "tor-0-1", "rate": rate},
            {"kind": "host_stall", "rack": "tor-0-1", "delay_ms": [0, 0], "drop": drop},
        )
    ]
    assert not problems([STALL | {"delay_ms": [0, 150]}, *chokes], fabric)


def test_loss_that_no_probe_can_show_leaves_the_tor_not_healthy_and_its_rack_with_a_notice() -> None:
    run = simulation([STALL | {"delay_ms": [200, 6000], "drop": 0.5}, DOWN], {"erspan": 1})
    record = run.run()
    assert not record.firing
    assert all("tor-0-1" in reading.partial for reading in record.coverage if 2 <= reading.seen_at <= 12)
    assert ("hosts_overloaded", "tor-0-1") in run.noticed


def test_an_alert_waits_for_the_replies_that_weed_out_its_probes_and_counts_the_unsure_drops_too() -> None:
    run = simulation([STALL | {"delay_ms": [500, 12000]}, EATEN], {"erspan": 1})
    run.run()
    assert run.ledger.alerts, "no alert came"
    [(at, alert)] = run.ledger.alerts
    assert 6 < at - ZERO - EATEN["at"] < 10
    assert alert.loss
    assert alert.loss.estimate == pytest.approx(0.001, rel=0.5)


@pytest.mark.parametrize(
    ("fault", "kind"), [({"kind": "blackhole", "rate": 0.1}, "blackhole"), ({"rate": 0.02, "burst_ms": 2}, "loss")]
)
def test_a_black_hole_before_stalled_hosts_is_told_from_outages(fault: dict, kind: str) -> None:
    run = simulation([STALL | {"delay_ms": [500, 9000], "drop": 0.2}, DOWN | fault], {})
    run.run()
    _, alert = run.ledger.alerts[-1]
    assert (alert.switch, alert.kind) == ("tor-0-1", kind)


def test_stalled_hosts_whose_links_flap_page_nobody() -> None:
    flaps = [{"at": at, "for": 0.3, "kind": "host_off", "rack": "tor-0-1", "share": 1} for at in range(1, 10)]
    assert not problems([STALL | {"delay_ms": [500, 9000], "drop": 0.2}, *flaps], {})


def test_heavy_loss_on_the_way_to_stalled_hosts_is_given_its_rate() -> None:
    events = [
        {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 20000, "burst": 2000},
        {"at": 0, "kind": "mirror_limit", "switch": "tor-*", "per_second": 10000, "burst": 250},
        {"at": 0, "kind": "host_stall", "rack": "tor-1-1", "delay_ms": [200, 6000], "drop": 0.002},
        {"at": 3, "kind": "loss", "switch": "tor-1-1", "rate": 0.69, "direction": "down", "stage": "egress"}
        | {"queue": "storage", "eats_mirror": True},
    ]
    fabric = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 2, "borders": 2, "erspan": 1}
    fields = {"seed": 4, "duration": 12, "fabric": fabric | {"hosts_per_tor": 20}, "classes": ["default", "storage"]}
    noise = {"loss": 2e-5, "mirror_loss": 0.01, "mirror_delay_ms": [2, 100], "busy_hosts": 0.01}
    fields |= {"cluster": {"analyzers": 1}, "noise": noise, "events": events}
    claims = Simulation(Scenario.model_validate(fields)).run().claims
    assert claims and all(alert.loss > 0.69 / 2 for alert in claims)


def test_no_bound_is_given_for_the_ports_of_hosts_whose_loss_would_not_be_told() -> None:
    run, floors = simulation([STALL | {"at": 5, "delay_ms": [200, 6000]}], {}), {}
    racks = [run.site.fabric.number[name] for name in ("tor-0-0", "tor-0-1")]
    run.run(lambda at, picture: floors.update({at: [picture.port_floor(tor) < 1 for tor in racks]}), until=9)
    assert (floors[4], floors[9]) == ([True, True], [True, False])
