"""The cells' views of coverage, joined into one of the whole fabric."""

from collections.abc import Iterable, Mapping
from itertools import chain

import numpy as np

from hopsight.base.records import Coverage, Notice, Reason, Tally
from hopsight.topology.cells import Cells

Counters = dict[str, float]

# The fields that have an entry for each switch, and what stands there for a switch whose cell has no view.
BY_SWITCH = {
    "reasons": np.uint8(Reason.blind),
    "floors": np.float32(1),
    "port_floors": np.float32(1),
    "mirrored": np.False_,
    "is_off": np.False_,
    "own_reasons": np.uint8(Reason.blind),
    "link_sightings": np.array(b"", object),
    "port_sightings": np.array(b"", object),
}


def joined(views: Mapping[int, Coverage], cells: Cells, topology: int) -> Coverage:
    """`views` are by cell. The switches of any other cell read `blind`."""
    arrays = {name: np.full(len(cells.of_switch), blank) for name, blank in BY_SWITCH.items()}
    for cell, view in views.items():
        switches = cells.switches(cell)
        for name, array in arrays.items():
            if len(entries := getattr(view, name)):
                array[switches] = entries
    parts = views.values()
    notices: dict[tuple[str, ...], Notice] = {}
    for notice in chain.from_iterable(view.notices for view in parts):
        first = notices.setdefault(notice.subject, notice)
        if (notice.since or 0) < (first.since or 0):
            notices[notice.subject] = notice
    return Coverage(
        notices=list(notices.values()),  # each cell may have the same to say of a prober
        nodes=_newest_counters(parts),
        rechecks={switch: tally for view in parts for switch, tally in view.rechecks.items()},
        peers=Tally(sum(view.peers.lost for view in parts), sum(view.peers.of for view in parts)),
        topology=topology,
        clean_s={switch: seconds for view in parts for switch, seconds in view.clean_s.items()},
        suspects=[suspect for view in parts for suspect in view.suspects],
        untested=list(dict.fromkeys(chain.from_iterable(view.untested for view in parts))),
        standing=[switch for view in parts for switch in view.standing],
        gaps={switch: gaps for view in parts for switch, gaps in view.gaps.items()},
        **arrays,  # type: ignore[arg-type]
    )


def _newest_counters(views: Iterable[Coverage]) -> dict[str, Counters]:
    """Each node's newest counters in any of the views. A view names each node that its writer reaches, but has the
    counters of only some."""
    nodes: dict[str, Counters] = {}
    for node, told in chain.from_iterable(view.nodes.items() for view in views):
        if node not in nodes or (told and _age_order(told) > _age_order(nodes[node])):
            nodes[node] = told
    return nodes


def _age_order(counters: Counters) -> tuple[float, float, int]:
    return counters.get("started_at", 0), counters.get("wakeups", 0), len(counters)
