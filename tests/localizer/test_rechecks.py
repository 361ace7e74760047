from random import Random

from hopsight.lab.network.clos import topology_of
from hopsight.localizer.rechecks import recheck_rows, rechecks_of
from hopsight.plan import Flow
from hopsight.records import AlertEvent
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight.topology.routes import tour_through

SWITCH = "tor-0-1"


def alert_on(fabric: Fabric) -> tuple[AlertEvent, list[tuple[int, Flow]]]:
    tor = fabric.number[SWITCH]
    tour = tuple(tour_through(fabric, [tor], Random(1)))
    flows = [(0, Flow(20000, 8, int(fabric.rack_start[tor - fabric.first_tor]))), (0, Flow(20001, 512, -1, tour))]
    return AlertEvent(
        switch=SWITCH, seq=1, state="firing", kind="loss", at=0, recheck=recheck_rows(fabric, flows)
    ), flows


def in_words(fabric: Fabric, flow: Flow) -> tuple:
    host = fabric.nic_host[flow.nic] if flow.nic >= 0 else None
    return flow.port, flow.payload, host, [fabric.names[switch] for switch in flow.waypoints]


def test_flows_come_back_as_they_were(site):
    alert, flows = alert_on(site.fabric)
    assert rechecks_of(site.fabric, alert) == flows


def test_flows_keep_their_hosts_and_switches_when_the_numbers_change(site, small_scenario):
    described = topology_of(small_scenario)
    described.switches.reverse()
    fabric, (alert, flows) = build_fabric(described), alert_on(site.fabric)
    *kept, (_, added) = rechecks_of(fabric, alert)
    assert kept != flows
    assert [in_words(fabric, flow) for _, flow in kept] == [in_words(site.fabric, flow) for _, flow in flows]
    assert fabric.number[SWITCH] in added.waypoints


def test_flows_to_a_host_or_over_a_link_that_is_gone_give_way_to_a_tour(site, small_scenario):
    described, (alert, flows) = topology_of(small_scenario), alert_on(site.fabric)
    host, (border, spine, *_) = in_words(site.fabric, flows[0][1])[2], in_words(site.fabric, flows[1][1])[3]
    ports = {switch.name: switch.ports for switch in described.switches}
    for switch in described.switches:
        switch.chips = []
    for switch, peer in ((SWITCH, host), (border, spine), (spine, border)):
        ports[switch].remove(peer)
    del described.hosts[host]
    fabric = build_fabric(described)
    [(_, tour)] = rechecks_of(fabric, alert)
    assert fabric.number[SWITCH] in tour.waypoints
