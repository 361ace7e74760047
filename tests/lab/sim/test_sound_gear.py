"""Sound gear that looks dead. A ToR that answers at its own address is not paged, and a page that no packet can
prevent says only what is true of both its causes."""

import pytest

from hopsight.status.wording import describe_fault
from hopsight_lab.checks import detection, evidence
from hopsight_lab.record.record import Fate, Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
TOR, SPINE, TWIN = "tor-0-1", "spine-0-0", "spine-0-1"
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
UNANSWERING = NO_IP_IN_IP | {"kind": "processor_limit"}


def simulated(duration: int, *events: dict, **fields: object) -> tuple[Simulation, Record]:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events} | fields
    simulation = Simulation(Scenario.model_validate(fields))
    return simulation, simulation.run(until=duration)


def dark(tor: str) -> list[dict]:
    return [{"at": 4, "kind": "mirror_off", "switch": tor}, {"at": 4, "kind": "host_stall", "rack": tor, "drop": 1}]


def pings_per_second(record: Record) -> float:
    """The rate of pings, in a run with `UNANSWERING`. No other probe without a NIC is dropped by its addressee."""
    wire = record.wire
    times = wire.sent_at[(wire.nic < 0) & (wire.fate == Fate.host_dropped)]
    return len(times) * record.sample / (times.max() - times.min()) if len(times) else 0


def test_a_tor_that_answers_is_not_paged_and_not_healthy() -> None:
    _, record = simulated(14, NO_IP_IN_IP, *dark(TOR))
    assert not record.firing
    assert all(TOR in reading.unobserved for reading in record.coverage if reading.seen_at >= 9)


def test_a_whole_pod_of_dark_tors_that_answer_is_not_paged() -> None:
    assert not simulated(16, NO_IP_IN_IP, *dark("tor-0-*"))[1].firing


def test_a_dark_tor_that_answers_is_not_paged_in_a_fabric_of_several_cells() -> None:
    fields = {"fabric": FABRIC | {"pods": 3}, "probing": {"cell_size": 8}}
    simulation, record = simulated(14, NO_IP_IN_IP, *dark("tor-2-1"), **fields)
    assert len(simulation.site.cells) > 1
    assert not record.firing


@pytest.mark.parametrize("gear", [[], [UNANSWERING]], ids=["that answer", "that do not"])
def test_a_dead_one_is_paged_in_time_among_switches(gear: list[dict]) -> None:
    _, record = simulated(15, NO_IP_IN_IP, *gear, {"at": 4, "kind": "switch_down", "switch": TOR})
    assert [alert.switch for alert in record.firing] == [TOR]
    assert not findings_of(record, [evidence.no_false_alerts, detection.alerts_in_time]).problems


def test_a_tor_is_asked_only_while_nothing_else_shows_life_and_then_seldom() -> None:
    mirror, hosts = dark(TOR)
    assert 4 < pings_per_second(simulated(12, NO_IP_IN_IP, UNANSWERING, mirror, hosts)[1]) < 16
    assert not pings_per_second(simulated(8, NO_IP_IN_IP, UNANSWERING, hosts, mirror | {"switch": "tor-1-1"})[1])
    assert not pings_per_second(simulated(8, UNANSWERING, mirror, hosts)[1])


def first_words(duration: int, *events: dict, **fields: object) -> list[str]:
    return [describe_fault(alert) for _, alert in simulated(duration, *events, **fields)[0].ledger.alerts[:1]]


def test_the_page_for_a_rack_that_is_off_below_a_tor_that_drops_before_it_copies_is_true() -> None:
    assert first_words(12, {"at": 3, "kind": "host_off", "rack": TOR, "eats_mirror": True}) == [
        f"nothing reaches the hosts of {TOR}: it drops everything for its hosts, or its whole rack was switched off"
    ]


@pytest.mark.parametrize("rate", [0.4, 0.5])
def test_the_page_is_true_for_a_spine_that_goes_off_just_as_its_twin_begins_to_drop_its_share(rate: float) -> None:
    loss = {"at": 3, "kind": "blackhole", "switch": TWIN, "rate": rate, "eats_mirror": True}
    simulation, record = simulated(10, NO_IP_IN_IP, {"at": 3, "kind": "switch_off", "switch": SPINE}, loss)
    words = [describe_fault(alert) for _, alert in simulation.ledger.alerts[:1]]
    assert all({SPINE, TWIN} <= reading.not_healthy for reading in record.coverage if reading.seen_at > 3)
    assert words == [
        f"{SPINE} has fallen silent, and its share of the probes is lost: it is dead, "
        f"or it or its mirror was switched off just as {TWIN} began to drop that many"
    ]


def test_no_loss_is_claimed_for_a_tor_where_a_dead_member_in_each_of_its_bundles_would_take_the_same_flows() -> None:
    """test_same_packets.py shows that the two are alike. The members' own fault is paged only on some seeds."""
    fabric = FABRIC | {"pods": 1, "tors_per_pod": 4, "spines_per_plane": 1, "parallel_links": 4}
    own = {"at": 2, "kind": "blackhole", "switch": TOR, "direction": "up", "rate": 0.25}
    assert first_words(10, own, fabric=fabric) == [
        f"packets are lost at {TOR} or on its bundles: the fault is in {TOR}, "
        "or on members of its bundles with leaf-0-0 or leaf-0-1"
    ]


@pytest.mark.parametrize("rate", [0.1, 0.4])
def test_a_queue_that_drops_everything_while_it_is_full_is_never_said_to_be_ruled_out(rate: float) -> None:
    """Such a queue's packets are those of outages, which must page. Either way it is that switch that drops them."""
    queue = {"at": 1, "kind": "congestion", "switch": TOR, "direction": "up", "rate": rate, "drop": 1}
    alerts = [alert for _, alert in simulated(5, queue)[0].ledger.alerts]
    assert {(alert.switch, alert.congestion_ruled_out) for alert in alerts} == {(TOR, False)}
    for alert in alerts:
        assert alert.loss.low / 2 < rate < 2 * alert.loss.high
        assert all("unless one drops everything" in line for line in alert.ruled_out if line.startswith("Full queues"))


def test_replies_for_a_dead_border_are_not_put_on_the_bundles_to_the_other() -> None:
    scenario = draw_scenario("bundles", 81000004)
    assert {alert.switch for alert in Simulation(scenario).run(until=13).firing} <= {"border-0", "tor-1-3"}


def test_what_one_tor_of_a_pair_eats_is_not_put_on_the_links_to_its_partner() -> None:
    record = Simulation(draw_scenario("bonds", 82500100)).run(until=10)
    assert not [*map(str, evidence.false_alerts(record))]
