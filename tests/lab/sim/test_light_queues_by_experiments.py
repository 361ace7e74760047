"""With `probing.experiments`, a ToR whose queues always drop a little is tried once, and is still watched."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 16}


def test_it_is_not_kept_on_trial_and_a_fault_there_is_paged_in_time():
    queues = {"at": 0, "kind": "congestion", "switch": "tor-0-1", "direction": "down", "rate": 0.0004}
    fault = {"at": 14, "kind": "loss", "switch": "tor-0-1", "direction": "down", "rate": 0.001}
    fields = {"seed": 1, "duration": 18, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [queues, fault]}
    record = Simulation(Scenario.model_validate(fields | {"probing": {"experiments": True}})).run()
    wire = record.wire
    marked = (record.wire_sampled & wire.marked & (wire.sent_at > 4) & (wire.sent_at < 14)).sum() * record.sample / 10
    assert marked < 4000
    assert [(alert.switch, alert.severity, alert.seen_at > 14) for alert in record.firing] == [
        ("tor-0-1", "critical", True)
    ]
