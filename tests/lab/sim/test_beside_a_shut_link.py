"""A ToR's bad uplink is paged and shut. Then there is trouble on what is left."""

from known_bugs import assert_none

from hopsight_lab.checks import precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
PODS = range(4)


def simulation(seed: int, troubles: list[dict]) -> Simulation:
    """A simulation with one of the `troubles` in each pod."""
    events = []
    for pod, trouble in enumerate(troubles):
        link = {"switch": f"tor-{pod}-1", "peer": f"leaf-{pod}-0"}
        events += [link | {"at": 1, "kind": "loss", "rate": 0.01}, link | {"at": 6, "kind": "link_down"}]
        events += [{"at": 11, "switch": link["switch"]} | trouble]
    fields = {"seed": seed, "duration": 18, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events}))


def test_full_queues_do_not_page_for_the_sound_uplink() -> None:
    for seed in range(65200000, 65200003):
        record = simulation(seed, [{"kind": "congestion", "rate": 0.02} for _ in PODS]).run()
        assert_none(problems_in(record, [precision.listed_links_true]))


def test_a_fault_of_the_other_uplink_is_told_with_its_true_rate() -> None:
    run = simulation(65200001, [{"kind": "loss", "peer": f"leaf-{pod}-1", "rate": 0.005} for pod in PODS])
    run.run()
    shut = {f"leaf-{pod}-0" for pod in PODS}  # with one uplink left, its fault and its ToR's lose the same packets
    told = [(event.switch, part) for _, event in run.ledger.alerts for part in event.all_parts if part.peer not in shut]
    rates = [part.share_lost for _, part in told]
    assert {switch for switch, _ in told} == {f"tor-{pod}-1" for pod in PODS}
    assert max(rates) < 4 * 0.005, "its rate is far too high"
