"""The graph's ports against the fabric's own lists of neighbours."""

from hopsight.topology.graph import LOWER, NONE, UPPER, ancestry, is_above, port_towards, ports_of, side_of


def test_each_side_of_a_switch_has_its_neighbours_in_order(site):
    fabric, graph = site.fabric, site.graph
    probers = list(range(len(fabric), site.nodes))
    for switch in range(len(fabric)):
        nics = [site.nodes + nic for nic, tor in enumerate(fabric.nic_switch.tolist()) if tor == switch]
        for side, peers in (
            (UPPER, sorted(fabric.above[switch]) or probers),
            (LOWER, nics or sorted(fabric.below[switch])),
        ):
            ports = ports_of(graph, switch, side)
            assert graph.peer[ports].tolist() == peers
            assert {(graph.owner[port], side_of(graph, port)) for port in ports} == {(switch, side)}
            assert [port_towards(graph, switch, side, peer) for peer in peers] == list(ports)
            assert {port_towards(graph, switch, 1 - side, peer) for peer in peers} == {NONE}


def test_a_links_two_ports_name_each_other(site):
    graph = site.graph
    for port, (peer, far_port) in enumerate(zip(graph.peer.tolist(), graph.far_port.tolist(), strict=True)):
        if peer < site.nodes:
            assert (graph.owner[far_port], graph.far_port[far_port]) == (peer, port)
        else:
            assert (far_port, graph.nic_port[peer - site.nodes]) == (NONE, port)


def test_ports_keep_their_chips(site):
    fabric, graph = site.fabric, site.graph
    assert fabric.chips
    for switch, chips in fabric.chips.items():
        assert all(graph.chip[port] == chips.get(graph.peer[port], 0) for port in ports_of(graph, switch))


def test_a_switch_is_above_those_that_lie_below_it(site):
    def below(switch: int) -> set[int]:
        return {switch}.union(*map(below, site.fabric.below[switch]))

    ancestors, switches = ancestry(site.graph, site.fabric.first_tor), range(len(site.fabric))
    for upper in switches:
        assert {lower for lower in switches if is_above(site.graph, ancestors, upper, lower)} == below(upper)
