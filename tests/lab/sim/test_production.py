"""What the simulator itself must carry out of a production scenario."""

from functools import partial

import numpy as np
import pytest
from scapy.layers.inet import IP, TCP

from hopsight.topology.load import build_fabric
from hopsight.wire.trains import pack
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Scenario, parse_event
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ports import Ports
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}


def test_a_fault_is_alerted_only_once_its_switch_s_maintenance_has_ended() -> None:
    events = [
        {"at": 0, "for": 8, "kind": "maintenance", "switch": "leaf-0-1"},
        {"at": 1, "kind": "loss", "switch": "leaf-0-1", "rate": 0.02},
    ]
    record = Simulation(Scenario.model_validate({"duration": 18, "fabric": FABRIC, "events": events})).run()
    assert {alert.switch for alert in record.firing} == {"leaf-0-1"} and record.firing[0].seen_at >= 8


def test_the_system_is_given_the_topology_with_its_mistakes() -> None:
    mistake = {"kind": "hosts_swapped", "name": "host-0-1-2", "other": "host-1-0-5"}
    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "topology_mistakes": [mistake]})
    told = Simulation(scenario).site.fabric
    assert told.names[told.nic_switch[told.nic_host.index("host-0-1-2")]] == "tor-1-0"


def test_a_reply_is_stamped_with_the_time_at_which_it_came_however_late_it_is_read() -> None:
    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC})
    topology, agenda = topology_of(scenario), Agenda(1.0)
    network = Network(scenario, build_fabric(topology))
    full = {"at": 0, "kind": "congestion", "switch": "tor-0-0", "direction": "down", "rate": 1e-12, "drop": 1e-12}
    network.events.begin(0, parse_event(full, "test"), 0)
    ports = Ports(agenda, network)
    probes = [
        bytes(IP(src=topology.probers["prober-0"], dst=topology.hosts[host][0]) / TCP() / bytes(8))
        for host in ("host-0-0-0", "host-0-1-0")
    ]
    ports.send("prober-0", pack(probes))
    agenda.run_until(1.5)
    replies = ports.receive("prober-0")
    assert replies and replies.trains["arrived_at"].tolist() == [1.0, 1.001]


@pytest.mark.parametrize("apart_s", [0, 0.00002, 0.003])
def test_two_probers_that_send_alike_get_alike_through_one_policer(apart_s: float) -> None:
    limit = {"at": 0, "kind": "host_policer", "host": "host-0-0-0", "per_second": 2000, "burst": 10}
    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "events": [limit]})
    topology, agenda = topology_of(scenario), Agenda(1.0)
    network = Network(scenario, build_fabric(topology))
    network.events.begin(0, scenario.events[0], 0)  # type: ignore[arg-type]
    ports, answered = Ports(agenda, network), dict.fromkeys(topology.probers, 0)

    def send_ten_ms(prober: str, probe: bytes) -> None:
        while replies := ports.receive(prober):
            answered[prober] += int(replies.trains["count"].sum())
        packets = pack([probe] * 40)
        packets.trains["arrived_at"] = agenda.now + 0.001 + np.arange(40) * 0.00025
        ports.send(prober, packets)

    for number, (prober, address) in enumerate(topology.probers.items()):
        probe = bytes(IP(src=address, dst=topology.hosts["host-0-0-0"][0]) / TCP() / bytes(8))
        for turn in range(500):
            agenda.at(1 + number * apart_s + turn * 0.01, partial(send_ten_ms, prober, probe))
    agenda.run_until(6)
    assert list(answered.values()) == pytest.approx([5000, 5000], rel=0.15)
