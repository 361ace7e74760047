"""A switch breaks during its maintenance, and localizers restart before that ends. It must be paged afterwards.

Each of these faults is told from sound gear only by what the switch did before, which a new localizer has not seen.
"""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR, SPINE, BREAKS_AT, WORK_ENDS_AT, PROMISE_S = "tor-0-1", "spine-0-1", 5, 14, 10
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
DROPS_ALL = {"kind": "loss", "switch": TOR, "rate": 1, "direction": "down"}
RESTART = {"at": 11, "for": 1, "kind": "kill", "process": "analyzer-0"}


def paged(*events: dict) -> list[str]:
    fields = {"seed": 5130, "duration": WORK_ENDS_AT + PROMISE_S, "fabric": FABRIC, "noise": NOISE, "events": events}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}})).run()
    assert all(WORK_ENDS_AT < alert.seen_at < WORK_ENDS_AT + PROMISE_S for alert in record.firing)
    return [alert.switch for alert in record.firing]


@pytest.mark.parametrize(
    ("fault", "gear"),
    [
        pytest.param(DROPS_ALL | {"stage": "egress", "eats_mirror": True}, [], id="a ToR cuts off its rack"),
        pytest.param(DROPS_ALL, [], id="a ToR copies all and drops it"),
        pytest.param({"kind": "switch_down", "switch": TOR}, [NO_IP_IN_IP], id="a ToR dies without IP-in-IP"),
        pytest.param({"kind": "switch_down", "switch": SPINE}, [NO_IP_IN_IP], id="a spine dies without IP-in-IP"),
    ],
)
def test_a_switch_that_broke_in_maintenance_is_paged_when_that_ends(fault: dict, gear: list[dict]) -> None:
    work = {"at": 2, "for": WORK_ENDS_AT - 2, "kind": "maintenance", "switch": fault["switch"]}
    assert paged(*gear, work, fault | {"at": BREAKS_AT}, RESTART) == [fault["switch"]]


@pytest.mark.parametrize(("refuses_at", "off_at"), [(2, 7), (7, 2)])
def test_a_tor_that_stopped_ending_ip_in_ip_and_lost_its_rack_at_another_time_is_not(refuses_at, off_at) -> None:
    refusal, off = NO_IP_IN_IP | {"at": refuses_at, "switch": TOR}, {"at": off_at, "kind": "host_off", "rack": TOR}
    assert not paged(refusal, off, RESTART)


def paged_during_work(leaves: list[str], *events: dict) -> list[str]:
    works = [{"at": 0, "kind": "maintenance", "switch": leaf} for leaf in leaves]
    fields = {"seed": 5130, "duration": 20, "fabric": FABRIC, "noise": NOISE, "events": [*works, *events]}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}})).run(until=20)
    return [alert.switch for alert in record.firing if alert.seen_at < 20]


def test_a_tor_is_not_paged_for_what_all_its_leaves_drop_in_their_maintenance() -> None:
    leaves, loss = ["leaf-0-0", "leaf-0-1"], {"at": 3, "kind": "loss", "peer": TOR, "rate": 0.02, "eats_mirror": True}
    assert not paged_during_work(leaves, *(loss | {"switch": leaf} for leaf in leaves))


def test_a_tor_without_ip_in_ip_whose_other_uplink_is_shut_is_not_paged_for_a_leaf_in_maintenance() -> None:
    shut = {"at": 0, "kind": "link_down", "switch": "leaf-0-1", "peer": TOR}
    loss = {"at": 8, "kind": "loss", "switch": "leaf-0-0", "peer": TOR, "rate": 0.02, "eats_mirror": True}
    assert not paged_during_work(["leaf-0-0"], NO_IP_IN_IP | {"switch": TOR}, shut, loss)


def test_a_tor_is_paged_for_its_own_loss_while_one_leaf_is_in_service() -> None:
    loss = {"at": 3, "kind": "loss", "switch": TOR, "rate": 0.02, "direction": "up", "stage": "egress"}
    assert paged_during_work(["leaf-0-0"], loss) == [TOR]
