"""The losses that a supposed fault would have had while a mirror made no copy of them.

A fault may claim only losses that lie next to their last copy, but its rivals may claim any. Where a mirror misses many
copies, a rival would so win by the rest of the fault's own losses. Whether a probe is copied has nothing to do with
whether it is lost, so the probes that were copied are a fair sample, and the others are set aside.
"""

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import LARGE, SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.known import Known, acts_at, is_hit
from hopsight.localizer.evidence.losses import EATEN, HOST, near_hops, take
from hopsight.localizer.evidence.mirrors import ANY_COPY, RUN_END
from hopsight.localizer.evidence.places import BY_CHIP, place_of
from hopsight.localizer.inference.fit import hop_hit
from hopsight.localizer.inference.patterns import ANY_FAULT, QUEUE, RANDOM
from hopsight.localizer.tuning import COPIES_KEPT, COPY_MARGIN, GAP_MARGIN, LOSSY_MIRROR, LOUD, TINY_SHARE, WIDE_MARGIN
from hopsight.topology.graph import NONE, port_towards


def set_aside(known: Known, fault: np.void, rows: np.ndarray) -> tuple[np.ndarray, float]:
    """The rows, with those losses scaled down, by no more than the mirror's misses account for. Also the share of the
    fault's counted probes whose loss it could have claimed."""
    if fault["pattern"] == QUEUE:  # how its losses cluster tells it from a fault, and that needs a true count
        return rows, 1.0
    if not _is_any_mirror_lossy(known, fault):
        return rows, 1.0
    is_uncopied, claimed, missing = sort_out(known, fault, rows)
    if missing <= LOSSY_MIRROR or not (uncopied := rows["loss"]["probes"][is_uncopied].sum()):
        return rows, 1.0
    rows, expected = take(rows, np.arange(len(rows))), claimed * missing / (1 + TINY_SHARE - missing)
    for field in ("probes", "runs", "events"):
        rows["loss"][field][is_uncopied] *= max(1 - COPY_MARGIN**2 * expected / uncopied, 0)
    return rows, claimed / (claimed + min(uncopied, expected)) if fault["mode"] == EATEN else 1.0


@hot
def _is_any_mirror_lossy(known, fault):
    """Whether the mirror of the fault's switch, or of a neighbour, misses many copies."""
    graph, node = known.places.graph, fault["node"]
    is_so = known.missing[node, :, ANY_COPY].max() > LOSSY_MIRROR
    for peer in graph.peer[graph.sides[2 * node] : graph.sides[2 * node + 2]]:
        is_so |= peer < len(known.missing) and known.missing[peer, :, ANY_COPY].max() > LOSSY_MIRROR
    return is_so


def copied_rows(known: Known, node: int, rows: np.ndarray) -> np.ndarray:
    """The losses whose last copy is from that switch, if its mirror misses many."""
    if known.missing[node, :, ANY_COPY].max() <= LOSSY_MIRROR:
        return rows[:0]
    return take(rows, np.flatnonzero(rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]] == node))


def short_of_probers(known: Known, rows: np.ndarray) -> np.ndarray:
    """The rows, with less weight on their probers. A hop that no copy showed is at first not held against a cause
    beyond it. But a reply got home only if each such hop missed its copy, as often as the worst mirror there does."""
    rows, levels = take(rows, np.arange(len(rows))), known.places.graph.level
    path, home, is_reply = rows["path"], rows["hops"] - 1, rows["seen_at"] > rows["loss"]["outward_hops"]
    for level in range(int(rows["loss"]["outward_hops"][is_reply].max(initial=0)) - 1):
        at, missing = home - 1 - level, known.missing[np.flatnonzero(levels == level), 0]
        chance = COPY_MARGIN * missing[:, ANY_COPY] + GAP_MARGIN * missing[:, RUN_END] + 1 / COPIES_KEPT
        unseen = np.flatnonzero(is_reply & (at > rows["seen_at"]) & (path["node"][np.arange(len(rows)), at] == NONE))
        path["weights"][unseen, home[unseen]] *= min(chance.max(), 1)
    return rows


@hot
def share_of_unseen(fault, rows, own, own_rates, rates, chances):
    """How many times higher the fault's rate would be, were no loud fault far ahead supposed for missing copies. A loss
    whose next copies may all be missing is not counted against a switch, since one far ahead may be dead. But its probe
    was counted, so once the switch is proved its rate reads too low. A fault far ahead that is louder than LOUD is soon
    known, and then explains its losses itself."""
    fairly, counted, has_any = 0.0, 1e-9, False
    for at, number in enumerate(own):
        loss, beyond = rows[number]["loss"], rows[number]["beyond"]
        is_lone = loss["flags"] & (TAIL | WHOLE_RUN | SLOW_HOST) == 0 and loss["together"] == 1
        supposed = is_lone * beyond * (1.0 if beyond > np.float32(LOUD) else chances[number, ANY_FAULT])
        fairly += own_rates[at] / max(rates[number] - (1 - LOUD) * supposed, own_rates[at] + 1e-12) * loss["probes"]
        counted, has_any = counted + own_rates[at] / rates[number] * loss["probes"], has_any or own_rates[at] != 0
    return min(fairly / counted, WIDE_MARGIN / 2) if fault["pattern"] == RANDOM and has_any else 1.0


@inner
def _may_be_its_hop(places, fault, behind, hop):
    """Whether a hop that no copy showed may have been at the fault's place."""
    node, graph = signed(fault["node"]), places.graph
    if behind["node"] == NONE or port_towards(graph, signed(behind["node"]), behind["way"] & 1, node) == NONE:
        return False
    return is_hit(fault, hop["cell"]) and (
        fault["slot"] >= BY_CHIP or place_of(places, node, signed(hop["way"]), NONE, fault["slot"]) == fault["place"]
    )


@kernel
def sort_out(known, fault, rows):
    """Which rows those are; the probes that it may claim; and for these, the share of copies that are missed at the
    mirror that places them."""
    is_uncopied, claimed, missing = np.zeros(len(rows), np.bool_), 1e-9, 0.0
    for number, row in enumerate(rows):
        path, probes, hit = row["path"], row["loss"]["probes"], hop_hit(known.places, fault, row)
        if hit != NONE:
            if path[hit]["weights"][fault["mode"]] >= 0.5 and row["seen_at"] > 0:
                size, claimed = path[hit]["cell"] & LARGE, claimed + probes
                missing += probes * known.missing[path[row["seen_at"]]["node"], size, ANY_COPY]
            continue
        may_be_its = may_be_hosts = False
        for at in near_hops(row):
            hop = path[at]
            may_be_hosts |= hop["weights"][HOST] > 0.5
            if hop["weights"][fault["mode"]] >= 0.5 and hop["node"] != NONE:
                may_be_its |= acts_at(known.places, fault, hop)
            elif hop["weights"][fault["mode"]] >= 0.5 and fault["mode"] != EATEN and at > row["seen_at"]:
                may_be_its |= _may_be_its_hop(known.places, fault, path[at - 1], hop)
        is_uncopied[number] = may_be_its and not may_be_hosts and not row["is_deniable"]
    return is_uncopied, claimed, missing / claimed
