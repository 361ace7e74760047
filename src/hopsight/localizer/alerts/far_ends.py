"""The neighbours that, between them, could have lost what seems to be a whole switch's loss."""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference.proof import Proof
from hopsight.topology.graph import ports_of


def far_ends_in_use(evidence: Evidence, proof: Proof) -> list[int]:
    """The neighbours on links that are not shut, on the sides where the copies of the losses end: where the probes came
    in if the switch made no copy of them, and else where they were to leave."""
    graph, node = evidence.site.graph, int(proof.fault["node"])
    ways = proof.rows["path"]["way"][np.arange(len(proof.rows)), proof.hops]
    sides = ways >> 1 if proof.fault["mode"] == EATEN else ways & 1
    shut = evidence.links.having(State.shut)
    unused = {*shut.tolist(), *graph.far_port[shut].tolist()}
    ports = (port for side in set(sides.tolist()) for port in ports_of(graph, node, side))
    return [
        int(graph.peer[port])
        for port in ports
        if port not in unused or not evidence.can_loop[[node, graph.peer[port]]].all()
    ]
