"""What is said only if `probing.experiments` is on: orders for arms, and what became of them.

Each message is to or from one cell, and all its numbers are those of that cell's own small fabric
(`topology/folding.py`), unless a field's name begins with `fleet_`. Probers and analyzers translate them.
`Baseline` and `MirrorHealth` are sent as well; `Evidence` and `Boosted` are not.
"""

from typing import NamedTuple

import numpy as np

from hopsight.plan.rounds import Avoided
from hopsight.topology.routes import MAX_HOPS

# Mirror point 2h is hop h's ingress, and 2h + 1 its egress. A gap runs from one ingress that copies the arm to the
# next. The only egress that also ends one is a ToR's towards a host. A passage through a switch has one gap BEFORE its
# ingress copy and one AFTER it.
BEFORE, AFTER = 0, 1
LONG = 8  # chosen: in a run of so many probes, most have witnesses on both sides
QUEUE_DROP = 0.1  # chosen: the least share that a full queue drops
# What is counted at a gap.
(
    RUNS,  # that reached it
    LONG_RUNS,  # those of them with LONG probes or more
    PROBES,
    LONG_PROBES,  # those of long runs, less the last two of each, which have too few witnesses
    DIED,  # probes that were last seen as they entered it
    LONG_DIED,  # those of them in runs that count as SINGLE or SEVERAL
    SINGLE,  # long runs that lost one probe there, while those on either side of it left a copy beyond the gap
    SEVERAL,  # that lost more, amid such witnesses
    TAIL,  # runs whose start passed and whose end did not, as at a token bucket
    ENTIRE,  # runs that were lost from their start on
    PARTIAL,  # runs with any other loss
    DAMAGED,  # runs in which a probe entered it intact and left it changed
    LONELY,  # for SINGLE runs: the log of the odds against a full queue taking just one
    NEXT,  # probes that were last seen at its far point. A lost copy moves one from here to DIED
    DUE,  # copies at its far point, of probes that are known to have got further
    MISSED,  # those of them that did not come
    DUE_BESIDE,  # the same two, in runs that have any DIED or NEXT
    MISSED_BESIDE,
    DARK,  # runs that passed, and left no copy at its far point
    CUT,  # long runs that passed and whose last copies there are missing, less those whose first are
) = range(COUNTS := 20)

HOST = -2
# An arm's runs, in one round, that passed `node` at one of its foci on the way from `behind` to `ahead`. Each of those
# is a switch, a prober, HOST, or NONE where no copy shows which switch it was. Several rows may be alike.
PASSAGE = np.dtype(
    [
        ("arm", "i4"),
        ("behind", "i4"),
        ("node", "i4"),
        ("ahead", "i4"),
        ("rack", "i4"),  # NONE for a loopback
        ("nic", "i4"),  # only for an arm to one NIC, and at the ToR for runs with any DIED, NEXT or DAMAGED there
        ("hop", "u1"),
        ("counts", "f4", (2, COUNTS)),
    ],
    align=True,
)
# A probe that was lost or damaged after mirror point `last`, which is -1 if none copied it, and before point `limit`,
# which is twice `hops` if none was to copy it again. One row stands for all that its run lost there.
LOST_PROBE = np.dtype(
    [
        ("probe_id", "u8"),  # 0 if it is unmarked
        ("arm", "i4"),  # 0 for the baseline
        ("nic", "i4"),  # NONE for a loopback
        ("fleet_nic", "i4"),
        ("probes", "f4"),  # over 1 where only a sample is told
        ("port", "u2"),
        ("prober", "u1"),
        ("traffic", "u1"),
        ("large", "u1"),
        ("shape", "u1"),  # SINGLE, SEVERAL, TAIL, ENTIRE or DAMAGED, as its run was counted; or else DIED
        ("last", "i1"),
        ("limit", "i1"),
        ("outward_hops", "u1"),
        ("hops", "u1"),
        ("path", "i4", MAX_HOPS),  # NONE where neither the plan nor a copy shows the switch
        ("fleet_path", "i4", MAX_HOPS),  # an alert lists these, since `path` may have stand-ins
    ],
    align=True,
)
# What the marked probes of a baseline round showed of one switch.
MIRROR = np.dtype(
    [
        ("node", "i4"),
        ("due", "i4", 2),  # small and large copies at its ingress, where a probe that got further had to pass it
        ("missed", "i4", 2),  # those of them that did not come
        ("routed", "i4"),  # probes and replies that it is known to have passed on
        ("looped", "i4"),  # the same of loopbacks
        ("undelivered", "i4"),  # runs that a ToR copied whole on their way in, with no reply and no egress copy
        ("delivered", "i4"),  # the same with an egress copy
    ]
)
# The probes of an unmarked arm in one round, once they have had their time. Its losses are told a little later.
TALLY = np.dtype(
    [
        ("arm", "i4"),
        ("rack", "i4"),  # NONE for a loopback
        ("nic", "i4"),  # only for an arm to one NIC
        ("answered", "i4"),
        ("unanswered", "i4"),  # for whatever reason
        ("telling", "i4"),  # of those answered, the ones whose loss would have been told
        ("prober", "u1"),
        ("hops", "u1"),
        ("path", "i4", MAX_HOPS),  # its route
    ],
    align=True,
)


class ArmOrders(NamedTuple):
    """A cell's owner to each prober. They hold until the next, or until they grow old. A prober picks out its own arms,
    and leaves out any whose route the fleet does not have."""

    arms: np.ndarray  # ARM
    avoided: Avoided = Avoided()  # by the baseline's loopbacks; only the cell's own switches and their links count
    limited_racks: tuple[tuple[int, float], ...] = ()  # whose NICs answer only so many probes a second
    deaf: bool = False  # no copy at all is arriving
    probers: tuple[str, ...] = ()  # all that get these, though they may not reach each other


class Readings(NamedTuple):
    """Analyzer to a cell: what is new of its arms in one look at a round. A later look tells only of late replies."""

    prober: int
    passages: np.ndarray  # PASSAGE
    losses: np.ndarray  # LOST_PROBE: a few for each arm and point, anywhere on its way
    age_s: float  # since the round began
    seconds: float  # for which it was sent
    is_later: bool = False


class Census(NamedTuple):
    """Analyzer to each cell whose small fabric they crossed: the marked probes of a baseline round."""

    prober: int
    mirrors: np.ndarray  # MIRROR
    damaged: np.ndarray  # LOST_PROBE: those that were changed beside one of the cell's own switches
    age_s: float
    reached: np.ndarray = np.zeros(0, np.int32)  # its own NICs for which a run was `delivered`
    # If its runs are LONG it stands in for arms, and `damaged` has all its losses.
    # `arm` is twice the class, plus 1 if large.
    passages: np.ndarray = np.zeros(0, PASSAGE)


class Unmarked(NamedTuple):
    """Prober to a cell: what became of unmarked probes. One comes before each `Baseline`, even if it is empty.

    The losses are those of its own arms, which `Baseline` does not count; of steady loopbacks that crossed any of its
    own switches; and of steady probes to its own racks. A path is what was pinned, so the last of these have no hops.
    """

    tallies: np.ndarray  # TALLY
    losses: np.ndarray  # LOST_PROBE
    number: int  # counts those from this prober to this cell. After a gap, its next `Baseline` lacks some losses


class Unwrapping(NamedTuple):
    """Analyzer to a prober, in the fleet's numbers: what its tests showed of the inner DSCP (`prober/marks.py`)."""

    keep: np.ndarray  # switches that leave it as it is
    overwrite: np.ndarray  # and those that seem to copy the outer one over it
