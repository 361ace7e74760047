"""After a page, one experiment measures the alert's rate and details. It must not make the loss that it finds."""

import pytest

from hopsight.base.records import AlertEvent
from hopsight.localizer.search.orders import ARMS_SHARE, Dispatcher
from hopsight.localizer.search.streams import Stream, Streams
from hopsight.localizer.search.trial import Trial
from hopsight.status.wording import describe_arms, describe_part
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
FIELDS = {"fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": {"loss": 2e-6, "mirror_loss": 0.01}}
TWO_CLASSES = {"classes": ["default", "storage"], "probing": {"headroom": 1}}
TOR, LEAF = "tor-0-1", "leaf-0-0"


def loss(switch: str, rate: float, at: float = 0, **fields: object) -> dict:
    return {"at": at, "kind": "loss", "switch": switch, "rate": rate} | fields


def told(duration: float, *events: dict, **fields: object) -> list[AlertEvent]:
    scenario = Scenario.model_validate(FIELDS | {"duration": duration, "events": events} | fields)
    (simulation := Simulation(scenario)).run(until=duration)
    return [event for _, event in simulation.ledger.alerts if event.state != "acknowledged"]


def verdicts(event: AlertEvent, comparison: str) -> list[str]:
    return [arm.verdict for arm in event.arms if arm.compares == comparison]


def test_each_detail_has_its_arms_and_the_engineer_is_shown_them() -> None:
    events = told(5, loss(TOR, 0.01, peer=LEAF, direction="down", queue="storage"), **TWO_CLASSES)
    last = events[-1]
    assert (last.direction, last.traffic_class, last.large_packets, last.either) == ("down", "storage", False, None)
    assert verdicts(last, "link") == verdicts(last, "direction") == verdicts(last, "class")[::-1] == ["loses", "spared"]
    assert last.loss and last.loss.lost <= sum(arm.lost for arm in last.arms if arm.compares == "rate")
    assert any(line.startswith("by link: ") and line.endswith("other links (spared)") for line in describe_arms(last))
    for event in events:
        assert event.page == 1
        assert ("spared" in verdicts(event, "class")) == bool(event.traffic_class)
        assert ("spared" in verdicts(event, "direction")) == (event.direction != "any")


@pytest.mark.parametrize(
    "gear",
    [
        {"kind": "link_down", "switch": LEAF, "peer": "tor-0-2"},
        {"kind": "link_down", "switch": LEAF, "peer": "spine-0-0"},
        {"kind": "decap_limit", "switch": LEAF, "per_second": 1500},
        {"kind": "decap_limit", "switch": "tor-0-*", "per_second": 1500},
    ],
    ids=["another link is shut", "an uplink is shut", "it polices IP-in-IP", "its ToRs do"],
)
@pytest.mark.parametrize("at", [0, 2.5], ids=["all along", "amid the experiment"])
def test_what_sound_gear_takes_of_the_arms_is_no_fault(gear: dict, at: float) -> None:
    events = told(8, gear | {"at": at}, loss(LEAF, 0.004, 1, peer=TOR, direction="up"), **TWO_CLASSES)
    assert events
    for event in events:
        assert ({event.switch, event.peer}, event.page, event.kind) in [({LEAF, it}, 1, "loss") for it in (TOR, None)]
        assert (event.traffic_class, event.large_packets) == (None, False) and event.direction in ("up", "any")
    assert events[-1].peer and 0.004 / 2 < events[-1].share_lost < 0.004 * 2


def test_many_experiments_keep_within_their_share_and_end_while_their_faults_go_on(monkeypatch) -> None:
    wanted, given = list[list[Stream]](), dict[float, float]()
    of_experiment, give = Streams.of_experiment, Dispatcher._give

    def note_wanted(self: Streams, trial: Trial, now: float) -> list[Stream]:
        wanted.append(streams := of_experiment(self, trial, now))
        return streams

    def note_given(self: Dispatcher, streams: list[Stream], *more: object) -> list[float]:
        rates = give(self, streams, *more)
        if streams and any(each and each[0] is streams[0] for each in wanted):
            given[self._ordered_at - ZERO] = sum(rates) / self._site.rates.marked
        wanted.clear()
        return rates

    monkeypatch.setattr(Streams, "of_experiment", note_wanted)
    monkeypatch.setattr(Dispatcher, "_give", note_given)
    faults = [loss(f"tor-{pod}-{tor}", 0.002, direction="down", queue="storage") for pod in (0, 1) for tor in (0, 1, 2)]
    events = told(14, *faults, **TWO_CLASSES)
    assert {event.switch for event in events if event.traffic_class} == {fault["switch"] for fault in faults}
    assert 0 < max(given.values()) < ARMS_SHARE + 1e-6 and max(given) < 13


def test_below_a_new_leaf_the_interval_allows_for_the_losses_that_are_left_out() -> None:
    fields = FIELDS | {"duration": 8, "fabric": FABRIC | {"leaves_per_pod": 2}, "topology_churn": {}}
    fault = loss(TOR, 0.02, 5, direction="down")
    simulation = Simulation(Scenario.model_validate(fields | {"events": [fault]}))
    listed = topology_of(simulation.scenario)
    listed.switches.sort(key=lambda switch: switch.name == LEAF)
    simulation.run(lambda at, _: at == 3 and simulation._topologies.apply(build_fabric(listed)), until=8)
    losses = [event.loss for _, event in simulation.ledger.alerts if event.loss]
    assert losses and all(loss.low < 0.02 < loss.high for loss in losses)


def test_towards_hosts_that_never_answer_the_rate_is_told_as_a_least_value() -> None:
    """Only the ToR's numbering shows its drops, and where it interleaves its copies that shows one in hundreds."""
    firewall = {"at": 0, "kind": "host_firewall", "rack": "tor-*", "icmp": False}
    events = told(6, firewall, loss(TOR, 0.02, 1, direction="down", stage="egress"))
    assert events and all("drops at least" in describe_part(event) and event.loss.high == 1 for event in events)


def test_a_links_rate_is_measured_where_little_but_the_census_is_sent() -> None:
    events = told(12, loss(TOR, 0.3, peer=LEAF, direction="down"), probe_budget=20)
    assert events and all(0.3 / 2 < event.share_lost < 0.3 * 2 for event in events if event.peer)
