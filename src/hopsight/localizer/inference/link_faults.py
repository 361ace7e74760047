"""Whether a fault that was found on links is theirs, the whole switch's or the far end's."""

import numpy as np

from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.places import BY_ALL, BY_CHIP, BY_SIDE, SIDE, side_at
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.neighbours import odds_of_hidden_links
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import LEAST_EVENTS, RIVAL_ODDS, SHUT_S, SURE, WIDE_MARGIN
from hopsight.topology.graph import NONE, Graph, ports_of, side_of


def _dead_ports(evidence: Evidence, node: int) -> list[int]:
    graph, dead = evidence.site.graph, evidence.links.having(State.dead)
    return sorted({*dead[graph.owner[dead] == node].tolist(), *graph.far_port[dead[graph.peer[dead] == node]].tolist()})


def is_on_dead_links(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether most of the fault's lost loopbacks died on dead links, where no policer or shut link took them. But a
    dead neighbour says nothing of what is lost on the other links."""
    rows, node = weighing.rows, int(weighing.fault["node"])
    looped = rows["loss"]["events"] * (weighing.shares > SURE) * (rows["loss"]["nic"] < 0)
    is_most = 2 * looped @ rows["is_on_dead_link"] >= looped.sum()
    return bool(is_most and (evidence.known.is_nearly_dead[node] or _dead_ports(evidence, node)))


def widened(evidence: Evidence, weighing: Weighing, now: float) -> np.void:
    """The fault, widened from one link to its chip or switch where that fits. Dead links to switches that have no other
    are one fault of this switch, or of a chip, if they are most of its links. So is one lossy link, if the links that
    are hidden beside it lose too."""
    graph, places, fault = evidence.site.graph, evidence.places, np.array([weighing.fault])[0]
    ports, by_detour = _dead_ports(evidence, fault["node"]), evidence.links.out_of_reach()
    ports = [at for at in ports if len(_dead_ports(evidence, graph.peer[at])) == 1 or graph.far_port[at] in by_detour]
    ports = [at for at in ports if at == fault["port"] or graph.peer[at] not in evidence.lifeless]
    if _is_still_dead(evidence, fault) or _is_lifeless_rail(evidence, int(fault["node"])):
        fault["place"] = places.first[fault["node"]]
        fault["slot"], fault["port"], fault["precise"] = BY_ALL, NONE, np.inf
    elif len(ports) > 1 and fault["port"] in ports and _are_most_links(evidence, ports):
        is_chip = graph.chip[ports_of(graph, fault["node"])].any() and len({*graph.chip[ports].tolist()}) == 1
        stage, port = fault["slot"] & 1, fault["port"]
        whole_side = places.first[fault["node"]] + SIDE + 2 * stage + side_of(graph, port)
        fault["place"] = places.of_port[port, 1] + stage if is_chip else whole_side
        fault["slot"], fault["port"], fault["precise"] = (BY_CHIP if is_chip else BY_SIDE) + stage, NONE, np.inf
    elif (odds := odds_of_hidden_links(evidence, weighing, now)) > RIVAL_ODDS:
        stage, side = fault["slot"] & 1, side_of(graph, fault["port"])
        fault["place"] = places.first[fault["node"]] + SIDE + 2 * stage + side
        fault["slot"], fault["port"], fault["precise"] = BY_SIDE + stage, NONE, np.inf
    elif odds >= 0:
        fault["precise"] = 0
    elif fault["port"] in ports and _do_detours_pass(evidence, int(fault["port"]), now):
        fault["precise"] = np.inf
    return fault


def _are_most_links(evidence: Evidence, ports: list[int]) -> bool:
    """Whether these are over half of the links that their line chips have on the first one's side."""
    graph = evidence.site.graph
    beside = ports_of(graph, graph.owner[ports[0]], side_of(graph, ports[0]))
    return bool(2 * len(ports) > np.isin(graph.chip[beside], graph.chip[ports]).sum())


def _is_lifeless_rail(evidence: Evidence, node: int) -> bool:
    """Whether the node is a rail with no spines that shows no sign of life. A bare rail has no link but those to
    probers, so no other shows that it is all of the switch that is dead."""
    return node in evidence.lifeless and node >= evidence.site.fabric.first_tor and evidence.site.graph.level[node] == 0


def _is_still_dead(evidence: Evidence, fault: np.void) -> bool:
    """A switch that was proved dead, and has shown no sign of life. A neighbour's fault that begins now takes over the
    losses on one of its links, and what is left fits the other. That does not show that the switch is back."""
    before = evidence.known.faults[fault["node"]]
    was_dead = (before["mode"], before["port"]) == (EATEN, NONE) and before["rate"] > 1 / 2
    return bool(was_dead and fault["mode"] == EATEN and fault["port"] != NONE and fault["node"] in evidence.lifeless)


def _do_detours_pass(evidence: Evidence, port: int, now: float) -> bool:
    """Whether loopbacks, too few for a weighing, pass into that port's switch over otherwise untested links."""
    graph, links = evidence.site.graph, evidence.links
    into = [at for at in links.out_of_reach() if graph.peer[at] == graph.owner[port]]
    return bool(into and links.table["passed_at"][into].min() > now - SHUT_S)


def _met_known_link(graph: Graph, known: np.void, weighing: Weighing) -> bool:
    """Whether nearly all that another link seems to lose may have crossed the switch's known bad link. A probe enters
    by one link and leaves by another, and those that share the first may share a bundle's bad member on the second."""
    fault, is_sure = weighing.fault, weighing.shares > SURE
    if not known["rate"] or not NONE != known["port"] != fault["port"] != NONE or known["mode"] != fault["mode"]:
        return False
    hops, stage = weighing.rows["path"][np.arange(len(is_sure)), weighing.hops], int(known["slot"]) & 1
    is_on_its_side = side_at.py_func(hops["way"], stage) == side_of(graph, known["port"])
    may_have_met = np.isin(hops["ports"][:, stage], (known["port"], NONE)) & is_on_its_side
    return bool(np.count_nonzero(is_sure & ~may_have_met) < LEAST_EVENTS / 2)


def may_be_on_more_links(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether other links of its switch, or of its link's far end, may be losing these probes or others like them."""
    graph, fault, node = evidence.site.graph, weighing.fault, int(weighing.fault["node"])
    if fault["slot"] >= BY_CHIP and evidence.links.is_unsettled(node):
        return True
    before = evidence.known.faults[node]
    was_wide = before["rate"] and before["port"] == NONE and not before["pattern"] == QUEUE != fault["pattern"]
    if was_wide and fault["port"] != NONE and Findings(evidence, fault, now).may_be_wider:
        return True  # the wider fault goes on. What full queues drop beside a bad link is no such fault
    if any(_met_known_link(graph, link, weighing) for link in (before, *evidence.known.others[node])):
        return True
    return _may_be_either_end(graph, weighing) and evidence.links.is_unsettled(int(graph.peer[fault["port"]]))


def is_left_to_far_end(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether the fault's link's far end has a proved fault that may take these probes too. And one link of a line chip
    is not told from the chip, so such a link is named from the end that has chips."""
    graph, fault = evidence.site.graph, weighing.fault
    if not _may_be_either_end(graph, weighing):
        return False
    node, peer = int(fault["node"]), int(graph.peer[fault["port"]])
    theirs, has_chips = evidence.known.faults[peer], [graph.chip[ports_of(graph, end)].any() for end in (node, peer)]
    if theirs["rate"] and theirs["port"] not in (NONE, graph.far_port[fault["port"]]) and not has_chips[1]:
        return False
    may_be_theirs = theirs["rate"] > fault["rate"] / WIDE_MARGIN**2 and peer not in evidence.faulty_at_hosts
    return bool(may_be_theirs or (has_chips == [False, True] and evidence.mirrors.is_heard(now)[peer]))


def _may_be_either_end(graph: Graph, weighing: Weighing) -> bool:
    """Whether a fault on a link could be at either of its ends. The copies of a damaged probe show which end changed
    it."""
    return bool(is_on_link.py_func(graph, weighing.fault) and not (weighing.rows["loss"]["flags"] & CORRUPTED).all())
